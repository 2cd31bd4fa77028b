package io.cutline.shard.codec;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.util.IOFunction;

/** Describes to Lucene the fields of a reader that has no files of its own, and that a merge is to write. */
public final class UnwrittenFields {
    private UnwrittenFields() {}

    /** @param inverted whether it also has words, without norms or frequencies */
    public static FieldInfo info(String name, int number, DocValuesType kind, boolean inverted) {
        return new FieldInfo(
                name,
                number,
                false,
                inverted,
                false,
                inverted ? IndexOptions.DOCS : IndexOptions.NONE,
                kind,
                DocValuesSkipIndexType.NONE,
                -1,
                new HashMap<>(),
                0,
                0,
                0,
                0,
                VectorEncoding.FLOAT32,
                VectorSimilarityFunction.EUCLIDEAN,
                false,
                false);
    }

    /** @param names in order */
    public static FieldsProducer postings(List<String> names, IOFunction<String, Terms> byName) {
        return new FieldsProducer() {
            @Override
            public Iterator<String> iterator() {
                return names.iterator();
            }

            @Override
            public Terms terms(String name) throws IOException {
                return names.contains(name) ? byName.apply(name) : null;
            }

            @Override
            public int size() {
                return names.size();
            }

            @Override
            public void checkIntegrity() {}

            @Override
            public void close() {}
        };
    }
}
