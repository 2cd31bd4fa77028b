package io.cutline.shard.projection;

import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Postings;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Change;
import io.cutline.shard.part.EndVersions;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** The rows written since a projection was sorted, in order of arrival. For one thread at a time. */
final class Additions {
    private static final int EXPECTED_ROWS = 64;

    private final SharedField key;
    private final Map<SharedField, Codes.Builder> codes = new HashMap<>();
    private final Map<SharedField, Texts> texts = new HashMap<>();
    private final Codes.Builder origins = new Codes.Builder(EXPECTED_ROWS, null);
    private final EndVersions endVersions = new EndVersions();
    private final Postings.Builder postings;
    private long bytes;

    /** Holds the same columns as the sorted run, in the same way. */
    Additions(Run sorted, SharedField key) {
        this.key = key;
        sorted.codes().forEach((field, like) -> codes.put(field, new Codes.Builder(EXPECTED_ROWS, like.dictionary())));
        sorted.texts().keySet().forEach(field -> texts.put(field, new Texts(EXPECTED_ROWS)));
        postings = new Postings.Builder(codes.get(key).dictionary());
    }

    int size() {
        return origins.size();
    }

    EndVersions endVersions() {
        return endVersions;
    }

    /** False if a dictionary has no room for the row, and then nothing more may be added. */
    boolean add(Change change, int shard, long origin) {
        for (var column : codes.entrySet()) {
            if (!column.getValue().addValue(change.value(column.getKey().column(), shard))) {
                return false;
            }
        }
        texts.forEach((field, column) -> column.add((String) change.value(field.column(), shard)));
        origins.add(origin);
        return true;
    }

    /** The rows so far, which any thread may read while more are added. */
    Run snapshot() {
        Map<SharedField, Codes> built = new HashMap<>();
        codes.forEach((field, builder) -> built.put(field, builder.build()));
        Map<SharedField, Texts> textsSoFar = new HashMap<>();
        texts.forEach((field, column) -> textsSoFar.put(field, column.snapshot()));
        Postings chains = postings.catchUp(built.get(key));
        Codes rowOrigins = origins.build();
        bytes = built.values().stream().mapToLong(Codes::bytes).sum()
                + chains.bytes()
                + rowOrigins.bytes()
                + texts.values().stream().mapToLong(Texts::bytes).sum()
                + (long) Projection.TRACKING_BYTES_PER_ROW * size();
        Run.Keys keys = (wanted, _, rows, take) -> find(chains, wanted, rows, take);
        return new Run(built, textsSoFar, rowOrigins, endVersions, keys);
    }

    /** As of the last snapshot. */
    long bytes() {
        return bytes;
    }

    private static boolean find(Postings chains, CodeSet wanted, int[] rows, IntPredicate take) {
        RowSet found = new RowSet();
        chains.collect(chains.find(wanted), 0, chains.rows(), found);
        for (int count = found.take(rows); count > 0; count = found.take(rows)) {
            if (!take.test(count)) {
                return false;
            }
        }
        return true;
    }
}
