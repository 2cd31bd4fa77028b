package io.cutline.shard.pinned;

import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.scan.Filter;
import io.cutline.shard.scan.Scan;
import io.cutline.shard.scan.Slice;
import java.util.ArrayList;
import java.util.Optional;
import java.util.UUID;

/** One open replica at one pin. A replica that is opened again is another. */
record PinnedShard(Shard replica, int number, UUID pin, long seqNo) {
    static PinnedShard of(ShardReader reader, UUID pin) {
        return new PinnedShard((Shard) ((PartsReader) reader).source(), reader.shard(), pin, reader.seqNo());
    }

    /** Empty once the pin has been released, or the replica closed. */
    Optional<ShardReader> open() {
        return replica.pins().openReader(pin, seqNo) instanceof Shard.Opened.Ready(ShardReader reader)
                ? Optional.of(reader)
                : Optional.empty();
    }

    boolean isPinned() {
        return replica.pins().isFixed(pin, seqNo);
    }

    /** Gives all the rows that a slice shows. */
    static void forEachRun(Slice slice, Scan.Matches out) {
        Filter all = Filter.of(Expr.TRUE, new ArrayList<>(), _ -> null);
        new Scan(all, _ -> null, MemoryAccount.small()).all(slice, out);
    }
}
