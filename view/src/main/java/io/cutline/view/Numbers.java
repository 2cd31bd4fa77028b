package io.cutline.view;

import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.net.state.IndexInfo;
import java.util.Arrays;

/** One index's part of a cut. */
record Numbers(long[] seqNos, long writes) {
    static Numbers of(Cut cut, IndexInfo index) {
        long[] seqNos = cut.seqNos(index);
        return new Numbers(seqNos, Arrays.stream(seqNos).sum() + seqNos.length);
    }

    /** The writes that a query's cut holds in all its indices. Of two cuts one contains the other, so this orders them. */
    static long writes(Engine.Query query) {
        return query.indices().values().stream()
                .mapToLong(index -> of(query.cut(), index).writes)
                .sum();
    }

    boolean contains(Numbers other) {
        for (int shard = 0; shard < seqNos.length; shard++) {
            if (seqNos[shard] < other.seqNos[shard]) {
                return false;
            }
        }
        return true;
    }

    boolean isSame(Numbers other) {
        return Arrays.equals(seqNos, other.seqNos);
    }
}
