package io.cutline.shard.numbering;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Keys in a file, as a {@link KeysByNumber} has them, and then where every sixteenth begins. Null stands for NULL.
 *
 * @param keysAt where the first key is in the file
 */
record KeyList(long keysAt, long startsAt, int size) {
    private static final int KEYS_PER_START = 16;

    static void writeKey(BytesRef key, DataOutput out) throws IOException {
        out.writeVInt(key == null ? 0 : key.length + 1);
        if (key != null) {
            out.writeBytes(key.bytes, key.offset, key.length);
        }
    }

    /** Fills {@code into} and gives it, unless the key is NULL. */
    static BytesRef readKey(DataInput in, BytesRef into) throws IOException {
        int length = in.readVInt() - 1;
        if (length == KeysByNumber.NULL) {
            return null;
        }
        into.bytes = ArrayUtil.growNoCopy(into.bytes, length);
        into.length = length;
        in.readBytes(into.bytes, 0, length);
        return into;
    }

    static long digestAfter(long digest, BytesRef key) {
        return key == null
                ? KeysByNumber.digestAfter(digest, BytesRef.EMPTY_BYTES, 0, KeysByNumber.NULL)
                : KeysByNumber.digestAfter(digest, key.bytes, key.offset, key.length);
    }

    static final class Writer {
        private final IndexOutput out;
        private final long keysAt;
        private long[] starts = {};
        private int size;

        Writer(IndexOutput out) {
            this.out = out;
            keysAt = out.getFilePointer();
        }

        void add(BytesRef key) throws IOException {
            if (size % KEYS_PER_START == 0) {
                starts = ArrayUtil.grow(starts, size / KEYS_PER_START + 1);
                starts[size / KEYS_PER_START] = out.getFilePointer() - keysAt;
            }
            writeKey(key, out);
            size++;
        }

        KeyList finish() throws IOException {
            long startsAt = out.getFilePointer();
            for (int i = 0; i < Math.ceilDiv(size, KEYS_PER_START); i++) {
                out.writeLong(starts[i]);
            }
            return new KeyList(keysAt, startsAt, size);
        }
    }

    Keys reader(IndexInput file) throws IOException {
        IndexInput keys = file.slice("keys", keysAt, startsAt - keysAt);
        RandomAccessInput starts =
                file.randomAccessSlice(startsAt, (long) Long.BYTES * Math.ceilDiv(size, KEYS_PER_START));
        BytesRef key = new BytesRef();
        int[] next = {0};
        return place -> {
            if (place < next[0] || place / KEYS_PER_START > next[0] / KEYS_PER_START) {
                keys.seek(starts.readLong((long) Long.BYTES * (place / KEYS_PER_START)));
                next[0] = place - place % KEYS_PER_START;
            }
            for (; next[0] < place; next[0]++) {
                keys.skipBytes(Math.max(0, keys.readVInt() - 1));
            }
            next[0]++;
            return readKey(keys, key);
        };
    }

    /** For one thread. */
    interface Keys {
        /** The next call may overwrite it. */
        BytesRef at(int place) throws IOException;
    }
}
