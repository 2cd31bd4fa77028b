package io.cutline.shard.numbering;

import io.cutline.core.data.Vector;
import io.cutline.core.wire.Since;

/**
 * The members that some {@link PassingClasses} have gained and lost between two points of an origin's shards.
 *
 * @param keys one for each such member, and none NULL. A key is repeated for each of its rows that changed
 * @param tags for each key, the tag of the member that was gained, or the complement of that of one that was lost
 */
@Since(9)
public record ChangedKeys(Vector keys, int[] tags) {
    long sizeInBytes() {
        return keys.sizeInBytes() + tags.length;
    }
}
