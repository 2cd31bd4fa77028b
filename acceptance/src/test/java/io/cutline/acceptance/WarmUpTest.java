package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.local.LocalCluster;
import io.cutline.raft.CheckedFile;
import io.cutline.sql.session.RecentQueries.Samples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private static final String QUERY = "SELECT count(*) FROM pets WHERE name <> $1";

    @Test
    void aLoneNodeReplaysItsOwnQueriesAndStartsWithoutThemIfTheyAreDamaged() throws IOException {
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            createPets(cluster);
            cluster.rest(0).sql(QUERY, "Rex").require();
            cluster.stop(0);
            cluster.startNode(0);
            cluster.stop(0);
            assertThat(cluster.dir().resolve("n0.log")).content().contains("warmed up on");

            Path file = Path.of(cluster.node(0).data(), "queries");
            assertThat(Files.readAllBytes(file)).asString().contains("Rex");
            Files.writeString(file, "something else");
            cluster.startNode(0);
            cluster.awaitGreen();
            cluster.rest(0).sql(QUERY, "Rex").require();
        }
    }

    @Test
    void aNodeThatEndedWhileItWarmedUpTakesNoQueriesFromItsSeedsAtTheNextStart() throws IOException {
        try (LocalCluster cluster = LocalCluster.ofNodes(3).heap("512m").start()) {
            createPets(cluster);
            cluster.rest(0).sql(QUERY, "Rex").require();
            cluster.stop(2);
            // What a node leaves if it ends during its replay.
            CheckedFile.write(
                    Path.of(cluster.node(2).data(), "queries"), Samples.class, new Samples(List.of(), -1, true, 0));
            cluster.startNode(2);
            cluster.stop(2);
            Path log = cluster.dir().resolve("n2.log");
            assertThat(log).content().contains("not warming up").doesNotContain("warmed up on");
        }
    }

    @Test
    void aUsersOwnFolderIsNotTakenForThatOfARehearsal() throws IOException {
        try (LocalCluster cluster = LocalCluster.ofNodes(1).heap("512m").start()) {
            cluster.stop(0);
            Path theirs = Files.createDirectory(Path.of(cluster.node(0).data(), "rehearsal"));
            Path notes = Files.writeString(theirs.resolve("notes.txt"), "not the node's");
            cluster.startNode(0);
            cluster.stop(0);
            assertThat(notes).exists();
        }
    }

    private static void createPets(LocalCluster cluster) {
        cluster.rest(0).put("/pets", """
                {"settings": {"number_of_shards": 1, "number_of_replicas": 0},
                 "mappings": {"properties": {"name": {"type": "keyword"}}}}""").require();
    }
}
