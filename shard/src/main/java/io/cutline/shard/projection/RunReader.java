package io.cutline.shard.projection;

import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.part.Supersessions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** One run of a projection, as some readers see it. Its rows come in no useful order. For one thread. */
public final class RunReader implements RowValues {
    private final Run run;
    private final List<PartsReader> readers;
    private final long[] seqNos;
    private final Origins origins;

    RunReader(Run run, List<PartsReader> readers, long[] seqNos) {
        this.run = run;
        this.readers = readers;
        this.seqNos = seqNos;
        this.origins = Origins.among(readers.size());
    }

    /**
     * Writes the rows that have one of these keys into {@code rows}, as many at a time as fit, and tells {@code take} the count.
     * They may not be visible. Stops, and gives false, once {@code take} has.
     */
    public boolean find(CodeSet keys, int[] rows, IntPredicate take) {
        return run.keys().find(keys, rows, take);
    }

    /** Keeps, in place, the rows that the readers see, and counts them. */
    public int keepVisible(int[] rows, int count) {
        Supersessions ends = run.supersessions();
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if ((run.sorted() && !ends.isMarked(row)) || isVisible(row)) {
                rows[kept++] = row;
            }
        }
        return kept;
    }

    private boolean isVisible(int row) {
        long origin = run.origins().get(row);
        long readAt = seqNos[origins.member(origin)];
        return origins.seqNo(origin) <= readAt && run.supersessions().isVisible(row, readAt);
    }

    @Override
    public Codes codes(SharedField field) {
        return run.codes().get(field);
    }

    /** Only for visible rows, since no other need still be in its shard. */
    @Override
    public void readText(SharedField field, int[] rows, int count, Object[] into, int offset) {
        String[] held = run.texts().get(field);
        if (held == null) {
            readFromShards(field.column().name(), rows, count, into, offset);
            return;
        }
        for (int i = 0; i < count; i++) {
            into[offset + i] = held[rows[i]];
        }
    }

    private record Place(int member, long seqNo, int slot) {}

    /** A part is read once, forwards, for all its rows. */
    private void readFromShards(String column, int[] rows, int count, Object[] into, int offset) {
        Place[] places = new Place[count];
        for (int i = 0; i < count; i++) {
            long origin = run.origins().get(rows[i]);
            places[i] = new Place(origins.member(origin), origins.seqNo(origin), offset + i);
        }
        Arrays.sort(places, Comparator.comparingInt(Place::member).thenComparingLong(Place::seqNo));
        int[] partRows = new int[count];
        Object[] texts = new Object[count];
        for (int from = 0, to = 0; from < count; from = to) {
            Part part = partOf(places[from]);
            long last = part.seqNo(part.rows() - 1);
            for (; to < count && places[to].member() == places[from].member() && places[to].seqNo() <= last; to++) {
                partRows[to - from] = part.rowsThrough(places[to].seqNo()) - 1;
            }
            try {
                part.readText(column, partRows, to - from, texts, from);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        for (int i = 0; i < count; i++) {
            into[places[i].slot()] = texts[i];
        }
    }

    private Part partOf(Place place) {
        for (Part part : readers.get(place.member()).parts().reversed()) {
            if (part.rows() > 0 && part.seqNo(0) <= place.seqNo()) {
                return part;
            }
        }
        throw new IllegalStateException("no part holds " + place);
    }
}
