package io.cutline.exec.task;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.JoinByPositionOperator;
import io.cutline.exec.operator.JoinTable;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** A fragment made ready on this node. Requests and their threads share its scanners, its tables and its sort bound. */
final class OpenFragment {
    private static final int SCANNERS_KEPT = 32;

    private final Fragment fragment;
    private final Memory memory;
    private final ShardStore store;
    private final Optional<SortKey> firstSortKey;
    private final CappedScan capped;
    private final List<ScanSpec.Terms> terms = new ArrayList<>();
    private final SequencedMap<Integer, Scanner> scanners = new LinkedHashMap<>();
    private final AtomicReference<Object> bound = new AtomicReference<>();

    OpenFragment(Packed packed, Memory memory, ShardStore store) {
        // Decoded strings take several times their encoding, and the charge must come before they do.
        memory.set(4L * packed.size());
        fragment = packed.unpack(Fragment.class);
        memory.set(packed.size()
                + fragment.tables().values().stream()
                        .mapToLong(JoinTable::sizeInBytes)
                        .sum());
        this.memory = memory;
        this.store = store;
        firstSortKey = fragment.firstSortKey();
        List<Vector> keys = fragment.keys().stream()
                .map(filter -> fragment.tables().get(filter.table()).distinct(filter.key()))
                .toList();
        boolean mayBatch = fragment.goal() == Fragment.Goal.ROWS
                && keys.stream()
                        .allMatch(values -> values.size() <= fragment.target().maxTerms());
        capped = CappedScan.of(fragment.target(), fragment.scan(), mayBatch);
        for (int i = 0; i < keys.size(); i++) {
            KeyFilter filter = fragment.keys().get(i);
            Type type = fragment.scan().columns().get(filter.column()).type();
            terms.add(new ScanSpec.Terms(filter.column(), narrow(keys.get(i), type), joinsByPlace(filter)));
        }
        capped.batched().ifPresent(terms::add);
    }

    /** Whether the first step is the join on these very keys, and they are text, which is dear to look up twice. The
     * scan then gives places instead of the text, so nothing else may need that. */
    private boolean joinsByPlace(KeyFilter filter) {
        Column column = fragment.scan().columns().get(filter.column());
        List<Integer> output = fragment.scan().output();
        return column.type() == Type.TEXT
                && !column.equals(Column.ID)
                && Exprs.columns(capped.check()).stream()
                        .mapToObj(fragment.scan().columns()::get)
                        .noneMatch(column::equals)
                && fragment.steps().stream().findFirst().orElse(null) instanceof Step.Probe probe
                && probe.table() == filter.table()
                && probe.keys().equals(List.of(output.indexOf(filter.column())))
                && output.stream()
                                .map(fragment.scan().columns()::get)
                                .filter(column::equals)
                                .count()
                        == 1;
    }

    /** Starts the steps that take the rows of {@link #scanner}. */
    Sink open(int batch, Context context, Sink out) {
        List<Step> steps = fragment.steps();
        for (ScanSpec.Terms list : terms) {
            if (list.givesPlaces()) {
                int cap = fragment.target().maxTerms();
                int firstPlace = list.values().size() > cap ? batch * cap : 0;
                Sink rest = context.open(steps.subList(1, steps.size()), out);
                return new JoinByPositionOperator((Step.Probe) steps.getFirst(), firstPlace, context, rest);
            }
        }
        return context.open(steps, out);
    }

    /** The join may compare a column after widening it. Keys that the column's own type cannot hold match nothing. */
    static Vector narrow(Vector values, Type type) {
        if (values.type() == type) {
            return values;
        }
        long[] fitting = Arrays.stream(((LongVector) values).values())
                .filter(value -> type != Type.INTEGER || value == (int) value)
                .toArray();
        return new LongVector(type, fitting, null);
    }

    Fragment fragment() {
        return fragment;
    }

    Memory memory() {
        return memory;
    }

    Optional<SortKey> firstSortKey() {
        return firstSortKey;
    }

    /** Whether it reads blocks in order of its sort and needs no projection, so that one queue for all shards stops soonest. */
    boolean readsBestFirst() {
        ScanSpec scan = fragment.scan();
        return terms.isEmpty()
                && (!scan.bloomPredicates().isEmpty() || scan.filter().equals(Expr.TRUE))
                && firstSortKey
                        .filter(key -> scan.columns().get(key.column()).type() != Type.TEXT)
                        .isPresent();
    }

    boolean hasManyKeys() {
        return batchCount() > 1 || !(fragment.scan().bloomPredicates().isEmpty() || readsBestFirst());
    }

    /** Whether it aggregates rows that no list picks out, which is likely to take long enough for several threads. */
    boolean aggregatesMany() {
        return terms.isEmpty()
                && fragment.steps().stream().anyMatch(Step.Aggregate.class::isInstance)
                && Exprs.conjuncts(fragment.scan().filter()).stream()
                        .noneMatch(condition -> condition instanceof Expr.Call call
                                && (call.op() == Op.EQ || call.op() == Op.IN)
                                && Exprs.withoutWidening(call.arg(0)) instanceof Expr.Ref);
    }

    /** Whether so many rows are likely to leave that an unordered scan would overflow its page, and be thrown away. */
    boolean streams() {
        return hasManyKeys() && goesRowByRow();
    }

    /** Whether its steps keep nothing from one row to the next. */
    boolean goesRowByRow() {
        return fragment.steps().stream().allMatch(step -> step instanceof Step.Filter || step instanceof Step.Project);
    }

    int batchCount() {
        int longest =
                terms.stream().mapToInt(list -> list.values().size()).max().orElse(0);
        return Math.max(1, Math.ceilDiv(longest, fragment.target().maxTerms()));
    }

    /** Each key is in exactly one batch: a dropped key would lose rows, and a repeated one would double them. */
    synchronized Scanner scanner(int batch) {
        if (!scanners.containsKey(batch)) {
            List<ScanSpec.Terms> lists =
                    terms.stream().map(list -> batchOf(list, batch)).toList();
            if (scanners.size() == SCANNERS_KEPT) {
                scanners.pollFirstEntry();
            }
            scanners.put(batch, CpuScheduler.keepingCore(() -> capped.scanner(store, lists)));
        }
        return scanners.get(batch);
    }

    private ScanSpec.Terms batchOf(ScanSpec.Terms list, int batch) {
        int cap = fragment.target().maxTerms();
        if (list.values().size() <= cap) {
            return list;
        }
        int from = batch * cap;
        int[] picked = IntStream.range(from, from + Math.min(cap, list.values().size() - from))
                .toArray();
        return new ScanSpec.Terms(list.column(), list.values().gather(picked, picked.length), list.givesPlaces());
    }

    /**
     * The tightest bound that any sort of this fragment has reached. Enough better rows exist at the cut, so it holds
     * even if the sort that found them is thrown away.
     */
    Object tighten(Object offered) {
        if (offered == null || firstSortKey.isEmpty()) {
            return bound.get();
        }
        boolean descending = firstSortKey.get().descending();
        return bound.updateAndGet(
                known -> known == null || (Values.compare(offered, known) > 0) == descending ? offered : known);
    }
}
