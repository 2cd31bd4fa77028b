package io.cutline.shard.part;

import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The rules by which a row's dates are read.
 *
 * @param pinned stand for the JDK's
 */
public record RowZones(ZoneEdition edition, Optional<PinnedZones> pinned) {
    public boolean goByThisJdk() {
        return edition == ZoneEdition.JDK && pinned.isEmpty();
    }

    public <T> T call(Supplier<T> parsing) {
        return pinned.isEmpty() ? edition.call(parsing) : pinned.get().call(() -> edition.call(parsing));
    }
}
