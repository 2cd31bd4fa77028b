package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.CutlineException;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryElection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of two replicas that stand at once, only one may get the other's pre-vote. */
class TiedElectionTest {
    private static final String HELD_BACK = "goes first";

    @TempDir
    Path root;

    @Test
    void aCandidateHoldsBackItsPreVoteOnlyFromALaterNameWithAnEqualLog() throws IOException {
        try (TestGroup group = new TestGroup(root, "a", "b", "c")) {
            group.leader("a");
            group.assertWhole();
            group.isolate("b");
            Machine.Position last = group.node("a")
                    .network
                    .call("b", RecoveryElection.REPORT, group.id(), Duration.ofMinutes(1))
                    .join()
                    .logPosition()
                    .last();
            // A follower that grants a pre-vote puts off standing, so ask less often than it stands.
            eventually()
                    .pollInterval(TestGroup.SETTINGS.longestElectionTimeout().multipliedBy(2))
                    .until(() -> preVote(group, "c", last.term(), last.index()).contains(HELD_BACK));
            assertThat(preVote(group, "a", last.term(), last.index())).doesNotContain(HELD_BACK);
            assertThat(preVote(group, "c", last.term(), last.index() + 1)).doesNotContain(HELD_BACK);
            group.heal();
            group.assertWhole();
        }
    }

    /** Asks b past the cut links, and gives the reason if it refuses to answer. */
    private static String preVote(TestGroup group, String from, long term, long index) {
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ByteString.copyFromUtf8(from))
                        .setReplyId(ByteString.copyFromUtf8("b"))
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGroupId.valueOf(group.id()).toByteString())))
                .setPreVote(true)
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(term).setIndex(index))
                .build();
        return group.node(from)
                .network
                .call(
                        "b",
                        Calls.VOTE,
                        new Calls.Encoded(group.id(), request.toByteArray(), Optional.empty()),
                        Duration.ofMinutes(1))
                .handle((_, failure) ->
                        failure == null ? "" : CutlineException.of(failure).getMessage())
                .join();
    }
}
