package io.cutline.joinindex.scan;

import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Reservation;
import io.cutline.joinindex.build.Need;
import io.cutline.joinindex.build.ProjectedRows;
import io.cutline.joinindex.build.Projections;
import io.cutline.joinindex.slab.Sought;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.scan.CodeCondition;
import io.cutline.shard.scan.Condition;
import io.cutline.shard.scan.Filter;
import io.cutline.shard.scan.InBloomFilter;
import io.cutline.shard.scan.InList;
import io.cutline.shard.scan.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;

/** A scan that looks up one of its lists, or the keys that pass its Bloom filter, in a projection. */
final class KeyedScan {
    /** A list is worth a projection if it names at most one in this many of its column's values. */
    private static final int VALUES_PER_KEY = 4;

    /** Its id, its place, its home and its entry, in arrays that have room to spare. */
    private static final int BYTES_PER_SOUGHT_KEY = 48;

    /** A list has no more than the cap on terms. */
    private static final Knob MOST_FILTERED_KEYS = new Knob("keyed_scan.most_filtered_keys", 1 << 20, 16);

    private final CodeCondition keys;
    private final SlabQuery query;

    KeyedScan(Filter filter, CodeCondition keys, IntFunction<SharedField> fields, List<SharedField> output) {
        this.keys = keys;
        List<CodeCondition> others = new ArrayList<>();
        for (Condition condition : filter.conditions()) {
            if (!SlabQuery.isImplied(condition, keys.field())) {
                others.add((CodeCondition) condition);
            }
        }
        others.remove(keys);
        boolean places = keys instanceof InList list && list.values().keepsPlaces();
        List<Integer> sources = new ArrayList<>(output.size());
        for (SharedField field : output) {
            sources.add(places && field.equals(keys.field()) ? 0 : SlabQuery.sourceOf(field, keys.field()));
        }
        query = new SlabQuery(
                others,
                filter.residue(),
                fields,
                output,
                sources,
                places,
                keys instanceof InList list && list.values().needsOneRowEach()
                        ? SlabQuery.Amount.ONE_ROW_EACH
                        : SlabQuery.Amount.ALL_ROWS);
    }

    /**
     * The filter's list that gives places, or else its most selective list or Bloom filter. Empty if it has none, or a condition that needs the shards' terms.
     *
     * @param anyList whether one that names most of its column's values will do
     */
    static Optional<CodeCondition> keysOf(Filter filter, ShardReader sample, Projections projections, boolean anyList) {
        boolean givesPlaces = givesPlaces(filter);
        CodeCondition best = null;
        double least = anyList ? Double.POSITIVE_INFINITY : 1.0 / VALUES_PER_KEY;
        for (Condition condition : filter.conditions()) {
            if (!(condition instanceof CodeCondition coded && isByCodes(coded))) {
                return Optional.empty();
            }
            boolean names = switch (coded) {
                case InList list -> !list.negated() && list.values().keepsPlaces() == givesPlaces;
                // It comes after the lists, which cost less.
                case InBloomFilter bits ->
                    best == null && !givesPlaces && bits.capacity() <= MOST_FILTERED_KEYS.value();
                default -> false;
            };
            if (names) {
                double share = sizeOf(coded) / possibleValues(coded.field(), sample, projections);
                if (share <= least) {
                    best = coded;
                    least = share;
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** A list of one key, whose rows a join index has in the order of their sequence numbers. */
    static Optional<InList> onlyKeyOf(Filter filter, Projections projections) {
        for (Condition condition : filter.conditions()) {
            if (condition instanceof InList list
                    && list.values().size() == 1
                    && !list.negated()
                    && !list.values().needsOneRowEach()
                    && (projections.mode().isForced()
                            || projections.knownKeys(list.field()).isPresent())
                    && (list.values().keepsPlaces() || !givesPlaces(filter))
                    && filter.conditions().stream().allMatch(KeyedScan::isByCodes)) {
                return Optional.of(list);
            }
        }
        return Optional.empty();
    }

    private static boolean givesPlaces(Filter filter) {
        for (Condition condition : filter.conditions()) {
            if (condition instanceof InList list && list.values().keepsPlaces()) {
                return true;
            }
        }
        return false;
    }

    private static boolean isByCodes(Condition condition) {
        return condition instanceof CodeCondition coded
                && !coded.field().column().isId();
    }

    /** About how many keys it names. */
    static double sizeOf(CodeCondition keys) {
        return keys instanceof InList list ? list.values().size() : (double) ((InBloomFilter) keys).capacity();
    }

    /** What looking these keys up in a projection would read, and save. A Bloom filter only uses one that is there. */
    Need need(Optional<SortKey> sort, List<ShardReader> readers, Projections projections) {
        // An index's shards are alike, so one stands for all.
        var sample = (PartsReader) readers.getFirst();
        long rows = sample.source().count();
        double perKey = sample.parts().size() + rows / Math.max(1, possibleValues(keys.field(), sample, projections));
        List<SharedField> sorted =
                sort.isPresent() ? List.of(query.fields().apply(sort.get().column())) : List.of();
        return query.need(
                keys.field(),
                sorted,
                sorted,
                rows * readers.size(),
                keys instanceof InList ? sizeOf(keys) * perKey * readers.size() : 0);
    }

    /** Errs high, and is 0 where it cannot tell. Beside a join index, a part would have to build its column only to say. */
    private static double possibleValues(SharedField field, ShardReader sample, Projections projections) {
        OptionalInt known = projections.knownKeys(field);
        if (known.isPresent()) {
            return known.getAsInt();
        }
        List<Slice> slices = Slice.of(List.of(sample));
        Codes codes = slices.isEmpty() ? null : slices.getFirst().codes(field);
        return codes == null ? 0 : codes.possibleValues();
    }

    /** Finds the keys in a projection, and has the reservation cover a filter's. A list's are no more than the cap. */
    ProjectedRows.Search search(Reservation reservation) {
        return (homes, ids) -> {
            int[] sought = keys instanceof InList list ? list.values().idsIn(ids) : ((InBloomFilter) keys).idsIn(ids);
            reservation.cover(keys instanceof InList ? 0 : (long) BYTES_PER_SOUGHT_KEY * sought.length);
            return Optional.of(Sought.ofIds(homes, sought));
        };
    }

    /** Empty if the projection cannot test some condition. */
    Optional<SlabScan> open(ProjectedRows projected, Scanner.Payer sink) {
        return query.untestable(projected).isEmpty()
                ? Optional.of(new SlabScan(query, projected, null, List.of(), sink.memory()))
                : Optional.empty();
    }
}
