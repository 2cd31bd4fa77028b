package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/**
 * Carries the deletes that an index remembers, so that an older write is refused after a restore too. No cut holds them. So they
 * are listed on both sides of the backup's cut, and the restore leaves out those that came after it.
 */
final class Tombstones {
    private final RemoteIndex index;
    private final JsonNode uuid;
    private Optional<JsonNode> tenure = Optional.empty();
    private final long[] listedThrough;
    private final long[] shippedZonesFrom;

    /** A leader of an earlier build does not say. If this guess is wrong, a restore finds that the dates differ. */
    private final long ifUnsaid;

    record Entry(String id, long version, int shard, long seqNo) {}

    Tombstones(RemoteIndex index, JsonNode uuid, int shards) {
        this.index = index;
        this.uuid = uuid;
        listedThrough = new long[shards];
        Arrays.fill(listedThrough, -1);
        shippedZonesFrom = new long[shards];
        ifUnsaid = index.wireLevel() < Manifest.SHIPPED_ZONES_SINCE ? Long.MAX_VALUE : 0;
    }

    /** Whether that write was made below wire level 8. A listing from after it tells. */
    boolean isEarlier(CutReader.Place write) {
        return write.seqNo() < shippedZonesFrom[write.shard()];
    }

    /** A name can go to another index and come back between two looks at its uuid. An earlier build's page does not say whose it is. */
    private void requireSameIndex(JsonNode page) {
        if (page.has("uuid")) {
            JsonNode now = page.required("tenure");
            if (!page.get("uuid").equals(uuid) || !tenure.orElse(now).equals(now)) {
                throw new BackupAttempt.NamesChanged();
            }
            tenure = Optional.of(now);
        }
    }

    /** Copies those that were made since the last call. */
    void copyTo(BackupWriter writer) throws IOException {
        for (int shard = 0; shard < listedThrough.length; shard++) {
            JsonNode page;
            do {
                page = index.tombstones(shard, listedThrough[shard] + 1);
                requireSameIndex(page);
                shippedZonesFrom[shard] = page.path("shipped_zones_from").asLong(ifUnsaid);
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
