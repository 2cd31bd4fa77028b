package io.cutline.shard.codec;

import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;

/** A column's different values, in order. A few at a time make one coded text, where each has only what it adds to the one before. */
record Keywords(CodedTexts blocks) implements Texts {
    private static final int PER_BLOCK = 8;

    static void write(SortedDocValues values, int leastCodedBytes, IndexOutput file, DataOutput directory)
            throws IOException {
        int count = values.getValueCount();
        Joiner joiner = new Joiner(count);
        TextSample sample = new TextSample();
        for (int block = 0; block * PER_BLOCK < count; block++) {
            if (sample.wants(block)) {
                sample.add(block, joiner.join(block, values::lookupOrd));
            }
        }
        CodedTexts.Writer writer = new CodedTexts.Writer(sample, Grain.OF_TEXTS, leastCodedBytes, file);
        TermsEnum inOrder = values.termsEnum();
        for (int block = 0; block * PER_BLOCK < count; block++) {
            writer.add(joiner.join(block, _ -> inOrder.next()));
        }
        writer.finish(directory);
    }

    private static final class Joiner {
        private final BytesRefBuilder joined = new BytesRefBuilder();
        private final BytesRefBuilder previous = new BytesRefBuilder();
        private final ByteArrayDataOutput out = new ByteArrayDataOutput();
        private final int count;

        Joiner(int count) {
            this.count = count;
        }

        BytesRef join(int block, Reader keywords) throws IOException {
            joined.clear();
            for (int ordinal = block * PER_BLOCK; ordinal < Math.min(count, (block + 1) * PER_BLOCK); ordinal++) {
                BytesRef keyword = keywords.get(ordinal);
                int shared = joined.length() == 0 ? 0 : StringHelper.bytesDifference(previous.get(), keyword);
                int room = keyword.length + Long.BYTES;
                joined.grow(joined.length() + room);
                out.reset(joined.bytes(), joined.length(), room);
                out.writeVInt(shared);
                out.writeVInt(keyword.length - shared);
                out.writeBytes(keyword.bytes, keyword.offset + shared, keyword.length - shared);
                joined.setLength(out.getPosition());
                previous.copyBytes(keyword);
            }
            return joined.get();
        }
    }

    @Override
    public Reader reader() {
        return new Reader() {
            private final Reader joined = blocks.reader();
            private final ByteArrayDataInput in = new ByteArrayDataInput();
            private final BytesRefBuilder keyword = new BytesRefBuilder();
            private int block = -1;

            // The block's bytes if they are too many to keep, or else null.
            private Reference<byte[]> wide;

            // The ordinal of the keyword that was last spelled.
            private int at;

            @Override
            public BytesRef get(int ordinal) throws IOException {
                if (ordinal / PER_BLOCK != block || wide != null) {
                    enter(ordinal / PER_BLOCK);
                } else if (ordinal < at) {
                    rewind();
                }
                for (; at < ordinal; at++) {
                    int shared = in.readVInt();
                    int added = in.readVInt();
                    keyword.grow(shared + added);
                    keyword.setLength(shared + added);
                    in.readBytes(keyword.bytes(), shared, added);
                }
                if (wide != null) {
                    in.reset(BytesRef.EMPTY_BYTES);
                }
                return keyword.get();
            }

            private void enter(int number) throws IOException {
                byte[] bytes = number == block ? wide.get() : null;
                bytes = bytes == null ? joined.get(number).bytes : bytes;
                wide = bytes.length > CodedTexts.MOST_KEPT_BYTES ? new WeakReference<>(bytes) : null;
                block = number;
                in.reset(bytes);
                rewind();
            }

            private void rewind() {
                in.rewind();
                at = block * PER_BLOCK - 1;
            }
        };
    }
}
