package io.cutline.core.data;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import java.util.List;
import java.util.stream.Stream;

/** The SQL types, which are PostgreSQL's. Each says how a vector stores it and how {@link Vector#get} boxes it. */
public enum Type {
    /** 0 or 1, boxed as Boolean. Every other type stored as a long is boxed as Long. */
    @Tag(0)
    BOOLEAN("boolean", Storage.LONG),
    @Tag(1)
    SMALLINT("smallint", Storage.LONG),
    @Tag(2)
    INTEGER("integer", Storage.LONG),
    /** An integer by another name, which identifies a row of the system catalog. Drivers need to be told that it is one. */
    @Tag(40)
    OID("oid", Storage.LONG),
    @Tag(3)
    BIGINT("bigint", Storage.LONG),
    /** BigDecimal. */
    @Tag(4)
    NUMERIC("numeric", Storage.OBJECT),
    /** Float. No field has this type, so it is not worth a kind of vector of its own. */
    @Tag(12)
    REAL("real", Storage.OBJECT),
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
    UNKNOWN("unknown", Storage.OBJECT),
    /** String, as it was written. */
    @Tag(13)
    JSON("json", Storage.OBJECT),
    /** String, as PostgreSQL writes it. Nothing may compare two, since their texts have another order. */
    @Since(9)
    @Tag(42)
    JSONB("jsonb", Storage.OBJECT),
    /** Microseconds since midnight, up to a whole day. */
    @Since(9)
    @Tag(43)
    TIME("time without time zone", Storage.LONG),

    // Each of these is boxed as a SqlArray.
    @Tag(14)
    BOOLEAN_ARRAY(BOOLEAN),
    @Tag(15)
    SMALLINT_ARRAY(SMALLINT),
    @Tag(16)
    INTEGER_ARRAY(INTEGER),
    @Tag(41)
    OID_ARRAY(OID),
    @Tag(17)
    BIGINT_ARRAY(BIGINT),
    @Tag(18)
    NUMERIC_ARRAY(NUMERIC),
    @Tag(19)
    REAL_ARRAY(REAL),
    @Tag(20)
    DOUBLE_ARRAY(DOUBLE),
    @Tag(21)
    TEXT_ARRAY(TEXT),
    @Tag(22)
    DATE_ARRAY(DATE),
    @Tag(23)
    TIMESTAMP_ARRAY(TIMESTAMP),
    @Tag(24)
    TIMESTAMPTZ_ARRAY(TIMESTAMPTZ),
    @Tag(25)
    INTERVAL_ARRAY(INTERVAL),
    @Since(9)
    @Tag(44)
    TIME_ARRAY(TIME);

    private static final List<Type> ARRAYS =
            Stream.of(values()).filter(Type::isArray).toList();

    public enum Storage {
        LONG,
        DOUBLE,
        OBJECT
    }

    private final String sqlName;
    private final Storage storage;

    /** Null unless it is an array. */
    private final Type element;

    Type(String sqlName, Storage storage) {
        this.sqlName = sqlName;
        this.storage = storage;
        this.element = null;
    }

    Type(Type element) {
        this.sqlName = element.sqlName + "[]";
        this.storage = Storage.OBJECT;
        this.element = element;
    }

    public String sqlName() {
        return sqlName;
    }

    public Storage storage() {
        return storage;
    }

    public boolean isInteger() {
        return this == SMALLINT || this == INTEGER || this == OID || this == BIGINT;
    }

    public boolean isNumber() {
        return isInteger() || this == NUMERIC || this == REAL || this == DOUBLE;
    }

    /** Whether equal values can still be told apart, as 0 and -0, 1.0 and 1.00, or a month and 30 days can. */
    public boolean hasSpellings() {
        return switch (this) {
            case REAL, DOUBLE, NUMERIC, INTERVAL -> true;
            case BOOLEAN, SMALLINT, INTEGER, OID, BIGINT, TEXT, DATE, TIMESTAMP, TIMESTAMPTZ, UNKNOWN, JSON -> false;
            case JSONB, TIME -> false;
            case BOOLEAN_ARRAY,
                    SMALLINT_ARRAY,
                    INTEGER_ARRAY,
                    OID_ARRAY,
                    BIGINT_ARRAY,
                    NUMERIC_ARRAY,
                    REAL_ARRAY,
                    DOUBLE_ARRAY,
                    TEXT_ARRAY,
                    DATE_ARRAY,
                    TIMESTAMP_ARRAY,
                    TIMESTAMPTZ_ARRAY,
                    INTERVAL_ARRAY,
                    TIME_ARRAY -> element.hasSpellings();
        };
    }

    public boolean isJson() {
        return this == JSON || this == JSONB;
    }

    public boolean isTimestamp() {
        return this == TIMESTAMP || this == TIMESTAMPTZ;
    }

    public static List<Type> arrays() {
        return ARRAYS;
    }

    public boolean isArray() {
        return element != null;
    }

    /** The type of an array's elements. Any other type gives itself. */
    public Type scalar() {
        return element == null ? this : element;
    }

    /** The type of an array of these. */
    public Type array() {
        for (Type array : ARRAYS) {
            if (array.element == this) {
                return array;
            }
        }
        throw ErrorCode.UNSUPPORTED.error(
                isArray() ? "an array of more than one dimension" : "an array of " + sqlName, " is not supported");
    }
}
