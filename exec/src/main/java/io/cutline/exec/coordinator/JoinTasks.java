package io.cutline.exec.coordinator;

import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Exchange;
import io.cutline.exec.exchange.RemoteWork;
import io.cutline.exec.exchange.RemoteWork.Answer;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.Context;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.Traffic;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeHash;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.PartitionedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Hands the tasks of one query's partitioned joins to other nodes, and gathers their results. For the query's own thread. */
final class JoinTasks {
    /** Each task sends its keys to every node that holds the other side. */
    private static final int MOST_TASKS = 16;
    /** To test this many documents against a filter costs about as much as one key costs a coordinator. */
    private static final int DOCUMENTS_PER_KEY = 32;

    /** A task of a join that is divided by its input looks up this many times {@code cutline.task_rows} rows. */
    private static final int LOOKUPS_PER_ROW = 10;

    /** A task that locates its keys costs only a few calls more than its share of the whole join, so it may be this much smaller. */
    private static final int LOCATING_TASKS_PER_OTHER = 32;

    private static final int LEAST_LOCATED_ROWS = 500;

    /** The replies to one query may together take this share of its memory. */
    private static final int REPLY_SHARE = 3;
    /** An export may take any number of chunks. */
    private static final int MOST_ANALYSIS_LINES = 2000;

    /** A task may queue and run for as long as its query may, so it is probes that find a dead node. */
    private static final Duration TIMEOUT = Duration.ofDays(1);
    /** Longer than for a scan, since a task is much work to do twice, and nodes that run one collect much garbage. */
    private static final Duration HEDGE_AFTER = Duration.ofMillis(400);

    private static final Duration LOST_AFTER = Duration.ofSeconds(2);

    private final Scans scans;
    private final Coordinator coordinator;
    private final Engine.Query query;
    private final QueryControl control;
    private final Runnable beforeWaiting;
    private final boolean mayDivide;
    /** Each task's lines, in the order in which they were planned, whichever ends first. */
    private final List<List<String>> analyses = new CopyOnWriteArrayList<>();

    private int analysisLines;
    private volatile Execution.Stats stats = Execution.Stats.NONE;

    /** One task, as work for an exchange. */
    private final class Assignment implements RemoteWork<JoinTask.Reply> {
        private final String name;
        private final PartitionedJoin join;
        private final Pipeline.Shards shards;
        private final List<String> nodes;
        private final long mostBytes;
        private final Stragglers stragglers;
        private final List<String> analysis = new CopyOnWriteArrayList<>();
        /** How often a chunk came from a later node than the first, which may not even have been asked. */
        private int movedChunks;

        Assignment(
                String name,
                PartitionedJoin join,
                Pipeline.Shards shards,
                List<String> nodes,
                long mostBytes,
                Stragglers stragglers) {
            this.stragglers = stragglers;
            this.name = name;
            this.join = join;
            this.shards = shards;
            this.nodes = nodes;
            this.mostBytes = mostBytes;
        }

        PhysicalPlan from(List<ShardCursor> cursors) {
            return join.task(shards, join.isResumable() ? Optional.of(new Pipeline.Rest(cursors)) : Optional.empty());
        }

        @Override
        public CompletableFuture<JoinTask.Reply> send(String node, List<ShardCursor> cursors) {
            var task = new JoinTask(query.withPatience(control.patienceMillis()), from(cursors), mostBytes);
            stragglers.asked(name);
            var call = coordinator.host().transport().call(node, JoinTask.RUN, task, TIMEOUT);
            call.thenAccept(reply ->
                    reply.pages().ifPresentOrElse(_ -> stragglers.answered(name), () -> stragglers.declined(name)));
            return call;
        }

        @Override
        public boolean isStraggling() {
            return stragglers.includes(name);
        }

        @Override
        public Optional<List<ShardCursor>> remaining(JoinTask.Reply reply) {
            if (!join.isResumable()
                    && reply.pages().isPresent()
                    && !reply.unread().isEmpty()) {
                throw ErrorCode.INTERNAL.error(name, " ended before its last row, and cannot be resumed");
            }
            return reply.pages().map(_ -> reply.unread());
        }

        @Override
        public long bytes(JoinTask.Reply reply) {
            return reply.bytes();
        }
    }

    private record Running(Assignment assignment, Exchange<Answer<JoinTask.Reply>> exchange) {}

    JoinTasks(Scans scans, QueryControl control, Runnable beforeWaiting, boolean mayDivide) {
        this.mayDivide = mayDivide;
        this.scans = scans;
        coordinator = scans.coordinator();
        query = scans.query();
        this.control = control;
        this.beforeWaiting = beforeWaiting;
    }

    /** Empty if the pipeline is better run whole. */
    Optional<PartitionedJoin> divide(PhysicalPlan physicalPlan, Pipeline pipeline) {
        return PartitionedJoin.of(physicalPlan, pipeline, 2 * locatedRowsEach())
                .filter(this::couldLocate)
                .map(PartitionedJoin::asLocating)
                .or(() -> PartitionedJoin.of(physicalPlan, pipeline, 2 * rowsEach()))
                .filter(partitionedJoin -> count(partitionedJoin) > 1 && !isBetterWhole(partitionedJoin))
                .or(() -> PartitionedJoin.byInput(physicalPlan, pipeline).filter(join -> count(join) > 1))
                .filter(_ -> mayDivide);
    }

    /** Resumable tasks send filters, which cost by the other side's documents. The whole join can send a list, which costs by the key. */
    private boolean isBetterWhole(PartitionedJoin join) {
        return join.isResumable()
                && join.input().estimate().map(Estimate::documents).orElse(0.0) > DOCUMENTS_PER_KEY * join.rows();
    }

    long rowsEach() {
        return coordinator.settings().taskRows();
    }

    private long locatedRowsEach() {
        return Math.max(Math.min(rowsEach(), LEAST_LOCATED_ROWS), rowsEach() / LOCATING_TASKS_PER_OTHER);
    }

    /** Such tasks give all their rows at once, so an export of much of the other side is left to those that give chunks. */
    private boolean couldLocate(PartitionedJoin join) {
        return (!join.isResumable() || isBetterWhole(join))
                && join.joinsOneTable()
                && scans.mayNumber()
                && LocatedScan.isLikely(join.input(), scans);
    }

    /** For EXPLAIN. */
    List<String> forecast(PhysicalPlan physicalPlan) {
        return Stream.concat(
                        physicalPlan.tables().stream().map(PhysicalPlan.Table::pipeline),
                        Stream.of(physicalPlan.answer()))
                .flatMap(pipeline -> divide(physicalPlan, pipeline).stream())
                .map(partitionedJoin -> (partitionedJoin.table() == PartitionedJoin.INPUT
                                ? "The scan of " + partitionedJoin.scan().index() + " and its joins"
                                : "Stage " + (partitionedJoin.table() + 1) + " and its join")
                        + " are divided among " + count(partitionedJoin) + " nodes")
                .toList();
    }

    private IndexInfo index(PartitionedJoin partitionedJoin) {
        return query.indices().get(partitionedJoin.scan().index());
    }

    private static List<String> holders(IndexInfo index) {
        return index.groups().stream()
                .flatMap(group -> group.readers().stream())
                .distinct()
                .toList();
    }

    private int count(PartitionedJoin partitionedJoin) {
        IndexInfo index = index(partitionedJoin);
        if (partitionedJoin.table() == PartitionedJoin.INPUT) {
            // Each task repeats the work on the tables, which pays only among more workers than one node should serve.
            int workers = Math.min(index.groups().size(), holders(index).size());
            double wanted = partitionedJoin.rows()
                    / LOOKUPS_PER_ROW
                    / (double) coordinator.settings().taskRows();
            return workers <= coordinator.settings().branching().fanOut()
                    ? 1
                    : (int) Math.min(Math.min(MOST_TASKS, Math.ceil(Math.sqrt(workers))), Math.ceil(wanted));
        }
        int most = Math.min(
                MOST_TASKS, Math.min(index.settings().shards(), holders(index).size()));
        return (int)
                Math.min(most, partitionedJoin.rows() / (partitionedJoin.locating() ? locatedRowsEach() : rowsEach()));
    }

    /**
     * Gives the sink each task's rows exactly once, and does not finish it. A task's next chunk runs while its last is read.
     *
     * @param runHere runs a task that no other node could, into the same sink
     */
    void run(PartitionedJoin partitionedJoin, Context context, Branch sink, Consumer<PhysicalPlan> runHere) {
        beforeWaiting.run();
        List<Running> all = new ArrayList<>();
        try {
            for (Assignment assignment : plan(partitionedJoin)) {
                var route = new RemoteWork.Route(assignment.nodes, HEDGE_AFTER, LOST_AFTER);
                var exchange =
                        coordinator.exchanges().open(assignment, route, wholeInput(partitionedJoin), context.memory());
                analyses.add(assignment.analysis);
                all.add(new Running(assignment, exchange));
                exchange.start();
            }
            Map<Running, CompletableFuture<Void>> open = new LinkedHashMap<>();
            all.forEach(task -> open.put(task, task.exchange.ready()));
            while (!open.isEmpty() && sink.wanted()) {
                Running task = takeFirstReady(open);
                Optional<Answer<JoinTask.Reply>> chunk = control.await(task.exchange.next());
                if (chunk.isPresent()) {
                    note(task.assignment, chunk.get());
                    feed(chunk.get().reply(), context, sink);
                    open.put(task, task.exchange.ready());
                } else if (!task.exchange.unread().isEmpty()) {
                    explain(
                            task.assignment,
                            ", meant for " + String.join(" or ", task.assignment.nodes) + ", then here",
                            List.of());
                    runHere.accept(task.assignment.from(task.exchange.unread()));
                }
            }
        } finally {
            all.forEach(this::close);
        }
    }

    /** So the rows of the quick tasks go on their way while the slow ones run. */
    private Running takeFirstReady(Map<Running, CompletableFuture<Void>> open) {
        control.await(CompletableFuture.anyOf(open.values().toArray(CompletableFuture<?>[]::new)));
        Running first = open.keySet().stream()
                .filter(task -> open.get(task).isDone())
                .findFirst()
                .orElseThrow();
        open.remove(first);
        return first;
    }

    private void close(Running task) {
        task.exchange.close();
        Traffic traffic = task.exchange.traffic();
        long retries = Math.max(traffic.retries(), task.assignment.movedChunks);
        coordinator.counters().retries().increment((double) retries);
        coordinator.counters().hedges().increment((double) traffic.hedges());
        stats = stats.plus(new Execution.Stats(0, Map.of(), 0, 0, retries, traffic.hedges()));
    }

    private static void feed(JoinTask.Reply reply, Context context, Branch sink) {
        List<Packed> pages = reply.pages().orElseThrow();
        try (Memory held = context.memory().part();
                Memory decoded = context.memory().part()) {
            held.add(reply.bytes());
            for (int i = 0; i < pages.size() && sink.wanted(); i++) {
                Pages.feed(pages.get(i), _ -> {}, batch -> context.emit(batch, sink), decoded);
            }
        }
    }

    private List<ShardCursor> wholeInput(PartitionedJoin partitionedJoin) {
        if (!partitionedJoin.isResumable()) {
            return RemoteWork.WHOLE;
        }
        long[] seqNos =
                query.cut().seqNos(query.indices().get(partitionedJoin.input().index()));
        return IntStream.range(0, seqNos.length)
                .mapToObj(shard -> ShardCursor.start(shard, seqNos[shard]))
                .toList();
    }

    /** Each task goes to a node of its own, and if possible to one that holds some of its shards. */
    private List<Assignment> plan(PartitionedJoin partitionedJoin) {
        IndexInfo index = index(partitionedJoin);
        int count = count(partitionedJoin);
        int shards = index.settings().shards();
        long mostBytes = coordinator.settings().queryMemoryBytes() / REPLY_SHARE / count;
        List<String> holders = holders(index);
        boolean hasChoice = holders.size() > 2 * count;
        List<String> free = new ArrayList<>(holders);
        var stragglers = new Stragglers(count, coordinator.host().scheduler()::nanoTime);
        List<Assignment> tasks = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            boolean byInput = partitionedJoin.table() == PartitionedJoin.INPUT;
            Pipeline.Shards range = byInput
                    ? wholeGroups(index, i, count)
                    : new Pipeline.Shards(shards * i / count, shards * (i + 1) / count);
            // Where a range lies on several nodes, coordinators choose different ones, or the same few would run every
            // task.
            int home = byInput || hasChoice
                    ? range.from()
                            + NodeHash.of(coordinator.self(), index.settings().shards()) % (range.to() - range.from())
                    : (range.from() + range.to()) / 2;
            List<String> near = Lists.filter(index.groupOf(home).readers(), free::contains);
            String node = (hasChoice
                            ? coordinator.exchanges().quickestOf(near)
                            : near.stream().findFirst())
                    .orElse(free.getFirst());
            free.remove(node);
            String standIn = holders.get((holders.indexOf(node) + 1) % holders.size());
            String name = "Task " + (i + 1) + " of " + count + " of "
                    + (byInput ? index.name() : "stage " + (partitionedJoin.table() + 1));
            tasks.add(new Assignment(name, partitionedJoin, range, List.of(node, standIn), mostBytes, stragglers));
        }
        return tasks;
    }

    /** Two tasks that shared a group would both send its worker all their keys. */
    private static Pipeline.Shards wholeGroups(IndexInfo index, int task, int count) {
        int[] starts = IntStream.concat(
                        index.groups().stream().mapToInt(GroupInfo::firstShard),
                        IntStream.of(index.settings().shards()))
                .sorted()
                .toArray();
        int groups = index.groups().size();
        return new Pipeline.Shards(starts[groups * task / count], starts[groups * (task + 1) / count]);
    }

    private void note(Assignment assignment, Answer<JoinTask.Reply> chunk) {
        JoinTask.Reply reply = chunk.reply();
        stats = stats.plus(reply.statsWithPages());
        List<String> tried = assignment.nodes.subList(0, assignment.nodes.indexOf(chunk.node()) + 1);
        assignment.movedChunks += tried.size() - 1;
        explain(assignment, ", on " + String.join(", then ", tried) + ":", reply.analysis());
    }

    private void explain(Assignment task, String where, List<String> lines) {
        if (analysisLines < MOST_ANALYSIS_LINES) {
            analysisLines += 1 + lines.size();
            task.analysis.add(task.name + where);
            task.analysis.addAll(Lists.map(lines, line -> "    " + line));
        }
    }

    Execution.Stats stats() {
        return stats;
    }

    List<String> analysis() {
        return analyses.stream().flatMap(List::stream).toList();
    }
}
