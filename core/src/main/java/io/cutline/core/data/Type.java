package io.cutline.core.data;

import io.cutline.core.wire.Tag;

/** The SQL types, which are PostgreSQL's. Each says how a vector stores it and how {@link Vector#get} boxes it. */
public enum Type {
    /** 0 or 1, boxed as Boolean. Every other type stored as a long is boxed as Long. */
    @Tag(0)
    BOOLEAN("boolean", Storage.LONG),
    @Tag(1)
    SMALLINT("smallint", Storage.LONG),
    @Tag(2)
    INTEGER("integer", Storage.LONG),
    @Tag(3)
    BIGINT("bigint", Storage.LONG),
    /** BigDecimal. */
    @Tag(4)
    NUMERIC("numeric", Storage.OBJECT),
    @Tag(5)
    DOUBLE("double precision", Storage.DOUBLE),
    /** String, ordered by code point as the C collation does, which is not the order of String.compareTo. */
    @Tag(6)
    TEXT("text", Storage.OBJECT),
    /** Days since 1970. */
    @Tag(7)
    DATE("date", Storage.LONG),
    /** Microseconds since 1970. */
    @Tag(8)
    TIMESTAMP("timestamp without time zone", Storage.LONG),
    /** An instant, in microseconds since 1970 began in UTC. */
    @Tag(9)
    TIMESTAMPTZ("timestamp with time zone", Storage.LONG),
    /** {@link Interval}. */
    @Tag(10)
    INTERVAL("interval", Storage.OBJECT),
    /** A string literal, NULL or parameter whose context has yet to give it a type. No plan holds one. */
    @Tag(11)
    UNKNOWN("unknown", Storage.OBJECT);

    public enum Storage {
        LONG,
        DOUBLE,
        OBJECT
    }

    private final String sqlName;
    private final Storage storage;

    Type(String sqlName, Storage storage) {
        this.sqlName = sqlName;
        this.storage = storage;
    }

    public String sqlName() {
        return sqlName;
    }

    public Storage storage() {
        return storage;
    }

    public boolean isInteger() {
        return this == SMALLINT || this == INTEGER || this == BIGINT;
    }

    public boolean isNumber() {
        return isInteger() || this == NUMERIC || this == DOUBLE;
    }

    /** Whether equal values can still be told apart, as 0 and -0, 1.0 and 1.00, or a month and 30 days can. */
    public boolean hasSpellings() {
        return this == DOUBLE || this == NUMERIC || this == INTERVAL;
    }

    public boolean isTimestamp() {
        return this == TIMESTAMP || this == TIMESTAMPTZ;
    }
}
