package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Tags;
import io.cutline.shard.document.SharedValues;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A list of columns, each known only by a digest of its name, type and options. It goes into every commit, which Lucene keeps on the heap
 * several times over, and the names themselves could take megabytes. Shards with equal lists share one.
 */
final class ColumnDigests {
    private static final int DIGEST_BYTES = 2 * Long.BYTES;
    private static final SharedValues<String, ColumnDigests> SHARED = new SharedValues<>(ColumnDigests::new);

    private final String encoded;
    private final Map<UUID, Integer> positions = new HashMap<>();

    /** Recent answers, since a scan asks for each part and a digest is dear. Threads may overwrite each other's. */
    private final Found[] found = new Found[32];

    private record Found(Column column, int position) {}

    private ColumnDigests(String encoded) {
        this.encoded = encoded;
        ByteBuffer digests = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
        for (int position = 0; digests.hasRemaining(); position++) {
            positions.put(next(digests), position);
        }
    }

    static ColumnDigests of(List<Column> columns) {
        ByteBuffer digests = ByteBuffer.allocate(DIGEST_BYTES * columns.size());
        columns.forEach(column -> digests.put(digestOf(column), 0, DIGEST_BYTES));
        return decode(Base64.getEncoder().encodeToString(digests.array()));
    }

    static ColumnDigests decode(String encoded) {
        return SHARED.of(encoded);
    }

    String encoded() {
        return encoded;
    }

    /** -1 if the list lacks the column, with exactly this type and these options. */
    int positionOf(Column column) {
        int slot = column.name().hashCode() & (found.length - 1);
        Found last = found[slot];
        if (last == null || !last.column.equals(column)) {
            last = new Found(column, positions.getOrDefault(next(ByteBuffer.wrap(digestOf(column))), -1));
            found[slot] = last;
        }
        return last.position;
    }

    private static UUID next(ByteBuffer digests) {
        return new UUID(digests.getLong(), digests.getLong());
    }

    /** Stored digests depend on every character of this. */
    private static String parsedAs(Column column) {
        if (column.field().isEmpty()) {
            String type = column.type() == FieldType.DATE.sqlType()
                    ? "TIMESTAMP"
                    : column.type().name();
            return type + ' ' + column.fullText();
        }
        Mapping.Field field = column.field().get().asFirstMapped();
        if (!column.isGathered() && field.column().field().isEmpty()) {
            return parsedAs(field.column());
        }
        StringBuilder text = new StringBuilder().append(Tags.of(field.type()));
        field.options().entrySet().stream()
                .map(option ->
                        "," + Tags.of(option.getKey()) + ':' + option.getValue().length() + ':' + option.getValue())
                .sorted()
                .forEach(text::append);
        // An older build stored a decimal as a double, and no row stores what is gathered from its elements.
        text.append(field.scale().isPresent() ? " units" : "").append(column.isGathered() ? " gathered" : "");
        return text.toString();
    }

    /** Two columns with one digest would give wrong answers, so it is one whose collisions nobody can find. */
    private static byte[] digestOf(Column column) {
        String text = parsedAs(column) + ' ' + column.name();
        ByteBuffer chars = ByteBuffer.allocate(Character.BYTES * text.length());
        chars.asCharBuffer().put(text);
        try {
            return MessageDigest.getInstance("SHA-256").digest(chars.array());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }
}
