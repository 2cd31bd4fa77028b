package io.cutline.shard.codec;

import io.cutline.shard.shape.Digits;
import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;

/**
 * Ids that are all one prefix and a number, such as {@code 17} or {@code PO-000017}, kept as numbers.
 *
 * @param width to which zeros fill the number up
 */
record SerialIds(byte[] prefix, int width, Numbers numbers) implements Texts {
    static SerialIds read(IndexInput file, DataInput directory) throws IOException {
        byte[] prefix = new byte[directory.readVInt()];
        directory.readBytes(prefix, 0, prefix.length);
        return new SerialIds(prefix, directory.readVInt(), new Numbers(file, directory));
    }

    @Override
    public Reader reader() {
        IdSerials serials = serials();
        return index -> serials.spell(serials.numberOf(index));
    }

    IdSerials serials() {
        Numbers.Cursor cursor = numbers.new Cursor();
        BytesRefBuilder id = new BytesRefBuilder();
        id.append(prefix, 0, prefix.length);
        return new IdSerials() {
            @Override
            public long numberOf(int entry) throws IOException {
                return cursor.get(entry);
            }

            @Override
            public BytesRef spell(long number) {
                id.setLength(prefix.length);
                Digits.append(number, width, id);
                return id.get();
            }
        };
    }

    /** Learns whether ids are such, from every one of them. */
    static final class Pattern {
        private BytesRef prefix;
        private int fewestDigits = Digits.MOST;
        private int mostDigitsAfterZero;
        private boolean broken;

        void add(BytesRef id) {
            if (broken) {
                return;
            }
            prefix = prefix == null ? prefixOf(id) : prefix;
            int digits = id.length - prefix.length;
            int end = id.offset + id.length;
            broken = digits < 1
                    || digits > Digits.MOST
                    || !StringHelper.startsWith(id, prefix)
                    || Digits.end(id.bytes, end - digits, end) < end;
            fewestDigits = Math.min(fewestDigits, digits);
            if (!broken && id.bytes[end - digits] == '0') {
                mostDigitsAfterZero = Math.max(mostDigitsAfterZero, digits);
            }
        }

        private static BytesRef prefixOf(BytesRef id) {
            BytesRef prefix = BytesRef.deepCopyOf(id);
            while (prefix.length > Math.max(0, id.length - Digits.MOST)
                    && Digits.isDigit(prefix.bytes[prefix.length - 1])) {
                prefix.length--;
            }
            return prefix;
        }

        boolean holds() {
            return prefix != null && !broken && mostDigitsAfterZero <= fewestDigits;
        }

        long numberOf(BytesRef id) {
            return Digits.parse(id.bytes, id.offset + prefix.length, id.offset + id.length);
        }

        /** The numbers' own entry must follow. */
        void write(DataOutput directory) throws IOException {
            directory.writeVInt(prefix.length);
            directory.writeBytes(prefix.bytes, prefix.length);
            directory.writeVInt(fewestDigits);
        }
    }
}
