package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedReplicaTest {
    @TempDir
    Path folder;

    @Test
    void aJoinIsPlannedAndAnsweredOnTheNodeWhoseFilesHaveRotted() throws IOException {
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS)) {
            for (String index : List.of("left", "right")) {
                cluster.create(index, Plans.MAPPING, 3, 65_000);
                cluster.load(
                        index,
                        LongStream.range(0, 3000)
                                .mapToObj(n -> List.<Object>of("s" + n, n))
                                .toList());
            }
            cluster.commit("n1");
            rot("n1");

            Plan join = Plans.join(Plan.Join.Kind.INNER, Plans.scan("left", 100), Plans.scan("right", 2000));
            try (Execution execution = cluster.start("n1", Plans.count(join))) {
                assertThat(TestCluster.rows(execution)).containsExactly(List.of(100L));
            }
        }
    }

    private void rot(String node) throws IOException {
        List<Path> segments;
        try (Stream<Path> files = Files.walk(folder)) {
            segments = files.filter(file -> folder.relativize(file).toString().matches(node + "-.*\\.cfs"))
                    .toList();
        }
        assertThat(segments).isNotEmpty();
        for (Path segment : segments) {
            byte[] bytes = Files.readAllBytes(segment);
            for (int at = 100; at < bytes.length; at += 128) {
                bytes[at] ^= 1;
            }
            Files.write(segment, bytes, StandardOpenOption.WRITE);
        }
    }
}
