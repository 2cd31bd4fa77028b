package io.cutline.exec.coordinator;

import io.cutline.cut.Cut;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.physical.ShardCursor;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Makes the cursors at the start of all an index's shards once for each cut. Thread-safe. */
final class StartCursors {
    private static final int KEPT = 32;

    @SuppressWarnings("ArrayRecordComponent")
    private record Made(long[] seqNos, List<ShardCursor> cursors) {}

    private final AtomicReferenceArray<Made> kept = new AtomicReferenceArray<>(KEPT);

    List<ShardCursor> of(IndexInfo index, Cut cut) {
        long[] seqNos = cut.seqNos(index);
        int slot = Math.floorMod(index.uuid().hashCode(), KEPT);
        Made known = kept.get(slot);
        if (known == null || !Arrays.equals(known.seqNos, seqNos)) {
            ShardCursor[] cursors = new ShardCursor[seqNos.length];
            for (int shard = 0; shard < cursors.length; shard++) {
                cursors[shard] = ShardCursor.start(shard, seqNos[shard]);
            }
            known = new Made(seqNos, List.of(cursors));
            kept.set(slot, known);
        }
        return known.cursors;
    }
}
