package io.cutline.sql;

import io.cutline.cut.Cut;
import io.cutline.metadata.IndexInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The cut that a statement read, as clients are told of it.
 *
 * @param ageMillis the cut holds every write acknowledged more than this long before the statement began. Empty if unknown
 * @param indices every index that the statement names
 */
public record CutReport(Cut cut, OptionalLong ageMillis, List<IndexInfo> indices) {
    /** The report for two statements that read the same cut. */
    public CutReport with(CutReport other) {
        Map<String, IndexInfo> both = new LinkedHashMap<>();
        Stream.concat(indices.stream(), other.indices.stream()).forEach(index -> both.put(index.name(), index));
        OptionalLong age =
                LongStream.concat(ageMillis.stream(), other.ageMillis.stream()).min();
        return new CutReport(cut, age, List.copyOf(both.values()));
    }

    /** The CUT of the public interface. The names of cuts and indices hold nothing that JSON would escape. */
    public String toJson(boolean withSeqNos) {
        StringBuilder json = new StringBuilder(withSeqNos ? 4096 : 64);
        json.append("{\"id\":\"")
                .append(cut.id())
                .append("\",\"age_ms\":")
                .append(ageMillis.isPresent() ? Long.toString(ageMillis.getAsLong()) : "null");
        cut.name()
                .ifPresent(
                        name -> json.append(",\"name\":\"").append(name.text()).append('"'));
        if (withSeqNos) {
            json.append(",\"seq_no\":{");
            for (int i = 0; i < indices.size(); i++) {
                json.append(i == 0 ? "\"" : ",\"").append(indices.get(i).name()).append("\":[");
                long[] seqNos = cut.seqNos(indices.get(i));
                for (int shard = 0; shard < seqNos.length; shard++) {
                    json.append(shard == 0 ? "" : ",").append(seqNos[shard]);
                }
                json.append(']');
            }
            json.append('}');
        }
        return json.append('}').toString();
    }
}
