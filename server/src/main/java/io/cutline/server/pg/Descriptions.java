package io.cutline.server.pg;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/**
 * What a client was last told of its unnamed statements, as hashes. asyncpg parses such a text again for each run, asks for no
 * description, and reads the rows by the one that it has. Not thread-safe.
 *
 * <p>It may have several of one text, and a run does not say which it goes by. PostgreSQL's locks make those of one transaction agree. So
 * a transaction forgets none, and if they disagree it has no such run of that text.
 */
final class Descriptions {
    private static final int MOST = 128;
    private static final int BYTES_PER_SHAPE = 192;
    private static final long SEVERAL = 0;

    private final SequencedMap<Long, Long> byText = new LinkedHashMap<>();
    private final LongConsumer charge;

    /** By text and number of columns. The driver notices another number by itself, so a new field need not fail a transaction. */
    private Map<Long, Long> ofTransaction = new HashMap<>();

    /** @param charge is told of more bytes or fewer, and may refuse more */
    Descriptions(LongConsumer charge) {
        this.charge = charge;
    }

    void add(Statement described) {
        note(described, shapeOf(described));
    }

    /** For any other description, which replaces one that the client has of that text. */
    void renew(Statement described) {
        if (!byText.isEmpty()) {
            byText.computeIfPresent(textOf(described), (_, _) -> shapeOf(described));
        }
    }

    boolean contradict(Statement statement) {
        Long told = byText.isEmpty() ? null : byText.get(textOf(statement));
        return told != null && (told != shapeOf(statement) || note(statement, told) == SEVERAL);
    }

    void endTransaction() {
        if (!ofTransaction.isEmpty()) {
            charge.accept((long) -BYTES_PER_SHAPE * Math.max(0, ofTransaction.size() - MOST));
            ofTransaction = new HashMap<>();
        }
        while (byText.size() > MOST) {
            byText.pollFirstEntry();
        }
    }

    /** Gives the shape that it has had throughout the transaction. */
    private long note(Statement statement, long shape) {
        long text = textOf(statement);
        long key = text + ((long) statement.columns().map(List::size).orElse(0) << Integer.SIZE);
        if (ofTransaction.size() >= MOST && !ofTransaction.containsKey(key)) {
            charge.accept(BYTES_PER_SHAPE);
        }
        byText.putLast(text, shape);
        return ofTransaction.merge(key, shape, (first, next) -> first.equals(next) ? shape : SEVERAL);
    }

    private static long textOf(Statement statement) {
        return hash(statement.sql()) ^ statement.declared().hashCode();
    }

    private static long shapeOf(Statement statement) {
        return hash(statement.wireTypes() + " " + statement.columns());
    }

    private static long hash(String text) {
        return Hashing.murmur3_128().hashUnencodedChars(text).asLong();
    }
}
