package io.cutline.shard.part;

import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The rules by which a row's dates are read.
 *
 * @param pinned stand for the JDK's. A row of the shipped edition goes by those too where its date is ambiguous
 */
public record RowZones(ZoneEdition edition, Optional<PinnedZones> pinned) {
    public <T> T call(Supplier<T> parsing) {
        return pinned.isEmpty() ? edition.call(parsing) : pinned.get().call(() -> edition.call(parsing));
    }
}
