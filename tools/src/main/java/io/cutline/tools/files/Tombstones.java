package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Arrays;

/**
 * Carries the deletes that an index remembers, so that an older write is refused after a restore too. No cut holds them. So they
 * are listed on both sides of the backup's cut, and the restore leaves out those that came after it.
 */
final class Tombstones {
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
}
