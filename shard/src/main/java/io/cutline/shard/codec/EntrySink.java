package io.cutline.shard.codec;

import java.io.IOException;
import java.util.function.Predicate;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;

/** Takes a segment's entries, a value at a time. An entry has at most one value of each field, and bytes must last until its end. */
public interface EntrySink {
    /** A field that is inverted. */
    interface Text extends IndexableField {
        /** @param words is given each word in turn, and says whether it is the first of its spelling */
        void split(Predicate<BytesRef> words) throws IOException;
    }

    void addNumber(String field, long number);

    void addKeyword(String field, BytesRef keyword);

    void addBytes(String field, BytesRef bytes);

    void addWords(Text text) throws IOException;

    void endEntry() throws IOException;
}
