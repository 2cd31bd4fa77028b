package io.cutline.raft;

import com.google.common.collect.Comparators;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.raft.recovery.Incumbents;
import io.cutline.raft.recovery.Voters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Asks a quorum whether a later term has begun. All that a node asks at about one moment goes in one message a peer.
 * A check never joins a message that has already left, since those answers would be older than the question.
 */
final class TermChecks {
    /** @param incumbents by group, the only nonce under which the node may answer */
    public record Question(
            List<UUID> groups, @Added(tag = 0) Map<UUID, Long> incumbents) {}

    /** The terms of those groups of which the node has a trusted replica. */
    public record Terms(Map<UUID, Long> terms) {}

    static final Rpc<Question, Terms> TERMS = Rpc.of("raft.terms", Rpc.Lane.CONTROL, Question.class, Terms.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Transport transport;
    private final Scheduler scheduler;
    private final Supplier<Duration> askOthersAfter;

    /** How long each peer took over its last answer. */
    private final Map<String, Long> tookNanos = new ConcurrentHashMap<>();

    private List<Check> waiting = new ArrayList<>();

    TermChecks(Transport transport, Scheduler scheduler, BiFunction<UUID, Optional<Long>, OptionalLong> trustedTerm) {
        this(transport, scheduler, () -> Duration.ZERO, trustedTerm);
    }

    /**
     * @param askOthersAfter how long a bare quorum has to agree, before the other voters are asked too
     * @param trustedTerm the term of this node's replica of a group, if it has one and that is trusted under the nonce
     */
    TermChecks(
            Transport transport,
            Scheduler scheduler,
            Supplier<Duration> askOthersAfter,
            BiFunction<UUID, Optional<Long>, OptionalLong> trustedTerm) {
        this.askOthersAfter = askOthersAfter;
        this.transport = transport;
        this.scheduler = scheduler;
        transport.serve(TERMS, (_, question) -> {
            Map<UUID, Long> terms = new LinkedHashMap<>();
            question.groups()
                    .forEach(group -> trustedTerm
                            .apply(
                                    group,
                                    Optional.ofNullable(question.incumbents().get(group)))
                            .ifPresent(term -> terms.put(group, term)));
            return CompletableFuture.completedFuture(new Terms(terms));
        });
    }

    /**
     * The caller has just seen that its own replica leads in {@code term}.
     *
     * @param patience how long a voter may take, if that is longer than usual
     */
    CompletableFuture<Boolean> confirm(UUID group, long term, Voters voters, Incumbents incumbents, Duration patience) {
        Check check = new Check(group, term, voters, incumbents, patience);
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
        Runnable askAll = () -> send(checks, check -> check.voters.all());
        Duration wait = askOthersAfter.get();
        if (wait.isZero()) {
            askAll.run();
            return;
        }
        send(checks, this::quickestQuorum);
        Scheduler.Timer others = scheduler.schedule(wait, askAll);
        CompletableFuture.allOf(checks.stream().map(check -> check.result).toArray(CompletableFuture<?>[]::new))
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
        Map<UUID, Long> incumbents = new LinkedHashMap<>();
        checks.forEach(check -> check.incumbents.of(peer).ifPresent(nonce -> incumbents.put(check.group, nonce)));
        Question question = new Question(
                checks.stream().map(check -> check.group).distinct().toList(), incumbents);
        long sentNanos = scheduler.nanoTime();
        Duration timeout = checks.stream().map(check -> check.patience).reduce(TIMEOUT, Comparators::max);
        transport.call(peer, TERMS, question, timeout).whenComplete((reply, failure) -> {
            Map<UUID, Long> terms = failure == null ? reply.terms() : Map.of();
            tookNanos.put(
                    peer,
                    terms.size() == question.groups().size() ? scheduler.nanoTime() - sentNanos : timeout.toNanos());
            for (Check check : checks) {
                check.answer(peer, terms.getOrDefault(check.group, Long.MAX_VALUE) <= check.term);
            }
        });
    }

    private static final class Check {
        final UUID group;
        final long term;
        final Voters voters;
        final Incumbents incumbents;
        final Duration patience;
        final CompletableFuture<Boolean> result = new CompletableFuture<>();

        /** Only for the scheduler's thread. */
        final Set<String> asked = new HashSet<>();

        private final Set<String> agreed = ConcurrentHashMap.newKeySet();
        private final Set<String> possible = ConcurrentHashMap.newKeySet();

        Check(UUID group, long term, Voters voters, Incumbents incumbents, Duration patience) {
            this.patience = patience;
            this.group = group;
            this.term = term;
            this.voters = voters;
            this.incumbents = incumbents;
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
