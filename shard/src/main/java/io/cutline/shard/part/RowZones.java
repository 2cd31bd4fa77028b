package io.cutline.shard.part;

import io.cutline.core.data.Mapping;
import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import io.cutline.shard.document.DateGuesses;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The rules by which a row's dates are read.
 *
 * @param pinned stand for the JDK's
 * @param guesses as {@link DateGuesses} takes them
 */
public record RowZones(ZoneEdition edition, Optional<PinnedZones> pinned, Predicate<Mapping.Field> guesses) {
    public boolean goByThisJdk() {
        return edition == ZoneEdition.JDK && pinned.isEmpty();
    }

    public <T> T call(Supplier<T> parsing) {
        Supplier<T> byEdition = () -> edition.call(() -> DateGuesses.call(guesses, parsing));
        return pinned.isEmpty() ? byEdition.get() : pinned.get().call(byEdition);
    }
}
