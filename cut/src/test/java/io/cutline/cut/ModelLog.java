package io.cutline.cut;

import io.cutline.cluster.raft.RaftCopy;
import io.cutline.core.rpc.NoReply;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Stands in for a Raft group of three. The committed entries are one true list, but each copy learns of entries and
 * of terms only by messages, so a deposed leader goes on believing that it leads.
 */
final class ModelLog<T> {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Simulation sim;
    private final List<String> members;
    private final List<T> committed = new ArrayList<>();
    private final Map<String, Long> seenTerms = new HashMap<>();
    private final Map<String, Copy> copies = new HashMap<>();
    private long term;
    private String leader;

    ModelLog(Simulation sim, List<String> members) {
        this.sim = sim;
        this.members = members;
    }

    List<String> members() {
        return members;
    }

    List<T> committed() {
        return committed;
    }

    Optional<String> leader() {
        return Optional.ofNullable(leader);
    }

    /** Starts a process's copy. It is told how many entries it has applied, each time that this rises. */
    Copy open(SimNode node, Consumer<Integer> onApplied) {
        Copy copy = new Copy(node, onApplied);
        copies.put(node.self(), copy);
        return copy;
    }

    /** The third member hears nothing of this election. */
    void elect(String candidate, String voter) {
        long won = ++term;
        leader = candidate;
        seenTerms.put(candidate, won);
        seenTerms.put(voter, won);
        Copy copy = copies.get(candidate);
        int inherited = committed.size();
        copy.node.schedule(Duration.ofMillis(sim.random().nextInt(100)), () -> {
            copy.applyThrough(inherited);
            copy.ledTerm = Math.max(copy.ledTerm, won);
        });
    }

    final class Copy implements RaftCopy {
        private final SimNode node;
        private final Consumer<Integer> onApplied;
        private int applied;
        private long ledTerm = -1;

        private Copy(SimNode node, Consumer<Integer> onApplied) {
            this.node = node;
            this.onApplied = onApplied;
        }

        OptionalLong leadingTerm() {
            return ledTerm == seenTerms.getOrDefault(node.self(), 0L) ? OptionalLong.of(ledTerm) : OptionalLong.empty();
        }

        int applied() {
            return applied;
        }

        private void applyThrough(int count) {
            while (applied < count) {
                onApplied.accept(++applied);
            }
        }

        /** Gives the entry's place, once this copy has applied it. An entry may commit and its leader never hear. */
        CompletableFuture<Integer> append(long inTerm, T entry) {
            AtomicInteger place = new AtomicInteger(-1);
            return askPeers(_ -> {
                        if (term == inTerm && place.compareAndSet(-1, committed.size())) {
                            committed.add(entry);
                        }
                        return place.get() >= 0;
                    })
                    .thenApply(_ -> {
                        applyThrough(place.get() + 1);
                        return place.get();
                    });
        }

        @Override
        public CompletableFuture<Boolean> confirmLeadership(long inTerm) {
            return askPeers(peer -> seenTerms.getOrDefault(peer, 0L) <= inTerm).handle((_, failure) -> failure == null);
        }

        /** Completes when either peer has agreed, which makes a quorum with this copy. */
        private CompletableFuture<Void> askPeers(Predicate<String> agrees) {
            CompletableFuture<Void> quorum = new CompletableFuture<>();
            node.schedule(TIMEOUT, () -> quorum.completeExceptionally(new NoReply("any", "no quorum")));
            for (String peer : members) {
                if (!peer.equals(node.self())) {
                    sim.network()
                            .send(
                                    node.self(),
                                    peer,
                                    () -> sim.node(peer).orElseThrow().execute(() -> {
                                        if (agrees.test(peer)) {
                                            sim.network()
                                                    .send(
                                                            peer,
                                                            node.self(),
                                                            () -> node.execute(() -> quorum.complete(null)));
                                        }
                                    }));
                }
            }
            return quorum;
        }

        @Override
        public Status status() {
            return new Status(
                    leadingTerm().isPresent() ? Role.LEADER : Role.FOLLOWER,
                    ledTerm,
                    Optional.empty(),
                    members,
                    applied,
                    applied);
        }

        @Override
        public CompletableFuture<Object> submit(long inTerm, byte[] entry) {
            return notModelled();
        }

        @Override
        public CompletableFuture<Void> changeMembers(List<String> voters) {
            return notModelled();
        }

        @Override
        public CompletableFuture<Void> transferLeadership(String to) {
            return notModelled();
        }

        @Override
        public CompletableFuture<Void> forceMembers(List<String> survivors) {
            return notModelled();
        }

        private <R> CompletableFuture<R> notModelled() {
            throw new AssertionError("cuts do not use this");
        }

        @Override
        public void close() {}
    }
}
