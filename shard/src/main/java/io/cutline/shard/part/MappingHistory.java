package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import io.cutline.core.wire.Codec;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexReader;

/**
 * For each field, the sequence number from which a shard's rows were parsed for it, and as what. Earlier rows have the field
 * only in their sources, as all have under another type. To know too little of this costs time and changes no answer, since
 * every row's source gives the same value.
 *
 * <p>It also says by which {@link ZoneEdition} each row's source is read. That follows from the log, and must never be forgotten.
 */
public final class MappingHistory {
    private static final Codec<Column> COLUMN = Codec.of(Column.class);
    private static final int WORDS_PER_NAMED_FIELD = 3;
    private static final Pattern SPACE = Pattern.compile(" ");

    /** In place of a sequence number, for a field that no row was parsed for. */
    private static final long NEVER = -1;

    /** In place of the first number with shipped zone rules. */
    public static final long NOT_YET = Long.MAX_VALUE;

    /**
     * As text for a commit.
     *
     * @param columns one string for all the shards of an index
     * @param fitting the {@link FittingFields}
     * @param pinnedZones as {@link PinnedZones} encodes them
     * @param datesAgreeFrom as {@link MappingHistory#datesAgreeFrom}
     */
    public record Encoded(
            String columns,
            String fromSeqNos,
            long shippedZonesFrom,
            String fitting,
            Optional<String> pinnedZones,
            long datesAgreeFrom) {
        public static final Encoded EMPTY = new Encoded("", "", NOT_YET, "", Optional.empty(), 0);

        public Encoded(String columns, String fromSeqNos) {
            this(columns, fromSeqNos, NOT_YET, "", Optional.empty(), NOT_YET);
        }
    }

    /** @param fromSeqNos by position among the columns. Never changed */
    @SuppressWarnings("ArrayRecordComponent")
    private record Parsed(ColumnDigests columns, long[] fromSeqNos, FittingFields fitting) {
        OptionalLong firstSeqNo(Column column) {
            int position = columns.positionOf(column);
            if (position < 0
                    && column.type() == Type.TEXT
                    && !column.fullText()
                    && column.field().isEmpty()) {
                position = columns.positionOf(new Column(column.name(), Type.TEXT, true));
            }
            return position < 0 || fromSeqNos[position] == NEVER
                    ? OptionalLong.empty()
                    : OptionalLong.of(fromSeqNos[position]);
        }
    }

    /** By Lucene's name, the one kind of value that it will ever take for a field of a segment, or of a mapping that was replaced. */
    private final Map<String, DocValuesType> kinds = new HashMap<>();

    private volatile Parsed parsed;
    private volatile long shippedZonesFrom = NOT_YET;
    private volatile Optional<PinnedZones> pinnedZones = Optional.empty();
    private volatile long datesAgreeFrom = NOT_YET;

    /** The same for single columns, as {@link io.cutline.shard.store.EarlierDates} reads them again. */
    private final Map<Column, Long> agreeingFrom = new ConcurrentHashMap<>();

    private volatile Mapping mapping = Mapping.EMPTY;
    private volatile boolean hasMapping;

    private MappingHistory(ColumnDigests columns, long[] fromSeqNos) {
        parsed = new Parsed(columns, fromSeqNos, FittingFields.unknown(columns, fromSeqNos.length));
    }

    /** @param fromSeqNos by position in the mapping */
    public MappingHistory(Mapping parsedAs, long[] fromSeqNos) {
        this(digestsOf(parsedAs), fromSeqNos);
    }

    public static MappingHistory decode(Encoded encoded) {
        ColumnDigests columns = ColumnDigests.decode(encoded.columns());
        long[] fromSeqNos =
                encoded.fromSeqNos().lines().mapToLong(Long::parseLong).toArray();
        MappingHistory history = new MappingHistory(columns, fromSeqNos);
        history.parsed = new Parsed(columns, fromSeqNos, FittingFields.decode(columns, fromSeqNos, encoded.fitting()));
        history.shippedZonesFrom = encoded.shippedZonesFrom();
        history.pinnedZones = encoded.pinnedZones().map(PinnedZones::decode);
        history.datesAgreeFrom = encoded.datesAgreeFrom();
        return history;
    }

    /**
     * Reads what older builds wrote: a line for each field, with its name. Empty if that lacks the types, since such a build could
     * parse one field as two types once the metadata had forgotten the first.
     */
    public static Optional<MappingHistory> decodeNamed(String text) {
        List<String[]> lines = text.lines().map(SPACE::split).toList();
        if (lines.stream().anyMatch(words -> words.length < WORDS_PER_NAMED_FIELD)) {
            return Optional.empty();
        }
        return Optional.of(new MappingHistory(
                ColumnDigests.of(lines.stream()
                        .map(words -> COLUMN.decode(Base64.getDecoder().decode(words[2])))
                        .toList()),
                lines.stream().mapToLong(words -> Long.parseLong(words[1])).toArray()));
    }

    private static ColumnDigests digestsOf(Mapping mapping) {
        return ColumnDigests.of(
                mapping.fields().stream().map(Mapping.Field::column).toList());
    }

    /** That of the last {@link #change}, or empty if there has been none. */
    public Mapping mapping() {
        return mapping;
    }

    /** Whether there has been a {@link #change} since the shard opened. */
    public boolean hasMapping() {
        return hasMapping;
    }

    /** Before the first {@link #change}. */
    public void noteKinds(IndexReader segments) {
        FieldInfos.getMergedFieldInfos(segments).forEach(field -> kinds.put(field.name, field.getDocValuesType()));
    }

    /** Rows are parsed by this mapping from {@code seqNo} on. Only under the shard's write lock, before any of them is added. */
    public void change(Mapping next, long seqNo) {
        // An older build's log may replace the mapping, and rows in memory hold their values by position.
        boolean replaced = !next.startsWith(mapping);
        if (replaced) {
            for (Mapping.Field field : mapping.fields()) {
                kinds.putIfAbsent(SegmentLayout.nameOf(field.name()), SegmentLayout.kindOf(field.type()));
            }
        }
        long[] fromSeqNos = new long[next.fields().size()];
        for (int position = 0; position < fromSeqNos.length; position++) {
            Mapping.Field field = next.fields().get(position);
            long from = replaced ? seqNo : firstSeqNo(field.column()).orElse(seqNo);
            fromSeqNos[position] = canStore(field) ? from : NEVER;
        }
        ColumnDigests digests = digestsOf(next);
        parsed = new Parsed(digests, fromSeqNos, fitting().under(mapping, next, digests, fromSeqNos, seqNo));
        mapping = next;
        hasMapping = true;
    }

    /** Rows go by the shipped rules from {@code seqNo} on, unless earlier ones do. Only as for {@link #change}. */
    public void shipZonesFrom(long seqNo) {
        if (shippedZonesFrom == NOT_YET) {
            shippedZonesFrom = seqNo;
        }
    }

    public long shippedZonesFrom() {
        return shippedZonesFrom;
    }

    /** From now on these stand for the JDK's rules, unless others do already. Only as for {@link #change}. */
    public void pinZones(PinnedZones rules) {
        if (pinnedZones.isEmpty()) {
            pinnedZones = Optional.of(rules);
        }
    }

    public Optional<PinnedZones> pinnedZones() {
        return pinnedZones;
    }

    /**
     * A number from which no reader sees a date that some JDK's rules or names gave to this replica alone. It is 0 in a shard whose rows this
     * build has read by rules that all replicas have, and {@link #NOT_YET} in any other until its dates have been compared.
     */
    public long datesAgreeFrom() {
        return datesAgreeFrom;
    }

    public void noteDatesAgreeFrom(long seqNo) {
        assert pinnedZones.isPresent();
        datesAgreeFrom = seqNo;
    }

    /** Before rows are added that go by this JDK's rules. */
    public void doubtDates() {
        datesAgreeFrom = NOT_YET;
        agreeingFrom.clear();
    }

    public boolean agreesAt(Column reread, long seqNo) {
        return agreeingFrom.getOrDefault(reread, NOT_YET) <= seqNo;
    }

    /** Rows that come after the last of an earlier edition agree by themselves, so a reader that has those speaks for all later ones. */
    public void noteAgreeing(Column reread, long seqNo, long maxSeqNo) {
        if (Math.min(shippedZonesFrom - 1, maxSeqNo) <= seqNo) {
            agreeingFrom.merge(reread, seqNo, Math::min);
        }
    }

    public RowZones zonesAt(long seqNo) {
        return new RowZones(seqNo < shippedZonesFrom ? ZoneEdition.JDK : ZoneEdition.SHIPPED, pinnedZones);
    }

    /**
     * A field that is younger than some rows cannot tell an ambiguous date that it accepted from one that an update has carried on, so
     * neither fits. One that was mapped before the shipped rules has always guessed.
     */
    public boolean allowsGuesses(Mapping.Field field) {
        return !fitting().isLateSince(field.column(), shippedZonesFrom);
    }

    /** An array, or a field that an older build has turned from a number into a string, or the like, stays in the sources. */
    private boolean canStore(Mapping.Field field) {
        DocValuesType kind = SegmentLayout.kindOf(field.type());
        return !field.has(FieldOption.ARRAY) && kinds.getOrDefault(SegmentLayout.nameOf(field.name()), kind) == kind;
    }

    FittingFields fitting() {
        return parsed.fitting();
    }

    /** Empty if no row so far was parsed for the column, or for text that keeps every string which it does. */
    public OptionalLong firstSeqNo(Column column) {
        return parsed.firstSeqNo(column);
    }

    /** For a commit that holds the rows through {@code maxSeqNo}. */
    public Encoded encode(long maxSeqNo) {
        Parsed now = parsed;
        return new Encoded(
                now.columns().encoded(),
                Arrays.stream(now.fromSeqNos())
                        .mapToObj(from -> Long.toString(from <= maxSeqNo ? from : NEVER))
                        .collect(Collectors.joining("\n")),
                shippedZonesFrom <= maxSeqNo + 1 ? shippedZonesFrom : NOT_YET,
                now.fitting().encode(maxSeqNo),
                pinnedZones.map(PinnedZones::encoded),
                datesAgreeFrom <= Math.max(0, maxSeqNo) ? datesAgreeFrom : NOT_YET);
    }
}
