package io.cutline.shard.numbering;

import java.util.UUID;

/**
 * One epoch of one shard's numbers for one key column. Wherever the names are equal, the sorted numbers spell the same keys.
 *
 * @param key the column's name
 * @param epoch rises with each renumbering of the shard, from 1. A pin has only {@link #AT_PIN}
 * @param sorted how many numbers it began with
 * @param digest of what those spell
 */
public record NumberingName(UUID index, int shard, String key, long epoch, int sorted, long digest) {
    public static final long AT_PIN = 0;

    public boolean isAtPin() {
        return epoch == AT_PIN;
    }
}
