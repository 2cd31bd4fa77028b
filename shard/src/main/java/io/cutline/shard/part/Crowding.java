package io.cutline.shard.part;

import io.cutline.core.expr.value.SeededHash;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;

/**
 * Notices when about a thousand of the values that Lucene buffers for one field share a hash, or some thousands lie side by side
 * in its table, so that the segment can end there.
 * Lucene's tables take time quadratic in that number, and some values collide in them under every seed. It also notices when there
 * are too many different values in all, since one document can have millions. For one thread.
 */
public final class Crowding {
    /** Which values are looked at is a secret of the process, so none can be chosen to slip past. */
    private static final int VALUES_PER_SAMPLE = 64;

    /** What Lucene keeps for a value in its tables, beside the value itself. */
    private static final int BYTES_PER_VALUE = 48;

    private final Set<Long> sampled = new HashSet<>();
    private final Map<Integer, SampledTable> tablesByField = new HashMap<>();
    private final long mostSamples;
    private boolean crowded;

    /** @param mostBytes that Lucene's tables may take */
    public Crowding(long mostBytes) {
        mostSamples = mostBytes / BYTES_PER_VALUE / VALUES_PER_SAMPLE;
    }

    void add(int field, BytesRef value) {
        long secret = SeededHash.then(field, SeededHash.of(value.bytes, value.offset, value.offset + value.length));
        if (secret % VALUES_PER_SAMPLE == 0 && sampled.add(secret)) {
            SampledTable table = tablesByField.computeIfAbsent(field, _ -> new SampledTable(VALUES_PER_SAMPLE));
            crowded |= !table.addQuickly(value.hashCode()) || sampled.size() > mostSamples;
        }
    }

    boolean isCrowded() {
        return crowded;
    }

    /** Between two documents. Each thus has at least half of the room for its words. */
    public boolean endsSegment() {
        return crowded || sampled.size() > mostSamples / 2;
    }

    /** For the next segment. */
    public void clear() {
        sampled.clear();
        tablesByField.clear();
        crowded = false;
    }
}
