package io.cutline.harness.bench;

import io.cutline.harness.client.Node;
import io.cutline.harness.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;

/** The cluster under test. */
sealed interface Target extends AutoCloseable {
    List<Node> nodes();

    /** Where its {@link Records} are kept, unless the user says. */
    Path recordsFolder();

    @Override
    default void close() {}

    /** Started for this run, and stopped with it. */
    record Own(LocalCluster cluster) implements Target {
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
            cluster.close();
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
