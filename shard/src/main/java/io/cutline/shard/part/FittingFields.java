package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.document.RereadDates;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * For each field of a shard, a number from which no reader sees a {@link io.cutline.shard.Misfit}. To know none costs a look at the
 * sources, and changes no answer. Thread-safe.
 *
 * <p>Once writes are checked against a field, only an update of a misfit makes another. So if one reader of that time sees none, no
 * later one does. A copy may still bring an ambiguous date, whose guess is then as right as its refusal.
 */
final class FittingFields {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final ColumnDigests columns;

    /** By position: a number from which every write has been checked against the field. It errs high. */
    private final long[] checkedFrom;

    private final AtomicLongArray fitsFrom;

    /** Whether the numbers are those of a build that overlooked some misfits. Its commits have them without a sign. */
    private final boolean isOfEarlierBuild;

    private FittingFields(ColumnDigests columns, long[] checkedFrom, long[] fitsFrom, boolean isOfEarlierBuild) {
        this.isOfEarlierBuild = isOfEarlierBuild;
        this.columns = columns;
        this.checkedFrom = checkedFrom;
        this.fitsFrom = new AtomicLongArray(fitsFrom);
    }

    /** For a history that does not say when its fields were mapped. */
    static FittingFields unknown(ColumnDigests columns, int count) {
        long[] unknown = new long[count];
        Arrays.fill(unknown, UNKNOWN);
        return new FittingFields(columns, unknown, unknown, false);
    }

    /**
     * @param parsedFrom as {@link MappingHistory} has them, with a negative number for a field that no row stores
     * @param text as from {@link #encode}, or empty in a commit of an earlier build
     */
    static FittingFields decode(ColumnDigests columns, long[] parsedFrom, String text) {
        long[] checkedFrom = new long[parsedFrom.length];
        // Fields are only appended, so each was mapped no later than the next.
        long next = UNKNOWN;
        for (int position = parsedFrom.length - 1; position >= 0; position--) {
            next = parsedFrom[position] < 0 ? next : parsedFrom[position];
            checkedFrom[position] = next;
        }
        long[] fitsFrom = text.isEmpty()
                ? Arrays.stream(checkedFrom)
                        .map(from -> from == 0 ? 0 : UNKNOWN)
                        .toArray()
                : text.lines()
                        .mapToLong(line -> line.equals("?") ? UNKNOWN : Long.parseLong(line))
                        .toArray();
        return new FittingFields(columns, checkedFrom, fitsFrom, !text.contains("+"));
    }

    /** For a commit that holds the rows through {@code maxSeqNo}. */
    String encode(long maxSeqNo) {
        return IntStream.range(0, fitsFrom.length())
                .mapToLong(fitsFrom::get)
                .mapToObj(from -> from <= maxSeqNo ? (isOfEarlierBuild ? "" : "+") + Math.max(0, from) : "?")
                .collect(Collectors.joining("\n"));
    }

    /**
     * What is known once writes are checked against the next mapping, from {@code seqNo} on.
     *
     * @param previous empty if the shard has had no write since it opened
     */
    FittingFields under(Mapping previous, Mapping next, ColumnDigests digests, long[] parsedFrom, long seqNo) {
        int count = next.fields().size();
        long[] checked = new long[count];
        long[] fits = new long[count];
        Map<String, Long> parsedFromByName = new HashMap<>();
        for (int position = 0; position < count; position++) {
            Mapping.Field field = next.fields().get(position);
            int known = columns.positionOf(field.column());
            checked[position] = known < 0 ? seqNo : Math.min(seqNo, checkedFrom[known]);
            parsedFromByName.put(field.name(), parsedFrom[position]);
            // A value at a dynamic path maps its field, but never as nested, and only with the sub-fields of that time.
            // That a path is declared to have always been dynamic says nothing of the fields mapped before.
            boolean cameWithItsValues = previous.wasAlwaysDynamicAt(field.path())
                    && next.wasAlwaysDynamicAt(field.path())
                    && field.type() != FieldType.NESTED
                    && (!field.has(FieldOption.SUB_FIELD)
                            || (parsedFrom[position] >= 0
                                    && parsedFromByName.getOrDefault(field.path(), -1L) == parsedFrom[position]));
            fits[position] =
                    seqNo == 0 ? 0 : known >= 0 ? fitsFrom(known, field.column()) : cameWithItsValues ? 0 : UNKNOWN;
        }
        return new FittingFields(digests, checked, fits, false);
    }

    private long fitsFrom(int position, Column column) {
        long from = fitsFrom.get(position);
        if (!isOfEarlierBuild || checkedFrom[position] == 0) {
            return from;
        }
        // That build took 0 on trust, and its readers overlooked guesses.
        return from == 0 || RereadDates.holdsDates(Mapping.Field.of(column)) ? UNKNOWN : from;
    }

    /** Whether the field may be younger than some of its values, and no older than this number. */
    boolean isLateSince(Column column, long seqNo) {
        int position = columns.positionOf(column);
        return position < 0 || (fitsFrom(position, column) > 0 && checkedFrom[position] >= seqNo);
    }

    boolean fitsAt(Column column, long seqNo) {
        int position = columns.positionOf(column);
        return position >= 0 && fitsFrom(position, column) <= seqNo;
    }

    /** Takes in that a reader at this number sees no misfit. */
    void noteFitting(Column column, long seqNo) {
        int position = columns.positionOf(column);
        if (position >= 0 && checkedFrom[position] - 1 <= seqNo) {
            fitsFrom.accumulateAndGet(position, seqNo, Math::min);
        }
    }
}
