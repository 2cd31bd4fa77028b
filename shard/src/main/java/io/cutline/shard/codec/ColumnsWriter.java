package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;

/** Writes a segment's one file of columns: their values, a directory of them, and where that starts. */
final class ColumnsWriter extends DocValuesConsumer {
    /** A small flush is soon merged, and has too few words that repeat for codes to save much. See journal/write-amplification.md. */
    private static final int LEAST_CODED_BYTES_OF_DRAFT = 64 << 10;

    private final SegmentInfo segment;
    private final IndexOutput file;
    private final ByteBuffersDataOutput directory = new ByteBuffersDataOutput();

    /** The entries that have a value in the column being written. */
    private final FixedBitSet present;

    private int leastCodedBytes = CodedTexts.LEAST_CODED_BYTES;

    private interface Current {
        long number() throws IOException;
    }

    ColumnsWriter(SegmentWriteState state) throws IOException {
        segment = state.segmentInfo;
        present = new FixedBitSet(segment.maxDoc());
        file = state.directory.createOutput(SegmentCodec.fileOf(state.segmentInfo), state.context);
        try {
            CodecUtil.writeIndexHeader(file, SegmentCodec.NAME, 0, state.segmentInfo.getId(), "");
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(file);
            throw e;
        }
    }

    /** A lone draft needs no new numbers for its entries or keywords. */
    @Override
    public void merge(MergeState state) throws IOException {
        if (state.docValuesProducers.length != 1 || !(state.docValuesProducers[0] instanceof Draft.Columns draft)) {
            super.merge(state);
            return;
        }
        leastCodedBytes = LEAST_CODED_BYTES_OF_DRAFT;
        for (FieldInfo field : state.mergeFieldInfos) {
            switch (field.getDocValuesType()) {
                case NUMERIC -> addNumericField(field, draft);
                case BINARY -> addBinaryField(field, draft);
                case SORTED -> addSortedField(field, draft);
                case NONE, SORTED_NUMERIC, SORTED_SET -> {}
            }
        }
    }

    @Override
    public void addNumericField(FieldInfo field, DocValuesProducer from) throws IOException {
        directory.writeVInt(field.number);
        NumericDocValues values = from.getNumeric(field);
        writeNumbers(values, values::longValue);
        writePresence();
    }

    @Override
    public void addSortedField(FieldInfo field, DocValuesProducer from) throws IOException {
        directory.writeVInt(field.number);
        SortedDocValues values = from.getSorted(field);
        writeNumbers(values, values::ordValue);
        directory.writeVInt(values.getValueCount());
        Keywords.write(values, leastCodedBytes, file, directory);
        writePresence();
    }

    @Override
    public void addBinaryField(FieldInfo field, DocValuesProducer from) throws IOException {
        directory.writeVInt(field.number);
        if (field.name.equals(SegmentCodec.IDS)) {
            IdColumn.write(segment, () -> from.getBinary(field), file, directory);
            present.set(0, present.length());
        } else if (field.name.equals(SegmentCodec.SHAPES)) {
            CodedTexts.write(
                    () -> from.getBinary(field),
                    Grain.OF_SHAPES,
                    CodedTexts.LEAST_CODED_BYTES,
                    present::set,
                    file,
                    directory);
        } else {
            CodedTexts.write(
                    () -> from.getBinary(field), Grain.OF_TEXTS, leastCodedBytes, present::set, file, directory);
        }
        writePresence();
    }

    private void writeNumbers(DocIdSetIterator entries, Current current) throws IOException {
        long start = file.getFilePointer();
        Numbers.Writer numbers = new Numbers.Writer(file);
        for (int entry = entries.nextDoc(); entry != DocIdSetIterator.NO_MORE_DOCS; entry = entries.nextDoc()) {
            present.set(entry);
            numbers.add(current.number());
        }
        numbers.finish(start, directory);
    }

    private void writePresence() throws IOException {
        Presence.write(present, file, directory);
        present.clear();
    }

    @Override
    public void addSortedNumericField(FieldInfo field, DocValuesProducer from) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void addSortedSetField(FieldInfo field, DocValuesProducer from) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() throws IOException {
        try (file) {
            long start = file.getFilePointer();
            directory.copyTo(file);
            file.writeLong(start);
            CodecUtil.writeFooter(file);
        }
    }
}
