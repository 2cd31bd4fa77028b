package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica can answer its one remaining peer, but not call it. */
class OneWayCallsTest {
    @TempDir
    Path root;

    /** The leader stays, so no candidate offers to collect its calls. */
    @Test
    void itPassesOnItsClientsRequests() throws IOException {
        Rpc<String, String> request = Rpc.of("request", Rpc.Lane.WRITE, String.class, String.class);
        try (TestGroup group = new TestGroup(root, "a", "b", "c")) {
            TestGroup.Node leader = group.leader("b");
            TestGroup.Node barred = group.node("a");
            group.assertWhole();
            leader.host
                    .withMailboxes(leader, _ -> false)
                    .serve(request, (from, text) -> CompletableFuture.completedFuture(text + from));
            Transport toLeaders = barred.host.withMailboxes(barred, _ -> true);
            group.stop("c");
            group.barCalls("a", "b");

            eventually()
                    .ignoreExceptions()
                    .until(() -> toLeaders
                            .call("b", request, "from ", Duration.ofSeconds(1))
                            .join()
                            .equals("from a"));
        }
    }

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
