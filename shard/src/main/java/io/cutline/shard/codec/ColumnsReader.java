package io.cutline.shard.codec;

import com.google.common.primitives.Longs;
import io.cutline.core.memory.ChildPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;

/** A segment's columns, as {@link ColumnsWriter} left them. One whose entries are an unbroken stretch may be read in any order. */
public final class ColumnsReader extends DocValuesProducer {
    private final IndexInput file;
    private final Map<String, ColumnValues> columns = new HashMap<>();
    private final List<CodeTables.Stored> tables = new ArrayList<>();
    private IdColumn ids;

    /** The filter of ids, and the places of the columns' blocks. */
    private long heapBytes;

    ColumnsReader(SegmentReadState state) throws IOException {
        file = state.directory.openInput(SegmentCodec.fileOf(state.segmentInfo), state.context);
        try {
            readDirectory(state, file.clone());
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(file);
            throw e;
        }
    }

    private void readDirectory(SegmentReadState state, IndexInput in) throws IOException {
        CodecUtil.checkIndexHeader(in, SegmentCodec.NAME, 0, 0, state.segmentInfo.getId(), "");
        long end = in.length() - CodecUtil.footerLength() - Long.BYTES;
        in.seek(end);
        in.seek(in.readLong());
        heapBytes = state.segmentInfo.maxDoc();
        while (in.getFilePointer() < end) {
            FieldInfo field = state.fieldInfos.fieldInfo(in.readVInt());
            DocValuesType kind = field.getDocValuesType();
            Numbers numbers = kind == DocValuesType.BINARY ? null : new Numbers(file, in);
            int keywords = kind == DocValuesType.SORTED ? in.readVInt() : 0;
            Texts texts = kind == DocValuesType.NUMERIC ? null : readTexts(field, state.segmentInfo, in);
            Presence presence = Presence.read(file, in);
            columns.put(field.name, stored(numbers, keywords, texts, presence));
            heapBytes += (long) Integer.BYTES * presence.count() / NumberBlock.SIZE;
        }
    }

    /** Either list is null if the column has no use for it. */
    private static ColumnValues stored(Numbers numbers, int keywords, Texts texts, Presence presence) {
        return new ColumnValues() {
            @Override
            Walk walk() throws IOException {
                return presence.walk();
            }

            @Override
            Longs numbers() {
                return numbers.new Cursor();
            }

            @Override
            Texts.Reader texts() {
                return texts.reader();
            }

            @Override
            int keywords() {
                return keywords;
            }
        };
    }

    private Texts readTexts(FieldInfo field, SegmentInfo segment, IndexInput in) throws IOException {
        if (field.name.equals(SegmentCodec.IDS)) {
            ids = new IdColumn(segment, file, in, tables);
            return ids.ids();
        }
        CodedTexts texts = new CodedTexts(file, in, tables);
        return field.getDocValuesType() == DocValuesType.SORTED ? new Keywords(texts) : texts;
    }

    public IdFinder idFinder() {
        return ids.new Finder();
    }

    /** Charges what it keeps on the heap, now and later. Gives what takes the charge back. */
    public Runnable chargeTo(CodeTables owner) {
        ChildPool pool = owner.pool();
        pool.makeRoom(heapBytes);
        pool.record(heapBytes);
        tables.forEach(owner::adopt);
        return () -> {
            tables.forEach(owner::drop);
            pool.release(heapBytes);
        };
    }

    @Override
    public NumericDocValues getNumeric(FieldInfo field) throws IOException {
        return columns.get(field.name).new AsNumbers();
    }

    @Override
    public BinaryDocValues getBinary(FieldInfo field) throws IOException {
        return columns.get(field.name).new AsTexts();
    }

    @Override
    public SortedDocValues getSorted(FieldInfo field) throws IOException {
        return columns.get(field.name).new AsKeywords();
    }

    @Override
    public SortedNumericDocValues getSortedNumeric(FieldInfo field) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SortedSetDocValues getSortedSet(FieldInfo field) {
        throw new UnsupportedOperationException();
    }

    @Override
    public DocValuesSkipper getSkipper(FieldInfo field) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void checkIntegrity() throws IOException {
        CodecUtil.checksumEntireFile(file);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
