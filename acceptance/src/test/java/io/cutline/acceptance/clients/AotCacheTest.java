package io.cutline.acceptance.clients;

import static io.cutline.acceptance.Needs.needs;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Trains a copy of the build, so that other tests' nodes are not affected. */
class AotCacheTest {
    private static final String COPY = """
            cd "$0" && mkdir "$1/build" && cp -R bin "$1" &&
            for m in server harness; do cp -R build/$m.last build/$(cat build/$m.last) "$1/build"; done &&
            rm -f "$1"/build/*/*.aot""";

    @TempDir
    Path home;

    @Test
    void aBuildMakesTheCacheAndANodeUsesItUnlessItIsDamaged() throws IOException {
        needs(Runtime.getRuntime().availableProcessors() >= 4, "four cores, for training");
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            Program.run(Map.of(), "sh", "-c", COPY, Program.HOME.toString(), home.toString())
                    .require();
            cluster.stop(0);
            assertThat(cutline(Map.of("CUTLINE_NO_TRAINING", ""), "build"))
                    .as(Files.readString(home.resolve("build/training.log")))
                    .doesNotContain("untrained");

            assertThat(startAndQuery(cluster)).contains("io.cutline.server.Node source: shared objects file");

            Path cache = cache();
            byte[] bytes = Files.readAllBytes(cache);
            bytes[bytes.length - 1_000_000] ^= 1;
            Files.move(Files.write(home.resolve("damaged"), bytes), cache, StandardCopyOption.REPLACE_EXISTING);
            assertThat(startAndQuery(cluster)).contains("io.cutline.server.Node source: file:");
        }
    }

    /** Says where the node's classes came from. */
    private String startAndQuery(LocalCluster cluster) throws IOException {
        Path log = home.resolve("classes.log");
        String dir = "--dir=" + cluster.dir();
        try {
            cutline(Map.of("CUTLINE_JAVA_OPTS", "-Xlog:class+load:file=" + log), "cluster", "start", dir);
            assertThat(cluster.rest(0).sql("SELECT 6 * 7").require().get("rows"))
                    .hasToString("[[42]]");
        } finally {
            cutline(Map.of(), "cluster", "stop", dir);
        }
        try (Stream<String> lines = Files.lines(log)) {
            return lines.filter(line -> line.contains(" io.cutline.server.Node "))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private Path cache() throws IOException {
        try (Stream<Path> files = Files.walk(home)) {
            return files.filter(file -> file.toString().endsWith(".aot"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private String cutline(Map<String, String> environment, String... arguments) throws IOException {
        Stream<String> launcher = Stream.of(home.resolve("bin/cutline").toString());
        return Program.run(
                        environment,
                        Stream.concat(launcher, Stream.of(arguments)).toArray(String[]::new))
                .require();
    }
}
