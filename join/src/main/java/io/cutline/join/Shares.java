package io.cutline.join;

import io.cutline.cluster.state.IndexInfo;
import io.cutline.join.operator.Branch;
import io.cutline.join.operator.Context;
import io.cutline.join.operator.Memory;
import io.cutline.join.strategy.Division;
import io.cutline.join.strategy.Flow;
import io.cutline.join.strategy.Strategy;
import io.cutline.join.worker.Packed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Hands the shares of one query's divided joins to other nodes, and gathers their results. For the query's own thread. */
final class Shares {
    /** Each share sends its keys to every node that holds the other side. */
    private static final int MOST_SHARES = 16;
    /** The replies to one query may together take this share of its memory. */
    private static final int REPLY_SHARE = 4;

    private final Coordinator coordinator;
    private final Engine.Query query;
    private final Control control;
    private final Runnable beforeWaiting;
    private final List<String> analysis = new CopyOnWriteArrayList<>();
    private volatile Execution.Stats stats = Execution.Stats.NONE;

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
     * Gives the sink each share's partial result exactly once, and does not finish it.
     *
     * @param runHere runs a share that no other node could, into the same sink
     */
    void run(Division division, Context context, Branch sink, Consumer<Strategy> runHere) {
        beforeWaiting.run();
        List<ShareCall> calls = plan(division);
        try (Memory memory = context.memory().part()) {
            calls.forEach(ShareCall::start);
            for (int i = 0; i < calls.size() && sink.wanted(); i++) {
                ShareCall call = calls.get(i);
                Optional<Share.Reply> reply = control.await(call.result);
                Optional<Packed> rows = reply.flatMap(Share.Reply::rows);
                note("Share " + (i + 1) + " of " + calls.size() + " of stage " + (division.table() + 1), call, reply);
                if (rows.isPresent()) {
                    Scans.feed(rows.get(), batch -> context.emit(batch, sink), memory);
                } else {
                    runHere.accept(call.share().strategy());
                }
            }
        } finally {
            calls.forEach(ShareCall::close);
        }
    }

    /** Each share goes to a node of its own, and if possible to one that holds some of its shards. */
    private List<ShareCall> plan(Division division) {
        IndexInfo index = index(division);
        int count = count(division);
        int shards = index.settings().shards();
        long mostBytes = coordinator.settings().queryMemoryBytes() / REPLY_SHARE / count;
        List<String> holders = holders(index);
        List<String> free = new ArrayList<>(holders);
        List<ShareCall> calls = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Flow.Shards range = new Flow.Shards(shards * i / count, shards * (i + 1) / count);
            String node = index.groupOf((range.from() + range.to()) / 2).members().stream()
                    .filter(free::contains)
                    .findFirst()
                    .orElse(free.getFirst());
            free.remove(node);
            String standIn = holders.get((holders.indexOf(node) + 1) % holders.size());
            calls.add(new ShareCall(
                    coordinator, new Share(query, division.share(range), mostBytes), List.of(node, standIn)));
        }
        return calls;
    }

    private void note(String name, ShareCall call, Optional<Share.Reply> reply) {
        coordinator.retries().increment(call.lost());
        stats = stats.plus(new Execution.Stats(0, Map.of(), 0, 0, call.lost(), 0));
        reply.ifPresent(some -> stats = stats.plus(some.stats()));
        Optional<Share.Reply> used = reply.filter(some -> some.rows().isPresent());
        analysis.add(name + ", on " + String.join(", then ", call.asked()) + (used.isEmpty() ? ", then here" : ":"));
        used.ifPresent(some -> {
            stats = stats.plus(
                    new Execution.Stats(0, Map.of(), some.rows().orElseThrow().size(), 0, 0, 0));
            some.analysis().forEach(line -> analysis.add("    " + line));
        });
    }

    Execution.Stats stats() {
        return stats;
    }

    List<String> analysis() {
        return analysis;
    }
}
