package io.cutline.shard.scan;

import io.cutline.core.data.Utf8Text;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.CachedColumn;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;

/** The rows of a part from {@code from} up to {@code to}, as a reader at {@code seqNo} sees them. */
public record Slice(Part part, int from, int to, long seqNo) implements RowValues {
    /** Adds the reader's slices that hold rows above {@code afterSeqNo}, in order. */
    static void addAll(ShardReader reader, long afterSeqNo, List<Slice> into) {
        for (Part part : ((PartsReader) reader).parts()) {
            int to = part.rowsThrough(reader.seqNo());
            int from = afterSeqNo < 0 ? 0 : part.rowsThrough(afterSeqNo);
            if (from < to) {
                into.add(new Slice(part, from, to, reader.seqNo()));
            }
        }
    }

    public static List<Slice> of(List<ShardReader> readers) {
        List<Slice> slices = new ArrayList<>(4 * readers.size());
        readers.forEach(reader -> addAll(reader, -1, slices));
        return slices;
    }

    int rows() {
        return to - from;
    }

    @Override
    public Codes codes(SharedField field) {
        return part.columns().get(field).codes(to);
    }

    @Override
    public CodeReader codesFor(SharedField field, int[] rows, int count) {
        boolean dense = count >= Scan.RUN_ROWS / 2 && rows[count - 1] - rows[0] < CachedColumn.ROWS_PER_KEYWORD * count;
        return dense ? codes(field) : part.columns().get(field).codesForFew(to, count);
    }

    @Override
    public int readText(SharedField field, int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
        try {
            Optional<SortedDocValues> keywords = field.isHashed() ? part.keywords(field.column()) : Optional.empty();
            return keywords.isPresent()
                    ? part.columns().get(field).side().readKeywords(keywords.get(), rows, count, into, offset, admits)
                    : part.readText(field.column(), rows, count, into, offset, admits);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void readUtf8(SharedField field, int[] rows, int count, Utf8Text.Builder into) {
        try {
            if (part instanceof Segment segment && !field.isHashed()) {
                segment.readUtf8(field, rows, count, into);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<Bits> testKeywords(SharedField field, Predicate<String> passes) {
        try {
            return part instanceof Segment segment ? segment.testKeywords(field.column(), passes) : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<List<Object>> keywordsBetween(SharedField field, BytesRef low, BytesRef high, int most) {
        try {
            return part instanceof Segment segment
                    ? segment.keywordsBetween(field.column(), low, high, most)
                    : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void collectTerms(SharedField field, Set<String> terms, RowSet into) {
        try {
            part.collectTerms(field.column().name(), terms, from, to, into);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
