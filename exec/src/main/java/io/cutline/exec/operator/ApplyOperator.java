package io.cutline.exec.operator;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.BuildKey;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Runs a subquery for the distinct values of the rows that reach it, and joins what it gives to those rows. They stay in their
 * order, and so do the subquery's rows for each.
 *
 * <p>It tries many values at once, as a join. A join that succeeds is right, but one that fails may have computed too much. So the
 * values are then halved, until each is run by itself. Only such a run can fail the query, and a few dozen find the one that does.
 */
public final class ApplyOperator implements Sink {
    private static final Knob MOST_ROWS_AT_ONCE = new Knob("apply_operator.most_rows_at_once", 1 << 16, 2);

    /** Its runs finish their sinks. */
    public interface Subquery {

        void runForOne(List<Object> values, Sink out);

        void runForMany(Batch given, Sink out);
    }

    private final int width;
    private final Plan.Apply.Call call;
    private final List<Type> numberedTypes;
    private final Subquery subquery;
    private final Context context;
    private final Memory waitingMemory;
    private final Branch out;
    private final List<Batch> waiting = new ArrayList<>();
    private int waitingRows;
    private long rowsDone;

    /** It does not finish the sink. */
    public ApplyOperator(Pipeline.Apply step, Subquery subquery, Context context, Sink out) {
        width = step.width();
        call = step.call();
        numberedTypes = Lists.concat(call.types(), List.of(Type.INTEGER));
        this.subquery = subquery;
        this.context = context;
        waitingMemory = context.memory().part();
        this.out = new Branch(out);
    }

    /** Each round takes as many rows as all before it, so a LIMIT above wastes at most half of the work. */
    @Override
    public boolean accept(Batch rows) {
        waiting.add(rows);
        waitingRows += rows.rows();
        // The rows are copied once, and their values again.
        boolean fits = waitingMemory.trySet(waitingMemory.used() + 3 * rows.sizeInBytes());
        if (!fits || waitingRows >= Math.min(rowsDone, MOST_ROWS_AT_ONCE.value())) {
            runRound();
        }
        return out.wanted();
    }

    @Override
    public void finish() {
        if (!waiting.isEmpty()) {
            runRound();
        }
    }

    private void runRound() {
        Batch rows = Batches.drain(Batches.types(waiting.getFirst()), waiting);
        rowsDone += waitingRows;
        waitingRows = 0;
        int[] reaching = IntStream.range(0, rows.rows())
                .filter(row -> rows.column(width).get(row) instanceof Boolean reaches && reaches)
                .toArray();
        Batch values = columns(rows, width + 1, rows.columns().size()).gather(reaching, reaching.length);
        KeyIndex distinct = new KeyIndex(Batches.types(values), 0);
        int[] found = distinct.add(values);
        int[] numbers = new int[rows.rows()];
        Arrays.fill(numbers, -1);
        for (int i = 0; i < reaching.length; i++) {
            numbers[reaching[i]] = found[i];
        }
        List<Type> placedTypes = Lists.concat(numberedTypes, List.of(Type.BIGINT));
        try (HashBuilder results =
                new HashBuilder(placedTypes, List.of(new BuildKey(call.types().size(), false)), context)) {
            Sink placing = some -> results.accept(placed(some, results.rowCount()));
            run(columns(distinct.rows(), 0, call.variables().size()), 0, distinct.size(), placing);
            results.finish();
            join(placed(numbered(columns(rows, 0, width), numbers), 0), results.table());
        }
        waitingMemory.set(0);
    }

    private void run(Batch values, int from, int to, Sink results) {
        if (call.forMany().isEmpty() || to - from <= 2) {
            IntStream.range(from, to).forEach(number -> runOne(values, number, results));
        } else if (!tryMany(numbered(values.slice(from, to), Batches.range(from, to)), results)) {
            int middle = (from + to) >>> 1;
            run(values, from, middle, results);
            run(values, middle, to, results);
        }
    }

    private void runOne(Batch values, int number, Sink results) {
        subquery.runForOne(values.row(number), rows -> {
            int[] numbers = new int[rows.rows()];
            Arrays.fill(numbers, number);
            return results.accept(numbered(rows, numbers));
        });
    }

    private boolean tryMany(Batch given, Sink results) {
        try (HashBuilder tried = new HashBuilder(numberedTypes, List.of(), context)) {
            subquery.runForMany(given, tried);
            tried.table().replay(context, results);
            return true;
        } catch (CutlineException e) {
            if (!e.code().mayComeOfAValue()) {
                throw e;
            }
            return false;
        }
    }

    private void join(Batch rows, BuildSide results) {
        List<Type> types = Batches.types(rows);
        List<Type> joined = Lists.concat(types, call.types());
        var kind = call.kind() == Plan.Apply.Use.INNER ? Plan.Join.Kind.INNER : Plan.Join.Kind.LEFT;
        List<Expr> withoutNumbers = IntStream.range(0, joined.size())
                .filter(column -> column < width || column >= types.size())
                .<Expr>mapToObj(column -> new Expr.Ref(column, joined.get(column)))
                .toList();
        List<Type> all = Lists.concat(joined, List.of(Type.INTEGER, Type.BIGINT));
        List<SortKey> byPlaces =
                List.of(new SortKey(types.size() - 1, false, false), new SortKey(all.size() - 1, false, false));
        try (Memory memory = context.memory().part()) {
            Sink join = new Context(memory, context.checkpoint(), _ -> results, context.spill())
                    .open(
                            List.of(
                                    new Step.Probe(0, false, kind, types, List.of(width), Expr.TRUE),
                                    new Step.Sort(all, byPlaces, Step.ALL),
                                    new Step.Project(withoutNumbers)),
                            out);
            context.emit(rows, join);
            join.finish();
        }
    }

    private static Batch columns(Batch rows, int from, int to) {
        return new Batch(rows.rows(), rows.columns().subList(from, to));
    }

    /** With a column that counts them, from this place on. */
    private static Batch placed(Batch rows, long first) {
        long[] places = LongStream.range(first, first + rows.rows()).toArray();
        return Batches.beside(rows, new Batch(rows.rows(), List.of(new LongVector(Type.BIGINT, places, null))));
    }

    private static Batch numbered(Batch rows, int[] numbers) {
        return Batches.beside(rows, new Batch(rows.rows(), List.of(Batches.asNumbers(numbers))));
    }
}
