package io.cutline.snapshot.archive;

import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * How a snapshot ended. Only its maker says so, and only once.
 *
 * @param manifests by index
 */
public record Ended(
        long endMillis,
        Optional<String> failure,
        Tally tally,
        Map<UUID, Piece> manifests,
        Optional<Piece> definitions) {
    public static Ended failed(long endMillis, String reason, Tally tally) {
        return new Ended(endMillis, Optional.of(reason), tally, Map.of(), Optional.empty());
    }
}
