package io.cutline.shard.codec;

import java.io.IOException;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;

/** A {@link CodeTable}, the texts' codes end to end, and the bit at which each starts. Too little text for a table stays plain. */
final class CodedTexts implements Texts {
    static final int LEAST_CODED_BYTES = 4 << 10;

    /** A source is read through a reader for each of its fields, so none keeps a wide buffer. */
    static final int MOST_KEPT_BYTES = 16 << 10;

    private final IndexInput file;

    /** Null if the texts are plain. */
    private final CodeTables.Stored table;

    private final long firstBit;
    private final int longest;
    private final Numbers starts;

    /** @param tables gets its table */
    CodedTexts(IndexInput file, DataInput directory, List<CodeTables.Stored> tables) throws IOException {
        this.file = file;
        long tableAt = directory.readVLong();
        long codesAt = directory.readVLong();
        table = tableAt == codesAt ? null : new CodeTables.Stored(file, tableAt);
        firstBit = Byte.SIZE * codesAt;
        longest = directory.readVInt();
        starts = new Numbers(file, directory);
        if (table != null) {
            tables.add(table);
        }
    }

    /** Passes over the values twice, the first time for a sample. {@code entries} is told of each entry that has one. */
    static void write(
            IOSupplier<BinaryDocValues> values,
            List<Grain> grains,
            int leastCodedBytes,
            IntConsumer entries,
            IndexOutput file,
            DataOutput directory)
            throws IOException {
        TextSample sample = new TextSample();
        BinaryDocValues each = values.get();
        for (int place = 0; each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; place++) {
            entries.accept(each.docID());
            if (sample.wants(place)) {
                sample.add(place, each.binaryValue());
            }
        }
        Writer writer = new Writer(sample, grains, leastCodedBytes, file);
        each = values.get();
        while (each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            writer.add(each.binaryValue());
        }
        writer.finish(directory);
    }

    @Override
    public Reader reader() {
        return new Reader() {
            private final Numbers.Cursor bounds = starts.new Cursor();
            private final IndexInput in = file.clone();
            private CodeTable codes;
            private byte[] buffer = BytesRef.EMPTY_BYTES;
            private int next = -1;
            private long nextBit;

            @Override
            public BytesRef get(int index) throws IOException {
                long from = index == next ? nextBit : firstBit + bounds.get(index);
                nextBit = firstBit + bounds.get(index + 1);
                next = index + 1;
                BytesRef text = new BytesRef(buffer, 0, 0);
                if (table == null) {
                    text.length = (int) ((nextBit - from) / Byte.SIZE);
                    text.bytes = ArrayUtil.growNoCopy(buffer, text.length);
                    in.seek(from / Byte.SIZE);
                    in.readBytes(text.bytes, 0, text.length);
                } else {
                    codes = codes == null ? table.get() : codes;
                    codes.decode(in, from, nextBit, longest, text);
                }
                buffer = text.bytes.length <= MOST_KEPT_BYTES ? text.bytes : buffer;
                return text;
            }
        };
    }

    /** It holds about a byte for each text. Nothing else may write to the file until it has finished. */
    static final class Writer {
        private final IndexOutput file;
        private final long tableAt;
        private final long codesAt;
        private final BitWriter bits;

        /** Null if the texts stay plain. */
        private final TextEncoder encoder;

        private final ByteBuffersDataOutput packedStarts = new ByteBuffersDataOutput();
        private final Numbers.Writer starts = new Numbers.Writer(packedStarts);
        private int longest;

        Writer(TextSample sample, List<Grain> grains, int leastCodedBytes, IndexOutput file) throws IOException {
            this.file = file;
            tableAt = file.getFilePointer();
            bits = new BitWriter(file);
            if (sample.oneIn() == 1 && sample.length() < leastCodedBytes) {
                encoder = null;
            } else {
                Vocabulary vocabulary = new Vocabulary(sample, grains);
                Huffman code = Huffman.of(vocabulary.weights());
                CodeTable.write(vocabulary, code, file);
                encoder = new TextEncoder(vocabulary, code, bits);
            }
            codesAt = file.getFilePointer();
            starts.add(0);
        }

        void add(BytesRef text) throws IOException {
            longest = Math.max(longest, text.length);
            if (encoder == null) {
                file.writeBytes(text.bytes, text.offset, text.length);
                starts.add(Byte.SIZE * (file.getFilePointer() - codesAt));
            } else {
                encoder.add(text);
                starts.add(bits.bits());
            }
        }

        void finish(DataOutput directory) throws IOException {
            bits.flush();
            directory.writeVLong(tableAt);
            directory.writeVLong(codesAt);
            directory.writeVInt(longest);
            starts.finish(file.getFilePointer(), directory);
            packedStarts.copyTo(file);
        }
    }
}
