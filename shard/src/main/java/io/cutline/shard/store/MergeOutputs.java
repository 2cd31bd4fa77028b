package io.cutline.shard.store;

import io.cutline.core.cpu.Deferrable;
import java.io.IOException;
import org.apache.lucene.index.MergePolicy.OneMerge;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RateLimitedIndexOutput;
import org.apache.lucene.store.RateLimiter;
import org.apache.lucene.util.IORunnable;

/** Makes a merge give way to queries as it writes. Lucene's own merges pause at the same places, where they hold no lock. */
final class MergeOutputs extends FilterDirectory {
    /** Packed columns are small for the work that they take. */
    private static final long BYTES_BETWEEN_LOOKS = 1024;

    private final IORunnable giveWay;

    MergeOutputs(OneMerge merge, Directory files) {
        // A shard that closes aborts its merges, and waits for them.
        this(() -> Deferrable.giveWay(merge::isAborted), files);
    }

    MergeOutputs(IORunnable giveWay, Directory files) {
        super(files);
        this.giveWay = giveWay;
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        return new RateLimitedIndexOutput(new GivingWay(), in.createOutput(name, context));
    }

    private final class GivingWay extends RateLimiter {
        @Override
        public long pause(long bytes) throws IOException {
            giveWay.run();
            return 0;
        }

        @Override
        public long getMinPauseCheckBytes() {
            return BYTES_BETWEEN_LOOKS;
        }

        @Override
        public double getMBPerSec() {
            return Double.POSITIVE_INFINITY;
        }

        @Override
        public void setMBPerSec(double rate) {
            throw new UnsupportedOperationException();
        }
    }
}
