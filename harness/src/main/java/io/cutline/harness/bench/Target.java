package io.cutline.harness.bench;

import io.cutline.harness.local.Links;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Node;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The cluster under test. */
sealed interface Target extends AutoCloseable {
    List<Node> nodes();

    /** Where its {@link Records} are kept, unless the user says. */
    Path recordsFolder();

    @Override
    default void close() {}

    /** Started for this run, and stopped with it. It has links only if they are to be cut. */
    record Own(LocalCluster cluster, Optional<Links> links, Runnable stop) implements Target {
        @Override
        public List<Node> nodes() {
            return cluster.nodes();
        }

        @Override
        public Path recordsFolder() {
            return cluster.dir().resolve("bench");
        }

        @Override
        public void close() {
            stop.run();
        }
    }

    /** Running on this machine. */
    record Described(Path clusterJson) implements Target {
        @Override
        public List<Node> nodes() {
            return Node.readAll(clusterJson);
        }

        @Override
        public Path recordsFolder() {
            return clusterJson.resolveSibling("bench");
        }
    }

    /** Running anywhere. */
    record Addressed(List<Node> nodes) implements Target {
        @Override
        public Path recordsFolder() {
            return Path.of("bench-records");
        }
    }
}
