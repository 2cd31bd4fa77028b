package io.cutline.shard.join;

import io.cutline.core.data.Column;
import io.cutline.core.expr.Exprs;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Numberings;
import java.util.Optional;
import java.util.UUID;

/** A node's numberings and join indices for readers at pins. Thread-safe. The defaults are those of a store whose shards have no pins. */
public interface PinnedJoins {
    PinnedJoins NONE = new PinnedJoins() {};

    /** Whether the scan reads only columns that such a join index can hold: those with codes, of the documents themselves. */
    static boolean canJoin(ScanSpec spec) {
        return spec.share().isEmpty()
                && spec.columns().stream().noneMatch(Column::isNested)
                && Exprs.columns(spec.filter()).stream().allMatch(column -> hasCodes(spec, column))
                && spec.output().stream().allMatch(column -> hasCodes(spec, column));
    }

    private static boolean hasCodes(ScanSpec spec, int position) {
        Column column = spec.columns().get(position);
        return Numberings.canNumber(column) && !column.isId();
    }

    /** They give sets of numbers, and no classes. */
    default Numberings numberings(UUID pin) {
        throw new UnsupportedOperationException("this store's shards have no pins");
    }

    /** For one scan, whose wait its {@link JoinIndices#readiness} speaks of. It takes one join at a time. */
    default JoinIndices joinIndices(UUID pin) {
        return JoinIndices.NONE;
    }

    /** As {@link Numberings#spell}, for a name that {@linkplain NumberingName#isAtPin is a pin's}. */
    default Optional<KeysByNumber> spell(Shard shard, NumberingName name, int from, int to) {
        return Optional.empty();
    }

    /** Until this is called, every join declines. */
    default void learnFrom(NumberSource source) {}
}
