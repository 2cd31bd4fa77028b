package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Carries the deletes that an index remembers, so that an older write is refused after a restore too. No cut holds them. So they
 * are listed on both sides of the backup's cut, and the restore leaves out those that came after it.
 */
final class Tombstones {
    private static final int AT_ONCE = 10_000;

    private final RemoteIndex index;
    private final long[] listedThrough;

    record Entry(String id, long version, int shard, long seqNo) {}

    Tombstones(RemoteIndex index, int shards) {
        this.index = index;
        listedThrough = new long[shards];
        Arrays.fill(listedThrough, -1);
    }

    /** Copies those that were made since the last call. */
    void copyTo(BackupWriter writer) throws IOException {
        for (int shard = 0; shard < listedThrough.length; shard++) {
            JsonNode page;
            do {
                page = index.tombstones(shard, listedThrough[shard] + 1);
                for (JsonNode each : page.required("tombstones")) {
                    listedThrough[shard] = each.required("_seq_no").asLong();
                    writer.add(
                            index.name(),
                            new Entry(
                                    each.required("_id").asText(),
                                    each.required("_version").asLong(),
                                    shard,
                                    listedThrough[shard]));
                }
            } while (page.required("more").asBoolean());
        }
    }

    /**
     * Call it once the documents are in.
     *
     * @param cut each shard's last sequence number in the backup
     */
    static void restore(String index, BufferedReader saved, JsonNode cut, CutReader reader, Importer importer)
            throws SQLException {
        var batches = saved.lines()
                .map(line -> Json.MAPPER.convertValue(Json.parse(line), Entry.class))
                .filter(entry -> entry.seqNo() <= cut.required(entry.shard()).asLong())
                .gather(Gatherers.windowFixed(AT_ONCE))
                .iterator();
        while (batches.hasNext()) {
            List<Entry> batch = batches.next();
            Set<String> writtenAgain =
                    reader.present(index, batch.stream().map(Entry::id).toList());
            importer.send(batch.stream()
                    .filter(entry -> !writtenAgain.contains(entry.id()))
                    .map(entry ->
                            new Row.Document(0, entry.id(), Row.Document.DELETED, OptionalLong.of(entry.version())))
                    .toList());
        }
    }
}
