package io.cutline.exec.coordinator;

import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.Context;
import io.cutline.exec.task.Packed;
import io.cutline.plan.physical.Cursor;
import io.cutline.plan.physical.Division;
import io.cutline.plan.physical.Flow;
import io.cutline.plan.physical.Strategy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Hands the shares of one query's divided joins to other nodes, and gathers their results. For the query's own thread. */
final class Shares {
    /** Each share sends its keys to every node that holds the other side. */
    private static final int MOST_SHARES = 16;
    /** The replies to one query may together take this share of its memory. */
    private static final int REPLY_SHARE = 3;
    /** An export may take any number of stints. */
    private static final int MOST_ANALYSIS_LINES = 2000;

    private final Coordinator coordinator;
    private final Engine.Query query;
    private final Control control;
    private final Runnable beforeWaiting;
    private final List<String> analysis = new CopyOnWriteArrayList<>();
    private volatile Execution.Stats stats = Execution.Stats.NONE;

    /** One share, and the nodes to ask for it. */
    private record Task(String name, Division division, Flow.Shards shards, List<String> nodes, long mostBytes) {}

    private record Stint(Task task, ShareCall call) {}

    Shares(Coordinator coordinator, Engine.Query query, Control control, Runnable beforeWaiting) {
        this.coordinator = coordinator;
        this.query = query;
        this.control = control;
        this.beforeWaiting = beforeWaiting;
    }

    /** Empty if the flow is better run whole. */
    Optional<Division> divide(Strategy strategy, Flow flow) {
        return Division.of(strategy, flow, 2 * coordinator.settings().shareRows())
                .filter(division -> count(division) > 1);
    }

    /** For EXPLAIN. */
    List<String> forecast(Strategy strategy) {
        return Stream.concat(strategy.tables().stream().map(Strategy.Table::flow), Stream.of(strategy.answer()))
                .flatMap(flow -> divide(strategy, flow).stream())
                .map(division -> "Stage " + (division.table() + 1) + " and its join are divided among "
                        + count(division) + " nodes")
                .toList();
    }

    private IndexInfo index(Division division) {
        return query.indices().get(division.scan().index());
    }

    private static List<String> holders(IndexInfo index) {
        return index.groups().stream()
                .flatMap(group -> group.members().stream())
                .distinct()
                .toList();
    }

    private int count(Division division) {
        IndexInfo index = index(division);
        int most = Math.min(
                MOST_SHARES, Math.min(index.settings().shards(), holders(index).size()));
        return (int) Math.min(most, division.rows() / coordinator.settings().shareRows());
    }

    /**
     * Gives the sink each share's rows exactly once, and does not finish it. A share's next stint runs while its last is read.
     *
     * @param runHere runs a share that no other node could, into the same sink
     */
    void run(Division division, Context context, Branch sink, Consumer<Strategy> runHere) {
        beforeWaiting.run();
        Deque<Stint> open = new ArrayDeque<>();
        try {
            plan(division).forEach(task -> open.add(start(task, wholeInput(division), context)));
            while (!open.isEmpty() && sink.wanted()) {
                Stint stint = open.removeFirst();
                try (ShareCall call = stint.call) {
                    Optional<Share.Reply> reply = control.await(call.result);
                    note(stint.task.name, call, reply);
                    Optional<List<Packed>> pages = reply.flatMap(Share.Reply::pages);
                    if (pages.isPresent() && !reply.get().unread().isEmpty()) {
                        open.add(start(
                                stint.task,
                                Optional.of(new Flow.Rest(reply.get().unread())),
                                context));
                    }
                    pages.ifPresentOrElse(
                            some -> feed(some, context, sink),
                            () -> runHere.accept(call.share().strategy()));
                }
            }
        } finally {
            open.forEach(stint -> stint.call.close());
        }
    }

    private static void feed(List<Packed> pages, Context context, Branch sink) {
        try (Memory decoded = context.memory().part()) {
            for (int i = 0; i < pages.size() && sink.wanted(); i++) {
                Scans.feed(pages.get(i), batch -> context.emit(batch, sink), decoded);
            }
        }
    }

    private Optional<Flow.Extent> wholeInput(Division division) {
        if (!division.isResumable()) {
            return Optional.empty();
        }
        long[] seqNos = query.cut().seqNos(query.indices().get(division.input().index()));
        return Optional.of(new Flow.Rest(IntStream.range(0, seqNos.length)
                .mapToObj(shard -> Cursor.start(shard, seqNos[shard]))
                .toList()));
    }

    private Stint start(Task task, Optional<Flow.Extent> rest, Context context) {
        Share share = new Share(query, task.division.share(task.shards, rest), task.mostBytes);
        ShareCall call = new ShareCall(coordinator, share, task.nodes, context.memory());
        call.start();
        return new Stint(task, call);
    }

    /** Each share goes to a node of its own, and if possible to one that holds some of its shards. */
    private List<Task> plan(Division division) {
        IndexInfo index = index(division);
        int count = count(division);
        int shards = index.settings().shards();
        long mostBytes = coordinator.settings().queryMemoryBytes() / REPLY_SHARE / count;
        List<String> holders = holders(index);
        List<String> free = new ArrayList<>(holders);
        List<Task> tasks = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Flow.Shards range = new Flow.Shards(shards * i / count, shards * (i + 1) / count);
            String node = index.groupOf((range.from() + range.to()) / 2).members().stream()
                    .filter(free::contains)
                    .findFirst()
                    .orElse(free.getFirst());
            free.remove(node);
            String standIn = holders.get((holders.indexOf(node) + 1) % holders.size());
            String name = "Share " + (i + 1) + " of " + count + " of stage " + (division.table() + 1);
            tasks.add(new Task(name, division, range, List.of(node, standIn), mostBytes));
        }
        return tasks;
    }

    private void note(String name, ShareCall call, Optional<Share.Reply> reply) {
        coordinator.retries().increment(call.retries());
        stats = stats.plus(new Execution.Stats(0, Map.of(), 0, 0, call.retries(), 0));
        reply.ifPresent(some -> stats = stats.plus(some.stats()));
        Optional<Share.Reply> used = reply.filter(some -> some.pages().isPresent());
        used.ifPresent(some -> stats = stats.plus(new Execution.Stats(0, Map.of(), some.bytes(), 0, 0, 0)));
        if (analysis.size() < MOST_ANALYSIS_LINES) {
            analysis.add(
                    name + ", on " + String.join(", then ", call.asked()) + (used.isEmpty() ? ", then here" : ":"));
            used.ifPresent(some -> some.analysis().forEach(line -> analysis.add("    " + line)));
        }
    }

    Execution.Stats stats() {
        return stats;
    }

    List<String> analysis() {
        return analysis;
    }
}
