package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica can answer its one remaining peer, but not call it. */
class OneWayCallsTest {
    @TempDir
    Path root;

    @Test
    void itHandsOnWritesThatOnlyItHasAndTheGroupGoesOn() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            group.isolate("b");
            group.write(10, EntryChunk.MAX_BYTES / 2);
            group.leader("a");
            group.stop("c");
            group.barCalls("a", "b");
            group.mendLinks();

            group.assertWhole();
            eventually().until(() -> {
                TestGroup.Node leader = group.leader();
                return leader.replica.confirmLeadership(leader.term()).join();
            });

            group.heal();
            group.assertWhole();
        }
    }
}
