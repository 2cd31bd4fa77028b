package io.cutline.shard.column;

import io.cutline.core.data.Column;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;

/** Rows that a column can be built from. They never change, but more may follow until it is sealed. */
public interface ColumnSource {
    int rows();

    boolean isSealed();

    /**
     * Appends the rows that the builder lacks, up to {@code rows}.
     *
     * @return false if the column is text that gets no codes: it is not a keyword, or its dictionary is full
     */
    boolean load(Column column, int rows, Codes.Builder into) throws IOException;

    /** Whether a keyword has so many different values here that loading it is mostly the work of looking those up. */
    default boolean hasManyKeywords(Column column) {
        return false;
    }

    /** A new reader of a keyword, if the values of all the rows lie sorted in a file. */
    default Optional<SortedDocValues> keywords(Column column) throws IOException {
        return Optional.empty();
    }

    /** Whether a column's numbers or keywords lie in a file for all the rows, so that a few of them are soon read. */
    default boolean hasFileOf(Column column) {
        return false;
    }

    /** A new reader of the codes of such a column, which is not text. */
    default NumericDocValues numbers(Column column) throws IOException {
        throw new UnsupportedOperationException("these rows have no file");
    }

    /** The cached columns of one of the tables that its rows are, as in {@link Column#nesting}. */
    default List<PartColumns> columnsOf(List<String> nesting) {
        throw new UnsupportedOperationException("these rows hold no elements");
    }
}
