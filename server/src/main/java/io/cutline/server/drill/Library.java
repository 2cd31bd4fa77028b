package io.cutline.server.drill;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The made-up data: a library's loans, books and readers, with every type of field, some nulls, and skewed keys. */
enum Library {
    LOANS(20_000, 8),
    BOOKS(4_000, 4),
    READERS(1_000, 4);

    /** Every table has the same fields, so that any query can be asked of any of them. */
    static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("isbn", FieldType.KEYWORD),
            new Mapping.Field("card", FieldType.LONG),
            new Mapping.Field("shelf", FieldType.KEYWORD),
            new Mapping.Field("state", FieldType.KEYWORD),
            new Mapping.Field("title", FieldType.TEXT),
            new Mapping.Field("fee", FieldType.LONG),
            new Mapping.Field("pages", FieldType.INTEGER),
            new Mapping.Field("weight", FieldType.DOUBLE),
            new Mapping.Field("rare", FieldType.BOOLEAN),
            new Mapping.Field("due", FieldType.DATE)));

    static final int SHELVES = 30;
    static final int STATES = 4;
    static final int WORDS = 500;
    static final Instant FIRST_DUE = Instant.parse("2020-01-01T00:00:00Z");
    static final int DUE_SECONDS = 30_000_000;

    final int rows;
    final int shards;

    Library(int rows, int shards) {
        this.rows = rows;
        this.shards = shards;
    }

    String table() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** A book has its own isbn and a reader its own card. Other rows refer to one. */
    String source(int row, RandomGenerator random) {
        int isbn = this == BOOKS ? row : skewed(BOOKS.rows + 50, random);
        int card = this == READERS ? row : skewed(READERS.rows + 10, random);
        return "{\"isbn\":" + orNull("\"978-0-00-" + isbn + "\"", random)
                + ",\"card\":" + card
                + ",\"shelf\":\"s" + skewed(SHELVES, random)
                + "\",\"state\":\"t" + skewed(STATES, random)
                + "\",\"title\":\"w" + random.nextInt(WORDS) + " w" + random.nextInt(WORDS)
                + "\",\"fee\":" + skewed(1_000_000, random)
                + ",\"pages\":" + orNull(String.valueOf(random.nextInt(1000)), random)
                + ",\"weight\":" + random.nextInt(100) / 10.0
                + ",\"rare\":" + random.nextBoolean()
                + ",\"due\":\"" + FIRST_DUE.plusSeconds(random.nextInt(DUE_SECONDS)) + "\"}";
    }

    static int skewed(int bound, RandomGenerator random) {
        return (int) (bound * Math.pow(random.nextDouble(), 3));
    }

    private static String orNull(String value, RandomGenerator random) {
        return random.nextInt(100) == 0 ? "null" : value;
    }
}
