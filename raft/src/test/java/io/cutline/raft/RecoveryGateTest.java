package io.cutline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.raft.recovery.LogView;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryGate;
import io.cutline.raft.recovery.Voters;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Orders of events that are too rare to leave to the simulation's seeds. */
class RecoveryGateTest {
    private static final Machine.Position LAST = new Machine.Position(3, 7);

    private final AtomicLong applied = new AtomicLong(-1);
    private final RecoveryGate gate =
            new RecoveryGate("b", false, new Follower(applied, new AtomicLong()), new AtomicLong()::incrementAndGet);

    private record Follower(AtomicLong applied, AtomicLong promised) implements LogView {
        @Override
        public long promisedTerm() {
            return promised.get();
        }

        @Override
        public void storePromise(long term) {
            promised.set(term);
        }

        @Override
        public boolean wasEverTrusted() {
            return false;
        }

        @Override
        public void storeTrust() {}

        @Override
        public long term() {
            return LAST.term();
        }

        @Override
        public Machine.Position last() {
            return LAST;
        }

        @Override
        public long appliedIndex() {
            return applied.get();
        }

        @Override
        public Voters voters() {
            return new Voters(List.of("a", "b", "c"), List.of());
        }

        @Override
        public Optional<String> leader() {
            return Optional.empty();
        }

        @Override
        public CompletableFuture<Long> commitMarker(long term) {
            throw new AssertionError("a follower commits nothing");
        }
    }

    private static RecoveryGate.Pass pass(long nonce) {
        return new RecoveryGate.Pass(nonce, Optional.of(8L), Optional.empty());
    }

    /** The leader of term 5 lost its disk, so the recovery election chose term 5 again. One of its appends is still on its way. */
    @Test
    void anAppendSentBeforeAPromiseIsRefusedEvenInTheRightTerm() {
        long before = gate.admit(5, pass(0)).orElseThrow().nonce();
        long after = gate.promise(5, LAST).orElseThrow().nonce();
        assertThat(gate.admit(5, pass(before))).contains(new RecoveryGate.Refusal(after, true));
        assertThat(gate.admit(5, pass(after))).isEmpty();
        applied.set(8);
        assertThat(gate.isTrusted()).isTrue();
        assertThat(gate.admit(5, pass(before))).contains(new RecoveryGate.Refusal(after, false));
    }

    @Test
    void aTermIsPromisedOnceAndNeverToAWorseLog() {
        assertThat(gate.promise(3, LAST)).isEmpty();
        assertThat(gate.promise(4, new Machine.Position(2, 100))).isEmpty();
        assertThat(gate.promise(4, LAST)).isPresent();
        assertThat(gate.promise(4, LAST)).isEmpty();
    }

    @Test
    void aLaterPromiseEndsThisCopysOwnClaim() {
        RecoveryGate.Promise own = gate.promise(4, LAST).orElseThrow();
        assertThat(gate.promise(5, LAST)).isPresent();
        assertThat(gate.choose(4, own)).isFalse();
        assertThat(gate.mayLead(4)).isFalse();
    }
}
