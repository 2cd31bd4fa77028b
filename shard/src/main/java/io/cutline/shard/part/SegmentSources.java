package io.cutline.shard.part;

import io.cutline.shard.shape.Cell;
import io.cutline.shard.shape.ShapeSpeller;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Predicate;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Rebuilds a segment's sources from their shapes and columns. */
final class SegmentSources implements Part.Sources {
    private static final int FIRST_BUFFER_BYTES = 512;

    private final BinaryDocValues shapes;
    private final NumericDocValues lengths;
    private final SegmentCells cells;
    private final ShapeSpeller speller;
    private final BytesRefBuilder narrow = new BytesRefBuilder();

    private SegmentSources(LeafReader segment, Predicate<String> isRead) throws IOException {
        shapes = DocValues.getBinary(segment, SegmentLayout.SHAPE);
        lengths = DocValues.getNumeric(segment, SegmentLayout.WIDE_LENGTH);
        cells = new SegmentCells(segment);
        speller = new ShapeSpeller(name -> isRead.test(name) ? cells.open(name) : Cell.UNREAD);
        narrow.growNoCopy(FIRST_BUFFER_BYTES);
    }

    static Part.Sources of(LeafReader segment) throws IOException {
        return of(segment, _ -> true);
    }

    /** They are right only at and around one field's path. A column's name is its keys as they were spelled, escapes and all. */
    static Part.Sources around(LeafReader segment, String field) throws IOException {
        return of(segment, column -> {
            String path = column.substring(column.indexOf('.') + 1);
            return field.startsWith(path) || path.startsWith(field) || path.contains("\\");
        });
    }

    private static Part.Sources of(LeafReader segment, Predicate<String> isRead) throws IOException {
        if (!OlderLayout.isOf(segment)) {
            return new SegmentSources(segment, isRead);
        }
        BinaryDocValues whole = DocValues.getBinary(segment, OlderLayout.SOURCE);
        return row -> {
            whole.advanceExact(row);
            return BytesRef.deepCopyOf(whole.binaryValue()).bytes;
        };
    }

    /** The length of the widest source. It may be 0 if none is wide. */
    static int widest(LeafReader segment) throws IOException {
        long widest = OlderLayout.bufferBytes(segment, OlderLayout.SOURCE);
        NumericDocValues lengths = DocValues.getNumeric(segment, SegmentLayout.WIDE_LENGTH);
        while (lengths.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            widest = Math.max(widest, lengths.longValue());
        }
        return (int) widest;
    }

    @Override
    public byte[] of(int row) throws IOException {
        shapes.advanceExact(row);
        cells.moveTo(row);
        boolean isWide = lengths.advanceExact(row);
        BytesRefBuilder out = isWide ? new BytesRefBuilder() : narrow;
        if (isWide) {
            out.get().bytes = new byte[(int) lengths.longValue()];
        }
        out.clear();
        if (!speller.spell(shapes.binaryValue(), out)) {
            throw new IllegalStateException("row " + row + " lacks a value that its shape names");
        }
        return isWide && out.length() == out.bytes().length ? out.bytes() : Arrays.copyOf(out.bytes(), out.length());
    }
}
