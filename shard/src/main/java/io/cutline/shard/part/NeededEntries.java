package io.cutline.shard.part;

import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FilterCodecReader;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;

/** Shows a merge only those entries of a segment that it is to keep. */
public sealed class NeededEntries extends FilterCodecReader permits Conversion {
    private final FixedBitSet needed;
    private final int count;

    public NeededEntries(CodecReader segment, FixedBitSet needed) {
        super(segment);
        this.needed = needed;
        this.count = needed.cardinality();
    }

    final boolean isNeeded(int entry) {
        return needed.get(entry);
    }

    @Override
    public final Bits getLiveDocs() {
        return count == maxDoc() ? null : needed;
    }

    @Override
    public final int numDocs() {
        return count;
    }

    @Override
    public final CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public final CacheHelper getReaderCacheHelper() {
        return null;
    }
}
