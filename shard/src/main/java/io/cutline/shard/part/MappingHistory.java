package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Codec;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * For each field, the sequence number from which a shard's rows were parsed for it, and as what. Earlier rows have the field
 * only in their sources, as all have under another type. To know too little of this costs time and changes no answer, since
 * every row's source gives the same value.
 */
public final class MappingHistory {
    private static final Codec<Column> COLUMN = Codec.of(Column.class);

    /** @param as empty in the commit of an older build, which did not say */
    private record Parsed(long fromSeqNo, Optional<Column> as) {
        boolean serves(Column column) {
            return as.isEmpty() || holds(as.get(), column);
        }
    }

    private volatile Map<String, Parsed> fields;
    private Mapping mapping = Mapping.EMPTY;

    /**
     * @param encoded from {@link #encode}
     * @param retyped whether an older build may have parsed one field as two types, so that its word counts for nothing
     */
    public MappingHistory(String encoded, boolean retyped) {
        fields = encoded.lines()
                .map(line -> line.split(" ", -1))
                .filter(words -> words.length > 2 || !retyped)
                .collect(Collectors.toMap(
                        words -> URLDecoder.decode(words[0], StandardCharsets.UTF_8),
                        words -> new Parsed(
                                Long.parseLong(words[1]),
                                Arrays.stream(words)
                                        .skip(2)
                                        .findFirst()
                                        .map(word -> COLUMN.decode(
                                                Base64.getDecoder().decode(word))))));
    }

    /** Rows are parsed by this mapping from {@code seqNo} on. Only under the shard's write lock, before any of them is added. */
    public void change(Mapping next, long seqNo) {
        // An older build's log may replace the mapping, and rows in memory hold their values by position.
        Map<String, Parsed> kept = mapping.including(next).equals(next) ? fields : Map.of();
        Map<String, Parsed> changed = new HashMap<>();
        for (Mapping.Field field : next.fields()) {
            Parsed known = kept.get(field.name());
            long from = known != null && known.serves(field.column()) ? known.fromSeqNo() : seqNo;
            changed.put(field.name(), new Parsed(from, Optional.of(field.column())));
        }
        fields = changed;
        mapping = next;
    }

    /** Whether values that were parsed for one column are those of another. Text keeps every string that a keyword does. */
    static boolean holds(Column parsed, Column wanted) {
        return parsed.type() == wanted.type() && (parsed.fullText() || !wanted.fullText());
    }

    /** Empty if no row so far was parsed for the field, as this type. */
    OptionalLong firstSeqNo(Column column) {
        Parsed known = fields.get(column.name());
        return known != null && known.serves(column) ? OptionalLong.of(known.fromSeqNo()) : OptionalLong.empty();
    }

    /** As text for a commit that holds the rows through {@code maxSeqNo}. */
    public String encode(long maxSeqNo) {
        return fields.entrySet().stream()
                .filter(field -> field.getValue().fromSeqNo() <= maxSeqNo)
                .map(field -> URLEncoder.encode(field.getKey(), StandardCharsets.UTF_8) + " "
                        + field.getValue().fromSeqNo()
                        + field.getValue()
                                .as()
                                .map(column -> " " + Base64.getEncoder().encodeToString(COLUMN.encode(column)))
                                .orElse(""))
                .collect(Collectors.joining("\n"));
    }
}
