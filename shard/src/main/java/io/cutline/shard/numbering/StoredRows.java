package io.cutline.shard.numbering;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.column.CachedColumn;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOConsumer;

/** Some of a shard's rows, in rising order of sequence number, and how to read a column of them. It lasts as long as its reader. */
final class StoredRows {
    /** So few that even the longest keywords take little memory. */
    private static final int TEXTS_AT_ONCE = 128;

    /** Fewer rows than one in this many of a segment are read by themselves, and not with all their column. */
    private static final int FEW_ROWS_SHARE = 16;

    record OfPart(Part part, int[] rows) {}

    private final ColumnCache cache;
    private final UUID index;
    private final List<OfPart> parts = new ArrayList<>();

    private StoredRows(ColumnCache cache, PartsReader reader, Function<Part, int[]> rowsOf) {
        this.cache = cache;
        index = reader.source().settings().index();
        for (Part part : reader.parts()) {
            int[] rows = rowsOf.apply(part);
            if (rows.length > 0) {
                parts.add(new OfPart(part, rows));
            }
        }
    }

    static StoredRows visible(ColumnCache cache, PartsReader reader) {
        return sample(Integer.MAX_VALUE, cache, reader);
    }

    /** About so many of the visible rows, evenly spread. */
    static StoredRows sample(int size, ColumnCache cache, PartsReader reader) {
        int step = (int) (reader.source().count() / size) + 1;
        return new StoredRows(cache, reader, part -> {
            int[] rows = new int[part.rowsThrough(reader.seqNo()) / step];
            // Not at even steps, which would fall in with patterns in the data.
            Arrays.setAll(rows, i -> step == 1 ? i : i * step + Math.floorMod(Values.mix(i), step));
            return Arrays.copyOf(rows, part.endVersions().keepVisible(rows, rows.length, reader.seqNo()));
        });
    }

    /** Those written after a number and by the reader's, superseded or not, as far as they are still stored. */
    static StoredRows after(long seqNo, ColumnCache cache, PartsReader reader) {
        return new StoredRows(
                cache,
                reader,
                part -> IntStream.range(part.rowsThrough(seqNo), part.rowsThrough(reader.seqNo()))
                        .toArray());
    }

    List<OfPart> parts() {
        return parts;
    }

    int size() {
        return parts.stream().mapToInt(some -> some.rows().length).sum();
    }

    long[] seqNos() {
        long[] seqNos = new long[size()];
        int next = 0;
        for (OfPart some : parts) {
            for (int row : some.rows()) {
                seqNos[next++] = some.part().seqNo(row);
            }
        }
        return seqNos;
    }

    /** Gives each row's key, as a {@link KeyList} has it, in a buffer that the next may overwrite. Text enters no dictionary, which would have to hold every key. */
    void forEachKey(Column key, IOConsumer<BytesRef> out) throws IOException {
        for (OfPart some : parts) {
            if (key.type() == Type.TEXT) {
                if (!(some.part() instanceof Segment segment && segment.readManyKeywords(key, some.rows(), out))) {
                    forEachText(some, key, text -> out.accept(text == null ? null : new BytesRef(text)));
                }
                continue;
            }
            Codes codes = codes(some, key);
            for (int row : some.rows()) {
                out.accept(codes.isNull(row) ? null : KeysByNumber.ofCode(codes.get(row)));
            }
        }
    }

    /** Gives each row's value: a String, null, or the code of anything else as a Long. */
    void forEachValue(Column column, Consumer<Object> out) throws IOException {
        for (OfPart some : parts) {
            boolean few = column.type() == Type.TEXT
                    && (long) some.rows().length * FEW_ROWS_SHARE < some.part().rows();
            Codes codes = few ? null : codes(some, column);
            if (codes == null) {
                forEachText(some, column, out::accept);
                continue;
            }
            for (int row : some.rows()) {
                if (codes.isNull(row)) {
                    out.accept(null);
                } else if (codes.dictionary() == null) {
                    out.accept(codes.get(row));
                } else {
                    out.accept(codes.dictionary().value((int) codes.get(row)));
                }
            }
            Effort.spend(some.rows().length);
        }
    }

    private Codes codes(OfPart some, Column column) throws IOException {
        SharedField field = cache.field(index, column);
        CachedColumn cached = some.part().columns().get(field);
        int rows = some.rows()[some.rows().length - 1] + 1;
        return some.part().isSealed() ? cached.borrow(rows, field.dictionary()) : cached.codes(rows);
    }

    private static void forEachText(OfPart some, Column column, IOConsumer<String> out) throws IOException {
        Object[] texts = new Object[TEXTS_AT_ONCE];
        for (int from = 0; from < some.rows().length; ) {
            int[] rows = Arrays.copyOfRange(some.rows(), from, Math.min(some.rows().length, from + TEXTS_AT_ONCE));
            int read = some.part().readText(column, rows, rows.length, texts, 0, _ -> true);
            for (int i = 0; i < read; i++) {
                out.accept((String) texts[i]);
            }
            from += read;
        }
    }
}
