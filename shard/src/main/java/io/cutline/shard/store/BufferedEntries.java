package io.cutline.shard.store;

import io.cutline.shard.codec.EntrySink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;

/** Hands entries to Lucene's own buffers, which are slower than a draft but keep each word only once. For one thread. */
final class BufferedEntries implements EntrySink {
    private final IndexWriter writer;
    private final List<IndexableField> fields = new ArrayList<>();

    BufferedEntries(IndexWriter writer) {
        this.writer = writer;
    }

    @Override
    public void addNumber(String field, long number) {
        fields.add(new NumericDocValuesField(field, number));
    }

    @Override
    public void addKeyword(String field, BytesRef keyword) {
        fields.add(new SortedDocValuesField(field, keyword));
    }

    @Override
    public void addBytes(String field, BytesRef bytes) {
        fields.add(new BinaryDocValuesField(field, bytes));
    }

    @Override
    public void addWords(Text text) {
        fields.add(text);
    }

    @Override
    public void endEntry() throws IOException {
        writer.addDocument(fields);
        fields.clear();
    }
}
