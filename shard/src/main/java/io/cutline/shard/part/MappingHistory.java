package io.cutline.shard.part;

import io.cutline.core.data.Mapping;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * For each field, the sequence number from which a shard's rows were parsed for it. Earlier rows have the field only in their
 * sources. To know too little of this costs time and changes no answer, since every row's source gives the same value.
 */
public final class MappingHistory {
    private volatile Map<String, Long> firstSeqNos;

    /** @param encoded from {@link #encode} */
    public MappingHistory(String encoded) {
        firstSeqNos = encoded.lines()
                .map(line -> line.split(" ", -1))
                .collect(Collectors.toMap(
                        field -> URLDecoder.decode(field[0], StandardCharsets.UTF_8),
                        field -> Long.parseLong(field[1])));
    }

    /** Rows are parsed by this mapping from {@code seqNo} on. Only under the shard's write lock, before any of them is added. */
    public void change(Mapping mapping, long seqNo) {
        Map<String, Long> next = new HashMap<>();
        mapping.fields().forEach(field -> next.put(field.name(), firstSeqNos.getOrDefault(field.name(), seqNo)));
        firstSeqNos = next;
    }

    /** Empty if no row so far was parsed for the field. */
    OptionalLong firstSeqNo(String field) {
        Long first = firstSeqNos.get(field);
        return first == null ? OptionalLong.empty() : OptionalLong.of(first);
    }

    /** As text for a commit that holds the rows through {@code maxSeqNo}. */
    public String encode(long maxSeqNo) {
        return firstSeqNos.entrySet().stream()
                .filter(field -> field.getValue() <= maxSeqNo)
                .map(field -> URLEncoder.encode(field.getKey(), StandardCharsets.UTF_8) + " " + field.getValue())
                .collect(Collectors.joining("\n"));
    }
}
