package io.cutline.raft;

import io.cutline.core.rpc.Rpc;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryGate;
import io.cutline.raft.recovery.Voters;
import java.util.List;
import java.util.Optional;

/** What the replicas of a {@link ModelRaft} send each other. */
final class ModelCalls {
    /** Only a configuration has voters. */
    public record Entry(long term, long value, List<String> current, List<String> previous) {
        Voters voters() {
            return new Voters(current, previous);
        }

        /** A leader may send an old configuration with other voters in it. */
        boolean isSameAs(Entry other) {
            return term == other.term && value == other.value;
        }
    }

    public record Vote(long term, Machine.Position last, Optional<Long> incumbent) {}

    public record Append(
            long term, RecoveryGate.Pass pass, Machine.Position previous, List<Entry> entries, long commit) {}

    public record Reply(long term, boolean agreed, Optional<RecoveryGate.Refusal> refusal) {}

    static final Rpc<Vote, Reply> VOTE = Rpc.of("vote", Rpc.Lane.CONTROL, Vote.class, Reply.class);
    static final Rpc<Append, Reply> APPEND = Rpc.of("append", Rpc.Lane.WRITE, Append.class, Reply.class);

    private ModelCalls() {}
}
