package io.cutline.shard.store;

import io.cutline.shard.feed.KeptDeletes;
import io.cutline.shard.feed.Seal;
import io.cutline.shard.numbering.Epochs;
import io.cutline.shard.part.MappingHistory;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a Lucene commit carries beside its segments.
 *
 * @param floorSeqNo no merge in the commit left out a row that a reader at this number sees
 * @param sideTable as {@link SideTable} encodes it, against {@code sideTableFloor}
 * @param warmSet the columns that scans were asking for
 * @param numberings the writes since each of the epochs began, as numbers
 * @param pins an {@link Archives.Listing}, which has those of {@code progress}
 */
record CommitData(
        Progress progress,
        long floorSeqNo,
        long sideTableFloor,
        String sideTable,
        String warmSet,
        MappingHistory.Encoded mappingHistory,
        String numberings,
        String pins) {
    static final String PINS = "pins";

    /** Empty text stands for rules that are just the shipped ones. */
    private static final String UNPINNED = "none";

    static final CommitData EMPTY =
            new CommitData(Progress.START, -1, -1, "", "", MappingHistory.Encoded.EMPTY, "", "");

    static CommitData from(Map<String, String> data) {
        long clock = Long.parseLong(data.get("clock"));
        String expired = data.get("expired_through");
        Progress progress = new Progress(
                        Long.parseLong(data.get("log_index")),
                        Long.parseLong(data.get("max_seq_no")),
                        Long.parseLong(data.get("documents")),
                        new LogClock(clock, Long.parseLong(data.get("clock_offset"))),
                        expired == null ? clock - Progress.TOMBSTONE_MILLIS : Long.parseLong(expired),
                        Epochs.decode(data.getOrDefault("epochs", "")))
                .with(data.containsKey("seal") ? Seal.decode(data.get("seal")) : Seal.NONE)
                .withWritesDigest(Long.parseLong(data.getOrDefault("writes_digest", "0")));
        String kept = data.get("kept_deletes");
        return new CommitData(
                kept == null ? progress : progress.with(KeptDeletes.decode(kept)),
                Long.parseLong(data.get("floor")),
                Long.parseLong(data.get("side_table_floor")),
                data.get("side_table"),
                data.getOrDefault("wishes", ""),
                new MappingHistory.Encoded(
                        data.getOrDefault("parsed_columns", ""),
                        data.getOrDefault("parsed_from", ""),
                        Long.parseLong(data.getOrDefault("shipped_zones_from", Long.toString(MappingHistory.NOT_YET))),
                        data.getOrDefault("fitting_from", ""),
                        Optional.of(data.getOrDefault("pinned_zones", UNPINNED))
                                .filter(rules -> !rules.equals(UNPINNED))
                                // Shards with equal rules share them.
                                .map(String::intern),
                        Long.parseLong(data.getOrDefault("dates_agree_from", Long.toString(MappingHistory.NOT_YET)))),
                data.getOrDefault("numberings", ""),
                pinsIn(data));
    }

    static String pinsIn(Map<String, String> data) {
        return data.getOrDefault(PINS, "");
    }

    /** The history as older builds wrote it, for {@link MappingHistory#decodeNamed}. Empty in any commit of this one. */
    static String namedHistoryIn(Map<String, String> data) {
        return data.getOrDefault("mapping_history", "");
    }

    CommitData withMappingHistory(MappingHistory.Encoded history) {
        return new CommitData(progress, floorSeqNo, sideTableFloor, sideTable, warmSet, history, numberings, pins);
    }

    Set<Map.Entry<String, String>> entries() {
        return Set.of(
                Map.entry("log_index", Long.toString(progress.logIndex())),
                Map.entry("max_seq_no", Long.toString(progress.maxSeqNo())),
                Map.entry("documents", Long.toString(progress.documents())),
                Map.entry("clock", Long.toString(progress.clock().millis())),
                Map.entry("clock_offset", Long.toString(progress.clock().offsetMillis())),
                Map.entry("expired_through", Long.toString(progress.expiredThroughMillis())),
                Map.entry("kept_deletes", progress.keptDeletes().encode()),
                Map.entry("seal", progress.seal().encode()),
                Map.entry("writes_digest", Long.toString(progress.writesDigest())),
                Map.entry("epochs", progress.epochs().encode()),
                Map.entry("numberings", numberings),
                Map.entry(PINS, pins),
                Map.entry("floor", Long.toString(floorSeqNo)),
                Map.entry("side_table_floor", Long.toString(sideTableFloor)),
                Map.entry("side_table", sideTable),
                Map.entry("wishes", warmSet),
                Map.entry("shipped_zones_from", Long.toString(mappingHistory.shippedZonesFrom())),
                Map.entry("fitting_from", mappingHistory.fitting()),
                Map.entry("pinned_zones", mappingHistory.pinnedZones().orElse(UNPINNED)),
                Map.entry("dates_agree_from", Long.toString(mappingHistory.datesAgreeFrom())),
                Map.entry("parsed_columns", mappingHistory.columns()),
                Map.entry("parsed_from", mappingHistory.fromSeqNos()));
    }
}
