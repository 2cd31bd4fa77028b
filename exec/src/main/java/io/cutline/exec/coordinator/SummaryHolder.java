package io.cutline.exec.coordinator;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.ImmutableLongArray;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.Task;
import io.cutline.core.cpu.Team;
import io.cutline.core.data.Column;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Since;
import io.cutline.exec.task.Fragment;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.numbering.ClassSelection;
import io.cutline.shard.numbering.ClassShape;
import io.cutline.shard.numbering.MergedSummary;
import io.cutline.shard.numbering.NumberScanner;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Selects classes from all of an origin's shards, for any coordinator. The first question at a cut has it fetch a summary from every set
 * of replicas, and each question's filter is tried on that. So the queries at one cut share one round. Thread-safe.
 */
final class SummaryHolder {
    /** @param seqNos by shard, those of the query's cut */
    @Since(value = 10, early = true)
    record Question(
            String index,
            Fragment.Target target,
            long[] seqNos,
            Column key,
            ScanSpec scan,
            Optional<Limit> memoryLimit) {}

    /** @param question is decoded by the task that answers it, and not by a network thread */
    @Since(value = 10, early = true)
    record Request(Packed question, Team team) {}

    /**
     * @param classes empty if the origins must be asked after all
     * @param shared whether the summary had been fetched for another query
     * @param queuedNanos how long it waited for a core
     */
    @Since(value = 10, early = true)
    record Answer(Optional<ClassSelection> classes, boolean shared, long queuedNanos, ScanReply.Work work) {}

    static final Rpc<Request, Answer> SELECT =
            Rpc.of("join.select_classes", Rpc.Lane.QUERY, Request.class, Answer.class);

    /** As long as an origin keeps what it has worked out for a cut. Its bases must stay within the workers' logs. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(1);

    /** A summary serves the shapes that have been asked for within this time, or so many of them. */
    private static final Duration SHAPES_KEPT_FOR = Duration.ofSeconds(10);

    private static final int MOST_SHAPES = 8;
    private static final int MOST_SHAPES_OF_ALL = 256;

    private record Subject(Fragment.Target target, Column key) {}

    private record AtCut(Subject subject, ImmutableLongArray seqNos) {}

    /** @param read all the scan's columns, which are checked for values that do not fit */
    private record Use(Subject subject, ClassShape shape, List<Column> read) {}

    private record Held(Set<Use> uses, CompletableFuture<Optional<MergedSummary>> summary) {}

    private final QueryEngine.Host host;
    private final SummaryRound round;
    private final CpuScheduler cpu;
    private final Supplier<Memory> accounts;
    private final ChildPool pool;
    private final Map<AtCut, Held> held = new ConcurrentHashMap<>();
    private final Cache<Use, Boolean> recentUses = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MOST_SHAPES_OF_ALL)
            .expireAfterWrite(SHAPES_KEPT_FOR)
            .build();

    /** @param pool is charged for the summaries */
    SummaryHolder(
            QueryEngine.Host host, SummaryRound round, CpuScheduler cpu, Supplier<Memory> accounts, ChildPool pool) {
        this.host = host;
        this.round = round;
        this.cpu = cpu;
        this.accounts = accounts;
        this.pool = pool;
    }

    void serve() {
        host.transport().serve(SELECT, (_, request) -> {
            long arrivedNanos = System.nanoTime();
            return CompletableFuture.supplyAsync(
                    () -> answer(request.question.unpack(Question.class), arrivedNanos),
                    work -> cpu.start(new Task(Priority.NORMAL, request.team), work));
        });
    }

    private Answer answer(Question question, long arrivedNanos) {
        long queuedNanos = System.nanoTime() - arrivedNanos;
        long heldNanos = CpuScheduler.heldNanos();
        long deadline = arrivedNanos + host.health().timings().longestDoubt().toNanos();
        var asked = new Asked(question, deadline);
        Optional<ClassSelection> classes = Effort.under(asked::checkpoint, asked::select);
        var work = new ScanReply.Work(
                0, System.nanoTime() - arrivedNanos, CpuScheduler.heldNanos() - heldNanos, cpu.delay());
        return new Answer(classes, asked.shared, queuedNanos, work);
    }

    /** One question. After its deadline the coordinator does better to ask the origins, which it may reach where this node does not. */
    private final class Asked {
        private final Question question;
        private final long deadline;
        private boolean shared;

        Asked(Question question, long deadline) {
            this.question = question;
            this.deadline = deadline;
        }

        void checkpoint() {
            CpuScheduler.checkpoint();
            if (System.nanoTime() - deadline > 0) {
                throw ErrorCode.CANCELLED.error("selecting classes from a summary took too long");
            }
        }

        Optional<ClassSelection> select() {
            NumberScanner scanner =
                    host.store().numberings().scanner(question.target.index(), question.key, question.scan);
            Optional<MergedSummary> summary = scanner.classShape()
                    .flatMap(shape -> CpuScheduler.await(summaryFor(shape)
                            .copy()
                            .completeOnTimeout(Optional.empty(), deadline - System.nanoTime(), TimeUnit.NANOSECONDS)));
            try (Memory memory = accounts.get().within(question.memoryLimit)) {
                return summary.flatMap(some -> scanner.selectClasses(some, memory));
            }
        }

        private CompletableFuture<Optional<MergedSummary>> summaryFor(ClassShape shape) {
            var use = new Use(new Subject(question.target, question.key), shape, question.scan.columns());
            recentUses.put(use, true);
            var cut = new AtCut(use.subject, ImmutableLongArray.copyOf(question.seqNos));
            Held known = held.compute(cut, (_, before) -> {
                shared = before != null && before.uses.contains(use);
                return shared ? before : new Held(usesBeside(use), new CompletableFuture<>());
            });
            if (!shared) {
                // In a task of its own, since other teams' queries wait for it too.
                cpu.executor(Priority.NORMAL).execute(() -> fetch(question, cut, known));
            }
            return known.summary;
        }
    }

    private Set<Use> usesBeside(Use first) {
        Set<Use> uses = new LinkedHashSet<>(List.of(first));
        for (Use use : recentUses.asMap().keySet()) {
            if (uses.size() < MOST_SHAPES && use.subject.equals(first.subject)) {
                uses.add(use);
            }
        }
        return uses;
    }

    /** A failure is kept too, so that the other queries at the cut go to the origins at once. */
    private void fetch(Question first, AtCut cut, Held entry) {
        Optional<MergedSummary> summary = Optional.empty();
        try {
            summary = round.run(
                    first,
                    entry.uses.stream().map(Use::shape).distinct().toList(),
                    entry.uses.stream()
                            .flatMap(use -> use.read.stream())
                            .distinct()
                            .toList());
        } finally {
            entry.summary.complete(summary);
            keep(cut, entry, summary.map(MergedSummary::bytes).orElse(0L));
        }
    }

    private void keep(AtCut cut, Held entry, long bytes) {
        if (!pool.tryCharge(bytes)) {
            held.remove(cut, entry);
            return;
        }
        host.scheduler().schedule(KEPT_FOR, () -> {
            held.remove(cut, entry);
            pool.release(bytes);
        });
    }
}
