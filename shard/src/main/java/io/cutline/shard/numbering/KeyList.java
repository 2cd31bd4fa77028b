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

    /** What its keys take in the file, which is a little more than their bytes. */
    long bytes() {
        return startsAt - keysAt;
    }

    /** A copy on the heap, for any number of threads. */
    @SuppressWarnings("ArrayRecordComponent")
    record Copy(byte[] bytes, int[] ends) {
        /** A NULL key has the complement of its end. */
        static Copy of(KeyList list, Keys keys) throws IOException {
            byte[] bytes = new byte[Math.toIntExact(list.bytes())];
            int[] ends = new int[list.size()];
            for (int place = 0, end = 0; place < ends.length; place++) {
                BytesRef key = keys.at(place);
                if (key != null) {
                    System.arraycopy(key.bytes, key.offset, bytes, end, key.length);
                    end += key.length;
                }
                ends[place] = key == null ? ~end : end;
            }
            return new Copy(bytes, ends);
        }

        Keys reader() {
            BytesRef key = new BytesRef(bytes);
            return place -> {
                int before = place == 0 ? 0 : ends[place - 1];
                key.offset = before < 0 ? ~before : before;
                key.length = ends[place] - key.offset;
                return ends[place] < 0 ? null : key;
            };
        }

        long heapBytes() {
            return bytes.length + (long) Integer.BYTES * ends.length;
        }
    }

    /** For one thread. */
    interface Keys {
        /** The next call may overwrite it. */
        BytesRef at(int place) throws IOException;
    }
}
