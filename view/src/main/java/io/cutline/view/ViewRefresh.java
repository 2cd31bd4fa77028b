package io.cutline.view;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.rpc.Scheduler;
import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.task.Fragment;
import io.cutline.net.state.IndexInfo;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ScanSpec;
import io.cutline.view.operator.Changes;
import io.cutline.view.operator.Pass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One build or patch of an answer. It runs plans for the views, and adds up what that costs. */
final class ViewRefresh implements Pass, AutoCloseable {
    /** What a row takes for as long as it is handled. */
    private static final int BYTES_PER_ROW = 50;

    private final ViewOwner owner;
    private final Engine.Query query;
    private final Map<Fragment.Target, Numbers> old;
    private final long mostCost;
    /** Given the reason, once the work is to stop. */
    private final CompletableFuture<CutlineException> stopped = new CompletableFuture<>();

    private final Memory memory;
    private Scheduler.Timer deadline = () -> {};
    private Execution.Stats stats;
    private long cost;
    private long changes;
    private int runs;

    ViewRefresh(ViewOwner owner, Engine.Query query, Map<Fragment.Target, Numbers> old, long mostCost) {
        this.owner = owner;
        this.query = query;
        this.old = old;
        this.mostCost = mostCost;
        memory = owner.memory.part();
        Map<String, Long> noDocuments = new TreeMap<>();
        query.indices().keySet().forEach(index -> noDocuments.put(index, 0L));
        stats = new Execution.Stats(0, noDocuments, 0, 0, 0, 0);
    }

    /** @param wanted is done once nobody waits */
    void stopWhen(CompletableFuture<?> wanted) {
        wanted.whenComplete((_, _) -> stop(ErrorCode.CANCELLED, "the query was cancelled"));
    }

    void stopAfter(Duration time) {
        deadline = owner.clock.schedule(
                time, () -> stop(ErrorCode.OVERLOADED, "keeping its answer takes far longer than running it"));
    }

    private void stop(ErrorCode code, String reason) {
        stopped.complete(code.error(reason));
    }

    @Override
    public List<Batch> run(Plan plan) {
        runs++;
        Execution run = owner.engine.start(BoundQuery.with(query, plan));
        stopped.thenAccept(run::cancel);
        List<Batch> rows = drain(run, batch -> handle(batch.rows()));
        spend(ViewCosts.of(run.stats(), 1));
        return rows;
    }

    @Override
    public double estimateRows(Plan plan) {
        return owner.engine.estimateRows(BoundQuery.with(query, plan));
    }

    @Override
    public boolean hasRoomFor(double bytes) {
        return owner.hasRoomFor(bytes);
    }

    @Override
    public List<Changes> changes(String name, List<Column> columns) {
        IndexInfo index = query.indices().get(name);
        List<Changes> pieces = owner.changefeed(index, Column.nestingOf(columns))
                .between(
                        old.get(new Fragment.Target(index)),
                        Numbers.of(query.cut(), index),
                        columns,
                        (from, to, all) -> fetch(index, from, to, all));
        long count = pieces.stream().mapToLong(piece -> piece.weights().length).sum();
        changes += count;
        spend(ViewCosts.PER_CHANGE * count);
        return pieces;
    }

    /** It is not cancelled with the query, since other answers may be waiting for it. */
    private List<Batch> fetch(IndexInfo index, Numbers from, Numbers to, List<Column> columns) {
        Cut cut = new Cut(query.cut().id(), Map.of(index.uuid(), new Cut.Numbers(index.epoch(), to.seqNos())));
        var at = new Engine.Query(query.plan(), List.of(), query.indices(), cut, false, query.dynamicFilterMode());
        return drain(
                owner.engine.scan(at, index.name(), ScanSpec.changes(columns, new ScanSpec.Since(from.seqNos()))),
                _ -> {});
    }

    private List<Batch> drain(Execution run, Consumer<Batch> each) {
        try (run) {
            List<Batch> rows = new ArrayList<>();
            for (Optional<Batch> batch = run.next(); batch.isPresent(); batch = run.next()) {
                memory.add(batch.get().sizeInBytes());
                each.accept(batch.get());
                rows.add(batch.get());
            }
            stats = stats.plus(run.stats());
            return rows;
        }
    }

    @Override
    public void handle(long rows) {
        checkpoint();
        spend(ViewCosts.PER_ROW_HANDLED * rows);
        memory.add(BYTES_PER_ROW * rows);
    }

    void checkpoint() {
        CpuScheduler.checkpoint();
        if (stopped.isDone()) {
            throw stopped.join();
        }
    }

    @Override
    public MemoryAccount memory() {
        return memory;
    }

    private void spend(long more) {
        cost += more;
        if (cost > mostCost) {
            throw ErrorCode.OVERLOADED.error("patching its answer costs more than running it");
        }
    }

    long cost() {
        return cost;
    }

    Execution.Stats stats() {
        return stats;
    }

    String summary() {
        return "changed rows read=" + changes + ", look-ups=" + runs + ", keys=" + stats.keysPushed();
    }

    @Override
    public void close() {
        deadline.cancel();
        memory.close();
    }
}
