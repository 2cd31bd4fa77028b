package io.cutline.exec.coordinator;

import io.cutline.core.data.Column;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.core.knob.Knob;
import io.cutline.exec.Engine;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.JoinTable;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.Pipeline;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;

/** Chooses which of the key sets that a scan is offered are sent, and whether exactly or as a filter. */
final class DynamicFilterChoice {
    /** Keys that outnumber the rows by this much cost more to send than the rows do to fetch. */
    private static final int KEYS_PER_ROW = 8;

    private static final Knob ALWAYS_WORTH_SENDING = new Knob("dynamic_filter_choice.always_worth_sending", 10_000, 2);

    private static final double NEARLY_ALL = 0.8;

    private static final int MEASURED_ROWS = 128;

    /** For a number, or for the length of a text. */
    private static final int BYTES_PER_VALUE = 3;

    private final Pipeline.Scan scan;
    private final KeySet.Receivers receivers;
    private final IntFunction<BuildSide> tables;
    private final Engine.DynamicFilterMode travel;
    private final ToDoubleFunction<ScanSpec> matches;
    private final ToDoubleFunction<Column> distinct;
    private final Map<KeyFilter, Vector> offered = new LinkedHashMap<>();
    private final Map<KeyFilter, BloomFilter> built = new HashMap<>();
    private final Map<KeyFilter, Double> sampled = new HashMap<>();

    /**
     * @param matches estimates a scan's rows from a sample
     * @param distinct estimates the distinct values of one of its columns
     */
    DynamicFilterChoice(
            Pipeline.Scan scan,
            KeySet.Receivers receivers,
            IntFunction<BuildSide> tables,
            Engine.DynamicFilterMode travel,
            ToDoubleFunction<ScanSpec> matches,
            ToDoubleFunction<Column> distinct) {
        this.scan = scan;
        this.receivers = receivers;
        this.tables = tables;
        this.travel = travel;
        this.matches = matches;
        this.distinct = distinct;
        for (KeyFilter key : scan.keys()) {
            worthSending(scan, key, tables).ifPresent(values -> offered.put(key, values));
        }
    }

    /** The distinct values of a table's key, unless the scan is better off without them. */
    static Optional<Vector> worthSending(Pipeline.Scan scan, KeyFilter key, IntFunction<BuildSide> tables) {
        double most = ALWAYS_WORTH_SENDING.value()
                + KEYS_PER_ROW * scan.estimate().map(Estimate::rows).orElse(Double.POSITIVE_INFINITY);
        return tables.apply(key.table()) instanceof JoinTable table
                ? Optional.of(table.distinct(key.key())).filter(values -> values.size() <= most && !hasNull(values))
                : Optional.empty();
    }

    /**
     * Of the exact lists only the shortest may exceed the cap, since batching two would take a scan for each pair of batches.
     *
     * @param joinedOnWorkers the tables that workers would join if they were sent
     * @param canGroupFirst whether they could aggregate by such a table's key if it were not
     * @param mostBytes of any one list
     */
    SentKeys choose(
            Set<Integer> joinedOnWorkers, IntPredicate canGroupFirst, int cap, long mostBytes, boolean mayBatch) {
        for (KeyFilter key : shortestFirst()) {
            if (offered.size() > 1 && travel == Engine.DynamicFilterMode.AUTO && namesNearlyAll(key)) {
                offered.remove(key);
            }
        }
        if (offered.size() > 1) {
            shortestFirst().stream()
                    .skip(1)
                    .filter(key -> isIdle(key, cap, joinedOnWorkers.contains(key.table())))
                    .forEach(offered::remove);
        }
        Set<Integer> unsent = new HashSet<>();
        SentKeys sent = new SentKeys(new ArrayList<>(), new ArrayList<>(), unsent, new HashSet<>());
        for (KeyFilter key : offered.keySet()) {
            boolean joined = joinedOnWorkers.contains(key.table());
            if (!unsent.contains(key.table()) && prefersFilter(key, joined, canGroupFirst)) {
                unsent.add(key.table());
                if (joined && canGroupFirst.test(key.table()) && rowsPassing(key) > rowsLikeGroups(key)) {
                    sent.groupedFirst().add(key.table());
                }
            }
        }
        boolean batched = !mayBatch;
        for (KeyFilter key : shortestFirst()) {
            Vector values = offered.get(key);
            boolean overCap = values.size() > cap;
            // One list of whole numbers is no larger than a filter and faster to test, even if its table stays here.
            boolean beatsFilter = travel == Engine.DynamicFilterMode.AUTO && values instanceof LongVector && !overCap;
            if ((unsent.contains(key.table()) && !beatsFilter)
                    || (overCap && batched)
                    || values.sizeInBytes() > mostBytes) {
                sent.addFilter(key, values.size(), filterOf(key));
            } else {
                sent.sets().add(listOf(key));
                batched |= overCap;
            }
        }
        return sent;
    }

    private List<KeyFilter> shortestFirst() {
        List<KeyFilter> keys = new ArrayList<>(offered.keySet());
        if (keys.size() > 1) {
            keys.sort(Comparator.comparingInt(key -> offered.get(key).size()));
        }
        return keys;
    }

    /**
     * A second long list keeps shards from reading by the first alone. That is not repaid if nearly every row passes it, or if the
     * first passes fewer, and workers drop the rest anyway when they join.
     */
    private boolean isIdle(KeyFilter key, int cap, boolean joinedOnWorkers) {
        if (travel != Engine.DynamicFilterMode.AUTO
                || offered.get(key).size() <= Math.max(cap, ALWAYS_WORTH_SENDING.value())) {
            return false;
        }
        double passing = rowsPassing(key);
        return (joinedOnWorkers && passing > rowsPassing(shortestFirst().getFirst()))
                || passing > NEARLY_ALL * matches.applyAsDouble(scan.spec());
    }

    /** However short, a list of nearly all the column's values only keeps shards from reading by another. */
    private boolean namesNearlyAll(KeyFilter key) {
        return offered.get(key).size()
                        > NEARLY_ALL
                                * distinct.applyAsDouble(scan.spec().columns().get(key.column()))
                && rowsPassing(key) > NEARLY_ALL * matches.applyAsDouble(scan.spec());
    }

    private boolean prefersFilter(KeyFilter key, boolean joinedOnWorkers, IntPredicate canGroupFirst) {
        if (travel != Engine.DynamicFilterMode.AUTO) {
            return travel == Engine.DynamicFilterMode.FILTER;
        }
        double affordableRows = listOf(key)
                .plus(joinedOnWorkers ? bytesBeside(key) : 0)
                .rowsToBreakEven(scan.spec().columns().get(key.column()), receivers);
        return affordableRows > 0
                && (!joinedOnWorkers
                        || rowsPassing(key) < affordableRows
                        || (rowsLikeGroups(key) < affordableRows && canGroupFirst.test(key.table())));
    }

    private double rowsLikeGroups(KeyFilter key) {
        return receivers.rowsLikeGroups(offered.get(key).size());
    }

    /** About what the other columns of the key's table take when they are sent. */
    private long bytesBeside(KeyFilter key) {
        long bytes = 0;
        for (Vector column : ((JoinTable) tables.apply(key.table())).columnsBeside(key.key())) {
            int stride = Math.max(1, column.size() / MEASURED_ROWS);
            for (int row = 0; row < column.size(); row += stride) {
                bytes += stride * (BYTES_PER_VALUE + ObjectVector.widthOf(column.get(row)) / Character.BYTES);
            }
        }
        return bytes;
    }

    private double rowsPassing(KeyFilter key) {
        var bloomPredicate = new ScanSpec.BloomPredicate(key.column(), filterOf(key));
        return sampled.computeIfAbsent(
                key, _ -> matches.applyAsDouble(scan.spec().withBloomPredicates(List.of(bloomPredicate))));
    }

    private KeySet.Listed listOf(KeyFilter key) {
        return KeySet.Listed.of(key, offered.get(key).type(), offered.get(key).size());
    }

    private BloomFilter filterOf(KeyFilter key) {
        return built.computeIfAbsent(key, _ -> {
            Vector values = offered.get(key);
            BloomFilter bits = new BloomFilter(values.size());
            bits.addAll(values);
            return bits;
        });
    }

    /** A table has NULL among its keys only if NULL matches NULL, which neither a list nor a filter can say. */
    private static boolean hasNull(Vector values) {
        for (int row = 0; row < values.size(); row++) {
            if (values.isNull(row)) {
                return true;
            }
        }
        return false;
    }
}
