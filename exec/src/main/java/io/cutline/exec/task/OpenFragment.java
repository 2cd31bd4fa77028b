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
import io.cutline.exec.operator.PlaceOffsetOperator;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardStore;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.Numberings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicReference;

/** A fragment made ready on this node. Requests and their threads share its scanners, its tables and its sort bound. */
final class OpenFragment {
    private static final int SCANNERS_KEPT = 32;

    /** For the tables in which a scanner looks its keys up, by their text and by their codes. */
    private static final int BYTES_PER_KEY = 96;

    private final Fragment fragment;
    private final Memory memory;
    private final Memory earlierScanners;
    private final ShardStore store;
    private final Optional<JoinIndices> atPin;
    private final Optional<SortKey> firstSortKey;
    private final CappedScan capped;
    private final MisfitCheck misfitCheck;
    private final List<ScanSpec.Terms> terms = new ArrayList<>();
    private final SequencedMap<KeyBatches, Scanner> scanners = new LinkedHashMap<>();
    private final AtomicReference<Object> bound = new AtomicReference<>();
    private volatile boolean overflowed;
    private JoinScanner joinScanner;
    private final PlaceRanges ranges = new PlaceRanges();

    OpenFragment(Packed packed, Memory memory, ShardStore store) {
        // Decoded strings take several times their encoding, and the charge must come before they do.
        memory.set(4L * packed.size());
        ProgramCall call = ProgramCall.unpack(packed);
        fragment = call.fragment();
        memory.set(packed.size() + fragment.tableBytes());
        this.memory = memory;
        earlierScanners = memory.part();
        this.store = store;
        atPin = fragment.target().pin().map(pin -> store.pinnedJoins().joinIndices(pin));
        firstSortKey = fragment.firstSortKey();
        misfitCheck = call.program().misfitCheck(fragment);
        fragment.bound().ifPresent(given -> tighten(given.value()));
        List<Vector> keys = new ArrayList<>(fragment.keys().size());
        boolean mayBatch = fragment.goal() == Fragment.Goal.ROWS;
        for (KeyFilter filter : fragment.keys()) {
            keys.add(fragment.tables().get(filter.table()).distinct(filter.key()));
            mayBatch &= keys.getLast().size() <= fragment.target().maxTerms();
        }
        capped = CappedScan.of(fragment.target(), fragment.scan(), mayBatch);
        for (int i = 0; i < keys.size(); i++) {
            KeyFilter filter = fragment.keys().get(i);
            Type type = fragment.scan().columns().get(filter.column()).type();
            // The worker's own check could reject the one row that the shards gave for a key.
            boolean oneRowEach = fragment.numbers().isEmpty()
                    && fragment.wantsOnlyDistinct(filter.column())
                    && capped.check().equals(Expr.TRUE);
            terms.add(new ScanSpec.Terms(
                    filter.column(),
                    narrow(keys.get(i), type),
                    fragment.late().equals(Optional.of(filter)),
                    oneRowEach));
        }
        capped.batched().ifPresent(terms::add);
    }

    /** Starts the steps that take the rows of {@link #scanner}, whose places count from the start of its batch. */
    Sink open(int batch, Context context, Sink out) {
        Sink first = context.open(fragment.steps(), out);
        int cap = fragment.target().maxTerms();
        for (ScanSpec.Terms list : terms) {
            if (list.givesPlaces() && batch > 0 && list.values().size() > cap) {
                return new PlaceOffsetOperator(
                        fragment.scan().output().indexOf(list.column()), (long) batch * cap, first);
            }
        }
        return first;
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

    MisfitCheck misfitCheck() {
        return misfitCheck;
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
                && Lists.any(fragment.steps(), Step.Aggregate.class::isInstance)
                && Exprs.conjuncts(fragment.scan().filter()).stream()
                        .noneMatch(condition -> condition instanceof Expr.Call call
                                && (call.op() == Op.EQ || call.op() == Op.IN)
                                && Exprs.withoutWidening(call.arg(0)) instanceof Expr.Ref);
    }

    boolean endsInAggregate() {
        return !fragment.steps().isEmpty() && fragment.steps().getLast() instanceof Step.Aggregate;
    }

    /** Whether so many rows are likely to leave that an unordered scan would overflow its page, and be thrown away. */
    boolean streams() {
        return hasManyKeys() && goesRowByRow();
    }

    /** Whether the result for some key batch has not fitted in a page on this node. */
    boolean hasOverflowed() {
        return overflowed;
    }

    void noteOverflow() {
        overflowed = true;
    }

    /** Whether its steps keep nothing from one row to the next. */
    boolean goesRowByRow() {
        return Lists.all(fragment.steps(), step -> step instanceof Step.Filter || step instanceof Step.Project);
    }

    int batchCount() {
        return dividesFilter() ? fragment.filterBatches() : listBatches();
    }

    /** Whether its key batches are {@linkplain Fragment#filterBatches parts of a filter}. */
    boolean dividesFilter() {
        return fragment.filterBatches() > 1 && listBatches() == 1 && firstSortKey.isEmpty();
    }

    private int listBatches() {
        int longest = 0;
        for (ScanSpec.Terms list : terms) {
            longest = Math.max(longest, list.values().size());
        }
        return Math.max(1, Math.ceilDiv(longest, fragment.target().maxTerms()));
    }

    /** Each key is in exactly one batch: a dropped key would lose rows, and a repeated one would double them. */
    Scanner scanner(int batch) {
        return scanner(new KeyBatches(batch, batch + 1));
    }

    /** For this batch and all later ones together, if it {@link #dividesFilter}. */
    Scanner scannerFrom(int batch) {
        return scanner(new KeyBatches(batch, batchCount()));
    }

    private record KeyBatches(int first, int end) {}

    private synchronized Scanner scanner(KeyBatches batches) {
        if (!scanners.containsKey(batches)) {
            List<ScanSpec.Terms> lists = Lists.map(terms, list -> batchOf(list, batches.first));
            CappedScan scan = dividesFilter()
                    ? capped.withFirstFilter(whole -> whole.batches(batches.first, batches.end, batchCount()))
                    : capped;
            long bytesEach = 0;
            for (ScanSpec.Terms list : terms) {
                bytesEach += (long) BYTES_PER_KEY
                        * Math.min(list.values().size(), fragment.target().maxTerms());
            }
            while (scanners.size() == SCANNERS_KEPT || !earlierScanners.trySet(scanners.size() * bytesEach)) {
                scanners.pollFirstEntry();
            }
            scanners.put(batches, CpuScheduler.keepingCore(() -> scan.scanner(store, lists)));
        }
        return scanners.get(batches);
    }

    /** A scan {@link ByNumbers} has no list above the cap. */
    private ScanSpec wholeScan() {
        return fragment.scan().withTerms(terms);
    }

    synchronized JoinScanner joinScanner(List<IndexJoin> joins) {
        if (joinScanner == null) {
            joinScanner = CpuScheduler.keepingCore(
                    () -> joinIndices().scanner(fragment.target().index(), wholeScan(), joins, memory));
        }
        return joinScanner;
    }

    private JoinIndices joinIndices() {
        return atPin.orElseGet(store::joinIndices);
    }

    Numberings numberings() {
        return fragment.target()
                .pin()
                .map(pin -> store.pinnedJoins().numberings(pin))
                .orElseGet(store::numberings);
    }

    NumberScanner numberScanner(Column key) {
        return numberings().scanner(fragment.target().index(), key, wholeScan());
    }

    /** For the rows that have one value in a column. */
    Scanner scannerOf(int column, Vector key) {
        return capped.scanner(store, Lists.concat(terms, List.of(new ScanSpec.Terms(column, key))));
    }

    PlaceRanges ranges() {
        return ranges;
    }

    private ScanSpec.Terms batchOf(ScanSpec.Terms list, int batch) {
        int cap = fragment.target().maxTerms();
        if (list.values().size() <= cap) {
            return list;
        }
        int from = batch * cap;
        int to = from + Math.min(cap, list.values().size() - from);
        return new ScanSpec.Terms(list.column(), list.values().slice(from, to), list.givesPlaces(), list.oneRowEach());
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

    boolean isWarming() {
        return store.joinIndices().readiness().isWarming(fragment.target().index());
    }

    Readiness readiness() {
        return joinIndices().readiness();
    }
}
