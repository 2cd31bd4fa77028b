package io.cutline.server.pg;

import com.google.common.hash.Hashing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What a client was last told of its unnamed statements, as hashes. asyncpg parses such a text again for each run, asks for no
 * description, and reads the rows by the one that it has. Not thread-safe.
 */
final class Descriptions {
    private static final int MOST = 128;

    private final SequencedMap<Long, Long> byText = new LinkedHashMap<>();

    void add(Statement described) {
        byText.putLast(textOf(described), shapeOf(described));
        if (byText.size() > MOST) {
            byText.pollFirstEntry();
        }
    }

    /** For any other description, which replaces one that the client has of that text. */
    void renew(Statement described) {
        if (!byText.isEmpty()) {
            byText.computeIfPresent(textOf(described), (_, _) -> shapeOf(described));
        }
    }

    boolean contradict(Statement statement) {
        Long told = byText.isEmpty() ? null : byText.get(textOf(statement));
        if (told == null) {
            return false;
        }
        byText.putLast(textOf(statement), told);
        return told != shapeOf(statement);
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
