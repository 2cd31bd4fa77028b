package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BitUtil;

/** Writes bits, highest first. */
final class BitWriter {
    /** So many are good in what {@link #read} gives, or all 64 from the start of a byte. */
    static final int BITS_READ = 57;

    private final DataOutput out;
    private final byte[] buffer = new byte[512];
    private int buffered;
    private long pending;
    private int pendingBits;
    private long bits;

    BitWriter(DataOutput out) {
        this.out = out;
    }

    /** The bits from this one of a file on. It may read past the last, as a file's footer allows. */
    static long read(IndexInput file, long bit) throws IOException {
        file.seek(bit >>> 3);
        return Long.reverseBytes(file.readLong()) << (bit & 7);
    }

    /** @param value has no bit above its width */
    void add(long value, int width) throws IOException {
        if (width > Integer.SIZE) {
            addNarrow(value >>> Integer.SIZE, width - Integer.SIZE);
            addNarrow(value & 0xFFFFFFFFL, Integer.SIZE);
        } else {
            addNarrow(value, width);
        }
    }

    private void addNarrow(long value, int width) throws IOException {
        pending = (pending << width) | value;
        pendingBits += width;
        bits += width;
        if (pendingBits >= Integer.SIZE) {
            pendingBits -= Integer.SIZE;
            BitUtil.VH_BE_INT.set(buffer, buffered, (int) (pending >>> pendingBits));
            buffered += Integer.BYTES;
            if (buffered == buffer.length) {
                out.writeBytes(buffer, buffered);
                buffered = 0;
            }
        }
    }

    /** How many have been added. */
    long bits() {
        return bits;
    }

    /** Fills the last byte with zeros. */
    void flush() throws IOException {
        BitUtil.VH_BE_INT.set(buffer, buffered, (int) (pending << (Integer.SIZE - pendingBits)));
        out.writeBytes(buffer, buffered + Math.ceilDiv(pendingBits, Byte.SIZE));
        buffered = 0;
        pendingBits = 0;
    }
}
