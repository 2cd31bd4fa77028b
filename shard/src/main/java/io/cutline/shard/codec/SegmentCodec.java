package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.codecs.DocValuesConsumer;
import org.apache.lucene.codecs.DocValuesFormat;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;

/** Lucene's own codec, but for doc values. Each segment names its codec, which Lucene finds as a service. */
public final class SegmentCodec extends FilterCodec {
    /** A binary field that every entry must have, if any does. It gets an {@link IdFinder}. */
    public static final String IDS = "_key";

    /** A binary field whose values are shapes. */
    public static final String SHAPES = "_shape";

    static final String NAME = "Cutline6";

    private final DocValuesFormat columns = new DocValuesFormat(NAME) {
        @Override
        public DocValuesConsumer fieldsConsumer(SegmentWriteState state) throws IOException {
            return new ColumnsWriter(state);
        }

        @Override
        public DocValuesProducer fieldsProducer(SegmentReadState state) throws IOException {
            return new ColumnsReader(state);
        }
    };

    public SegmentCodec() {
        super(NAME, new Lucene104Codec());
    }

    @Override
    public DocValuesFormat docValuesFormat() {
        return columns;
    }

    static String fileOf(SegmentInfo segment) {
        return IndexFileNames.segmentFileName(segment.name, "", "col");
    }
}
