package io.cutline.simulation;

import io.cutline.core.rpc.NoReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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
 * Stands in for a Raft group of three, or of one. The committed entries are one true list, but each replica learns of entries and
 * of terms only by messages, so a deposed leader goes on believing that it leads.
 */
public final class ModelLog<T> {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Simulation sim;
    private final List<String> members;
    private final List<T> committed = new ArrayList<>();
    private final Map<String, Long> seenTerms = new HashMap<>();
    private final Map<String, Long> servedTerms = new HashMap<>();
    private final Map<String, Replica> replicas = new HashMap<>();
    private long term;
    private Optional<String> leader = Optional.empty();

    public ModelLog(Simulation sim, List<String> members) {
        this.sim = sim;
        this.members = members;
    }

    public List<String> members() {
        return members;
    }

    /** The winner of the last election. */
    public Optional<String> leader() {
        return leader;
    }

    public List<T> committed() {
        return committed;
    }

    /** Starts a process's replica. It is told how many entries it has applied, each time that this rises. */
    public Replica open(SimNode node, Consumer<Integer> onApplied) {
        Replica replica = new Replica(node, onApplied);
        replicas.put(node.self(), replica);
        return replica;
    }

    /** As when an operator forces a replica that lags to go on: the later entries are lost, and terms are skipped. */
    public void force(int entriesKept, long termsSkipped) {
        committed.subList(entriesKept, committed.size()).clear();
        term += termsSkipped;
    }

    /** The third member hears nothing of this election. */
    public void elect(String candidate, String voter) {
        elect(candidate, voter, Duration.ZERO);
    }

    /** The leader votes for its heir, which takes about so long to get ready. */
    public void handOver(String heir, Duration election) {
        Replica former = replicas.get(leader.orElseThrow());
        former.handedOverTerm = former.leadingTerm();
        elect(heir, former.node.self(), election);
    }

    private void elect(String candidate, String voter, Duration election) {
        long won = ++term;
        leader = Optional.of(candidate);
        seenTerms.put(candidate, won);
        seenTerms.put(voter, won);
        Replica replica = replicas.get(candidate);
        int inherited = committed.size();
        replica.node.schedule(election.plusMillis(sim.random().nextInt(100)), () -> {
            replica.applyThrough(inherited);
            replica.ledTerm = Math.max(replica.ledTerm, won);
            servedTerms.merge(candidate, won, Math::max);
        });
    }

    /** One member sends another the term that it has seen, as with a heartbeat. */
    public void tellTerm(String from, String to) {
        long seen = seenTerms.getOrDefault(from, 0L);
        sim.network().send(from, to, () -> seenTerms.merge(to, seen, Math::max));
    }

    /** @param place is negative until the entry commits */
    private record Uncommitted<T>(long term, T entry, AtomicInteger place) {}

    public final class Replica {
        private final SimNode node;
        private final Consumer<Integer> onApplied;
        private final Deque<Uncommitted<T>> inOrder = new ArrayDeque<>();
        private int applied;
        private long ledTerm = -1;
        private OptionalLong handedOverTerm = OptionalLong.empty();

        private Replica(SimNode node, Consumer<Integer> onApplied) {
            this.node = node;
            this.onApplied = onApplied;
        }

        public OptionalLong leadingTerm() {
            return ledTerm == seenTerms.getOrDefault(node.self(), 0L) ? OptionalLong.of(ledTerm) : OptionalLong.empty();
        }

        public int applied() {
            return applied;
        }

        private void applyThrough(int count) {
            while (applied < count) {
                onApplied.accept(++applied);
            }
        }

        /** Gives the entry's place, once this replica has applied it. An entry may commit and its leader never hear. Entries may pass one another. */
        public CompletableFuture<Integer> append(long inTerm, T entry) {
            return appendBehind(new ArrayDeque<>(), inTerm, entry);
        }

        /** The same, but as in Raft an entry commits only after all that this replica had appended before it in that term. */
        public CompletableFuture<Integer> appendInOrder(long inTerm, T entry) {
            return appendBehind(inOrder, inTerm, entry);
        }

        private CompletableFuture<Integer> appendBehind(Deque<Uncommitted<T>> log, long inTerm, T entry) {
            AtomicInteger place = new AtomicInteger(-1);
            log.add(new Uncommitted<>(inTerm, entry, place));
            return askPeers(_ -> {
                        while (term == inTerm && place.get() < 0) {
                            Uncommitted<T> next = log.removeFirst();
                            if (next.term() == term) {
                                next.place().set(committed.size());
                                committed.add(next.entry());
                            }
                        }
                        return place.get() >= 0;
                    })
                    .thenApply(_ -> {
                        applyThrough(place.get() + 1);
                        return place.get();
                    });
        }

        public CompletableFuture<Boolean> confirmLeadership(long inTerm) {
            return askPeers(peer -> seenTerms.getOrDefault(peer, 0L) <= inTerm).handle((_, failure) -> failure == null);
        }

        public OptionalLong handedOverTerm() {
            return handedOverTerm;
        }

        /** Whether it has handed over in that term, and every member then says that it has not led since. */
        public CompletableFuture<Boolean> confirmVacancy(long inTerm) {
            if (!handedOverTerm.equals(OptionalLong.of(inTerm))) {
                return CompletableFuture.completedFuture(false);
            }
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            AtomicInteger awaited = new AtomicInteger(members.size());
            node.schedule(TIMEOUT, () -> result.complete(false));
            Consumer<Boolean> hear = agrees -> {
                if (!agrees || awaited.decrementAndGet() == 0) {
                    result.complete(agrees);
                }
            };
            members.forEach(member -> send(node.self(), member, () -> {
                boolean agrees = servedTerms.getOrDefault(member, 0L) <= inTerm;
                sim.network().send(member, node.self(), () -> node.execute(() -> hear.accept(agrees)));
            }));
            return result.whenComplete((stands, _) -> handedOverTerm = stands ? handedOverTerm : OptionalLong.empty());
        }

        private void send(String from, String to, Runnable onArrival) {
            sim.network().send(from, to, () -> sim.node(to).orElseThrow().execute(onArrival));
        }

        /** Completes when either peer has agreed, which makes a quorum with this replica. */
        private CompletableFuture<Void> askPeers(Predicate<String> agrees) {
            CompletableFuture<Void> quorum = new CompletableFuture<>();
            node.schedule(TIMEOUT, () -> quorum.completeExceptionally(new NoReply("any", "no quorum")));
            for (String peer : members) {
                if (!peer.equals(node.self()) || members.size() == 1) {
                    send(node.self(), peer, () -> {
                        if (agrees.test(peer)) {
                            sim.network().send(peer, node.self(), () -> node.execute(() -> quorum.complete(null)));
                        }
                    });
                }
            }
            return quorum;
        }
    }
}
