package io.cutline.shard.store;

import io.cutline.shard.part.MappingHistory;
import java.util.Map;
import java.util.Set;

/**
 * What a Lucene commit carries beside its segments.
 *
 * @param floorSeqNo no merge in the commit left out a row that a reader at this number sees
 * @param sideTable as {@link SideTable} encodes it, against {@code sideTableFloor}
 * @param warmSet the columns that scans were asking for
 * @param mappingHistory as {@link MappingHistory} encodes it
 */
record CommitData(
        Progress progress,
        long floorSeqNo,
        long sideTableFloor,
        String sideTable,
        String warmSet,
        String mappingHistory) {
    static final CommitData EMPTY = new CommitData(Progress.START, -1, -1, "", "", "");

    static CommitData from(Map<String, String> data) {
        Progress progress = new Progress(
                Long.parseLong(data.get("log_index")),
                Long.parseLong(data.get("max_seq_no")),
                Long.parseLong(data.get("documents")),
                new LogClock(Long.parseLong(data.get("clock")), Long.parseLong(data.get("clock_offset"))));
        return new CommitData(
                progress,
                Long.parseLong(data.get("floor")),
                Long.parseLong(data.get("side_table_floor")),
                data.get("side_table"),
                data.getOrDefault("wishes", ""),
                data.getOrDefault("mapping_history", ""));
    }

    CommitData withMappingHistory(String history) {
        return new CommitData(progress, floorSeqNo, sideTableFloor, sideTable, warmSet, history);
    }

    Set<Map.Entry<String, String>> entries() {
        return Map.of(
                        "log_index",
                        Long.toString(progress.logIndex()),
                        "max_seq_no",
                        Long.toString(progress.maxSeqNo()),
                        "documents",
                        Long.toString(progress.documents()),
                        "clock",
                        Long.toString(progress.clock().millis()),
                        "clock_offset",
                        Long.toString(progress.clock().offsetMillis()),
                        "floor",
                        Long.toString(floorSeqNo),
                        "side_table_floor",
                        Long.toString(sideTableFloor),
                        "side_table",
                        sideTable,
                        "wishes",
                        warmSet,
                        "mapping_history",
                        mappingHistory)
                .entrySet();
    }
}
