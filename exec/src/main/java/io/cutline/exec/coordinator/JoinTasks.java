package io.cutline.exec.coordinator;

import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.Context;
import io.cutline.exec.task.Packed;
import io.cutline.plan.physical.PartitionedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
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

/** Hands the tasks of one query's partitioned joins to other nodes, and gathers their results. For the query's own thread. */
final class JoinTasks {
    /** Each task sends its keys to every node that holds the other side. */
    private static final int MOST_TASKS = 16;
    /** The replies to one query may together take this share of its memory. */
    private static final int REPLY_SHARE = 3;
    /** An export may take any number of chunks. */
    private static final int MOST_ANALYSIS_LINES = 2000;

    private final Coordinator coordinator;
    private final Engine.Query query;
    private final QueryControl control;
    private final Runnable beforeWaiting;
    private final List<String> analysis = new CopyOnWriteArrayList<>();
    private volatile Execution.Stats stats = Execution.Stats.NONE;

    /** One task, and the nodes to ask for it. */
    private record Assignment(
            String name, PartitionedJoin partitionedJoin, Pipeline.Shards shards, List<String> nodes, long mostBytes) {}

    private record Chunk(Assignment assignment, JoinTaskCall call) {}

    JoinTasks(Coordinator coordinator, Engine.Query query, QueryControl control, Runnable beforeWaiting) {
        this.coordinator = coordinator;
        this.query = query;
        this.control = control;
        this.beforeWaiting = beforeWaiting;
    }

    /** Empty if the pipeline is better run whole. */
    Optional<PartitionedJoin> divide(PhysicalPlan physicalPlan, Pipeline pipeline) {
        return PartitionedJoin.of(
                        physicalPlan, pipeline, 2 * coordinator.settings().taskRows())
                .filter(partitionedJoin -> count(partitionedJoin) > 1);
    }

    /** For EXPLAIN. */
    List<String> forecast(PhysicalPlan physicalPlan) {
        return Stream.concat(
                        physicalPlan.tables().stream().map(PhysicalPlan.Table::pipeline),
                        Stream.of(physicalPlan.answer()))
                .flatMap(pipeline -> divide(physicalPlan, pipeline).stream())
                .map(partitionedJoin -> "Stage " + (partitionedJoin.table() + 1) + " and its join are divided among "
                        + count(partitionedJoin) + " nodes")
                .toList();
    }

    private IndexInfo index(PartitionedJoin partitionedJoin) {
        return query.indices().get(partitionedJoin.scan().index());
    }

    private static List<String> holders(IndexInfo index) {
        return index.groups().stream()
                .flatMap(group -> group.members().stream())
                .distinct()
                .toList();
    }

    private int count(PartitionedJoin partitionedJoin) {
        IndexInfo index = index(partitionedJoin);
        int most = Math.min(
                MOST_TASKS, Math.min(index.settings().shards(), holders(index).size()));
        return (int)
                Math.min(most, partitionedJoin.rows() / coordinator.settings().taskRows());
    }

    /**
     * Gives the sink each task's rows exactly once, and does not finish it. A task's next chunk runs while its last is read.
     *
     * @param runHere runs a task that no other node could, into the same sink
     */
    void run(PartitionedJoin partitionedJoin, Context context, Branch sink, Consumer<PhysicalPlan> runHere) {
        beforeWaiting.run();
        Deque<Chunk> open = new ArrayDeque<>();
        try {
            plan(partitionedJoin)
                    .forEach(assignment -> open.add(start(assignment, wholeInput(partitionedJoin), context)));
            while (!open.isEmpty() && sink.wanted()) {
                Chunk chunk = open.removeFirst();
                try (JoinTaskCall call = chunk.call) {
                    Optional<JoinTask.Reply> reply = control.await(call.result);
                    note(chunk.assignment.name, call, reply);
                    Optional<List<Packed>> pages = reply.flatMap(JoinTask.Reply::pages);
                    if (pages.isPresent() && !reply.get().unread().isEmpty()) {
                        open.add(start(
                                chunk.assignment,
                                Optional.of(new Pipeline.Rest(reply.get().unread())),
                                context));
                    }
                    pages.ifPresentOrElse(
                            some -> feed(some, context, sink),
                            () -> runHere.accept(call.task().physicalPlan()));
                }
            }
        } finally {
            open.forEach(chunk -> chunk.call.close());
        }
    }

    private static void feed(List<Packed> pages, Context context, Branch sink) {
        try (Memory decoded = context.memory().part()) {
            for (int i = 0; i < pages.size() && sink.wanted(); i++) {
                Scans.feed(pages.get(i), batch -> context.emit(batch, sink), decoded);
            }
        }
    }

    private Optional<Pipeline.Extent> wholeInput(PartitionedJoin partitionedJoin) {
        if (!partitionedJoin.isResumable()) {
            return Optional.empty();
        }
        long[] seqNos =
                query.cut().seqNos(query.indices().get(partitionedJoin.input().index()));
        return Optional.of(new Pipeline.Rest(IntStream.range(0, seqNos.length)
                .mapToObj(shard -> ShardCursor.start(shard, seqNos[shard]))
                .toList()));
    }

    private Chunk start(Assignment assignment, Optional<Pipeline.Extent> rest, Context context) {
        JoinTask task =
                new JoinTask(query, assignment.partitionedJoin.task(assignment.shards, rest), assignment.mostBytes);
        JoinTaskCall call = new JoinTaskCall(coordinator, task, assignment.nodes, context.memory());
        call.start();
        return new Chunk(assignment, call);
    }

    /** Each task goes to a node of its own, and if possible to one that holds some of its shards. */
    private List<Assignment> plan(PartitionedJoin partitionedJoin) {
        IndexInfo index = index(partitionedJoin);
        int count = count(partitionedJoin);
        int shards = index.settings().shards();
        long mostBytes = coordinator.settings().queryMemoryBytes() / REPLY_SHARE / count;
        List<String> holders = holders(index);
        List<String> free = new ArrayList<>(holders);
        List<Assignment> tasks = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Pipeline.Shards range = new Pipeline.Shards(shards * i / count, shards * (i + 1) / count);
            String node = index.groupOf((range.from() + range.to()) / 2).members().stream()
                    .filter(free::contains)
                    .findFirst()
                    .orElse(free.getFirst());
            free.remove(node);
            String standIn = holders.get((holders.indexOf(node) + 1) % holders.size());
            String name = "Task " + (i + 1) + " of " + count + " of stage " + (partitionedJoin.table() + 1);
            tasks.add(new Assignment(name, partitionedJoin, range, List.of(node, standIn), mostBytes));
        }
        return tasks;
    }

    private void note(String name, JoinTaskCall call, Optional<JoinTask.Reply> reply) {
        coordinator.retries().increment(call.retries());
        stats = stats.plus(new Execution.Stats(0, Map.of(), 0, 0, call.retries(), 0));
        reply.ifPresent(some -> stats = stats.plus(some.stats()));
        Optional<JoinTask.Reply> used = reply.filter(some -> some.pages().isPresent());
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
