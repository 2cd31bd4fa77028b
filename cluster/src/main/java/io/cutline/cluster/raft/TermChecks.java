package io.cutline.cluster.raft;

import io.cutline.cluster.state.Timings;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Asks a quorum whether a later term has begun. All that a node asks at about one moment goes in one message a peer.
 * A check never joins a message that has already left, since those answers would be older than the question.
 */
public final class TermChecks {
    public record Question(List<UUID> groups) {}

    /** The terms of those groups of which the node has a trusted replica, or is about to open its first. */
    public record Terms(Map<UUID, Long> terms) {}

    static final Rpc<Question, Terms> TERMS = Rpc.of("raft.terms", Rpc.Lane.CONTROL, Question.class, Terms.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Among small nodes a bare quorum is asked, and the other voters only if that has not agreed by this time. */
    private static final Duration ASK_OTHERS_AFTER = Duration.ofMillis(50);

    private final Transport transport;
    private final Scheduler scheduler;
    private final Supplier<Timings> timings;

    /** How long each peer took over its last answer. */
    private final Map<String, Long> tookNanos = new ConcurrentHashMap<>();

    private final Function<UUID, OptionalLong> trustedTerm;

    /** The children of splits that this node has never had a replica of, with the terms that they begin in. */
    private final Map<UUID, Long> unopened = new ConcurrentHashMap<>();

    private List<Check> waiting = new ArrayList<>();

    public TermChecks(Transport transport, Scheduler scheduler, Function<UUID, OptionalLong> trustedTerm) {
        this(transport, scheduler, trustedTerm, () -> Timings.DEFAULT);
    }

    /** @param trustedTerm  the term of this node's replica of a group, if it has one and that is trusted */
    TermChecks(
            Transport transport,
            Scheduler scheduler,
            Function<UUID, OptionalLong> trustedTerm,
            Supplier<Timings> timings) {
        this.timings = timings;
        this.trustedTerm = trustedTerm;
        this.transport = transport;
        this.scheduler = scheduler;
        transport.serve(TERMS, (_, question) -> {
            Map<UUID, Long> terms = new LinkedHashMap<>();
            question.groups().forEach(group -> termOf(group).ifPresent(term -> terms.put(group, term)));
            return CompletableFuture.completedFuture(new Terms(terms));
        });
    }

    /** This node has never had a replica of the group, and is about to open one in {@code term}. It answers so until {@link #opened}. */
    public void opening(UUID group, long term) {
        unopened.put(group, term);
    }

    /** Must be called before the replica may vote or take an entry. */
    public void opened(UUID group) {
        unopened.remove(group);
    }

    private OptionalLong termOf(UUID group) {
        Long first = unopened.get(group);
        return first != null ? OptionalLong.of(first) : trustedTerm.apply(group);
    }

    /** Whether a group that began in {@code term} with these voters has yet to elect a leader. Only a node that knows of none asks. */
    public CompletableFuture<Boolean> confirmNoLeaderYet(UUID group, long term, List<String> voters) {
        return termOf(group).orElse(Long.MAX_VALUE) <= term
                ? confirm(group, term, new Voters(voters, List.of()))
                : CompletableFuture.completedFuture(false);
    }

    /** The caller has just seen that its own replica is in {@code term}, as a rule leading. */
    CompletableFuture<Boolean> confirm(UUID group, long term, Voters voters) {
        Check check = new Check(group, term, voters);
        check.answer(transport.self(), true);
        if (!check.result.isDone()) {
            enqueue(check);
        }
        return check.result;
    }

    private synchronized void enqueue(Check check) {
        waiting.add(check);
        if (waiting.size() == 1) {
            scheduler.execute(this::send);
        }
    }

    private synchronized List<Check> takeWaiting() {
        List<Check> checks = waiting;
        waiting = new ArrayList<>();
        return checks;
    }

    private void send() {
        List<Check> checks = takeWaiting();
        if (timings.get() == Timings.DEFAULT) {
            send(checks, check -> check.voters.all());
            return;
        }
        send(checks, this::quickestQuorum);
        Scheduler.Timer others = scheduler.schedule(ASK_OTHERS_AFTER, () -> send(checks, check -> check.voters.all()));
        CompletableFuture.allOf(checks.stream().map(check -> check.result).toArray(CompletableFuture[]::new))
                .thenRun(others::cancel);
    }

    private void send(List<Check> checks, Function<Check, List<String>> whom) {
        Map<String, List<Check>> byPeer = new TreeMap<>();
        for (Check check : checks) {
            for (String voter : whom.apply(check)) {
                if (!check.result.isDone() && check.asked.add(voter)) {
                    byPeer.computeIfAbsent(voter, _ -> new ArrayList<>()).add(check);
                }
            }
        }
        byPeer.remove(transport.self());
        byPeer.forEach(this::ask);
    }

    private List<String> quickestQuorum(Check check) {
        List<String> quorum = new ArrayList<>(List.of(transport.self()));
        List<String> others = new ArrayList<>(check.voters.all());
        others.remove(transport.self());
        while (!others.isEmpty() && !check.voters.isQuorum(quorum)) {
            quorum.add(Collections.min(others, Comparator.comparing(peer -> tookNanos.getOrDefault(peer, 0L))));
            others.remove(quorum.getLast());
        }
        return quorum;
    }

    private void ask(String peer, List<Check> checks) {
        Question question = new Question(
                checks.stream().map(check -> check.group).distinct().toList());
        long sentNanos = scheduler.nanoTime();
        transport.call(peer, TERMS, question, TIMEOUT).whenComplete((reply, failure) -> {
            Map<UUID, Long> terms = failure == null ? reply.terms() : Map.of();
            boolean whole = terms.size() == question.groups().size();
            tookNanos.put(peer, whole ? scheduler.nanoTime() - sentNanos : TIMEOUT.toNanos());
            for (Check check : checks) {
                check.answer(peer, terms.getOrDefault(check.group, Long.MAX_VALUE) <= check.term);
            }
        });
    }

    private static final class Check {
        final UUID group;
        final long term;
        final Voters voters;
        final CompletableFuture<Boolean> result = new CompletableFuture<>();

        /** Only for the scheduler's thread. */
        final Set<String> asked = new HashSet<>();

        private final Set<String> agreed = ConcurrentHashMap.newKeySet();
        private final Set<String> possible = ConcurrentHashMap.newKeySet();

        Check(UUID group, long term, Voters voters) {
            this.group = group;
            this.term = term;
            this.voters = voters;
            possible.addAll(voters.all());
        }

        void answer(String node, boolean agrees) {
            if (agrees) {
                agreed.add(node);
            } else {
                possible.remove(node);
            }
            if (voters.isQuorum(agreed)) {
                result.complete(true);
            } else if (!voters.isQuorum(possible)) {
                result.complete(false);
            }
        }
    }
}
