package io.cutline.ingest;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Write;
import java.util.Optional;

/**
 * Binds the requests of {@code cutline restore} to the index that it made, and keeps others' writes out until that is whole.
 *
 * @param hasEarlierZones whether the documents that it creates were written below wire level 8
 */
public record RestoreClaim(Optional<String> key, boolean hasEarlierZones) {
    public static final RestoreClaim NONE = new RestoreClaim(Optional.empty(), false);
    public static final String EARLIER_ZONES = "earlier_zones";

    public RestoreClaim {
        if (hasEarlierZones) {
            if (key.isEmpty()) {
                throw ErrorCode.BAD_REQUEST.error(EARLIER_ZONES, " is only for a restore");
            }
            WireLevel.require(9, EARLIER_ZONES);
        }
    }

    public static String keyOf(IndexInfo index) {
        return index.uuid().toString();
    }

    public boolean isMade() {
        return key.isPresent();
    }

    /** A request without a key goes by the name. */
    public void requireFits(IndexInfo index) {
        if (key.isPresent()
                && (!key.get().equals(keyOf(index))
                        || index.describeUnfinished().isEmpty())) {
            throw ErrorCode.INDEX_NOT_FOUND.error(
                    "the index [", index.name(), "] that this restore was filling has been replaced or opened");
        }
    }

    /** A restore's writes are copies, like an import's, in a round that never ends. */
    Write asCopy(Write write) {
        Write copy = write.readInRound(Integer.MAX_VALUE);
        return hasEarlierZones && copy instanceof Write.Create create ? create.withEarlierZones() : copy;
    }

    void requireMayWrite(IndexInfo index) {
        if (isMade()) {
            requireFits(index);
        } else {
            index.requireWhole();
        }
    }
}
