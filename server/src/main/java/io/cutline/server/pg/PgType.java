package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.sql.parse.Declared;
import java.util.Arrays;
import java.util.Optional;

/** The types that may be named on the wire, each with the SQL type that it is read as. Results use the first of each. */
enum PgType {
    BOOL(16, 1, Type.BOOLEAN),
    INT2(21, 2, Type.SMALLINT),
    INT4(23, 4, Type.INTEGER),
    INT8(20, 8, Type.BIGINT),
    NUMERIC(1700, -1, Type.NUMERIC),
    FLOAT8(701, 8, Type.DOUBLE),
    TEXT(25, -1, Type.TEXT),
    DATE(1082, 4, Type.DATE),
    TIMESTAMP(1114, 8, Type.TIMESTAMP),
    TIMESTAMPTZ(1184, 8, Type.TIMESTAMPTZ),
    INTERVAL(1186, 16, Type.INTERVAL),
    FLOAT4(700, 4, Type.REAL),
    JSON(114, -1, Type.JSON),
    JSONB(3802, -1, Type.JSONB),
    TIME(1083, 8, Type.TIME),
    OID(26, 4, Type.OID),
    VARCHAR(1043, -1, Type.TEXT),
    BPCHAR(1042, -1, Type.TEXT),
    NAME(19, -1, Type.TEXT),
    BOOL_ARRAY(1000, BOOL),
    INT2_ARRAY(1005, INT2),
    INT4_ARRAY(1007, INT4),
    INT8_ARRAY(1016, INT8),
    NUMERIC_ARRAY(1231, NUMERIC),
    FLOAT8_ARRAY(1022, FLOAT8),
    TEXT_ARRAY(1009, TEXT),
    DATE_ARRAY(1182, DATE),
    TIMESTAMP_ARRAY(1115, TIMESTAMP),
    TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
    INTERVAL_ARRAY(1187, INTERVAL),
    FLOAT4_ARRAY(1021, FLOAT4),
    OID_ARRAY(1028, OID),
    TIME_ARRAY(1183, TIME),
    VARCHAR_ARRAY(1015, VARCHAR),
    BPCHAR_ARRAY(1014, BPCHAR),
    NAME_ARRAY(1003, NAME);

    /** Binary dates and timestamps count from 2000. */
    static final long EPOCH_DAYS = 10_957;

    static final long EPOCH_MICROS = EPOCH_DAYS * 86_400_000_000L;

    /** The first byte of a binary jsonb. Its text follows. */
    static final int JSONB_VERSION = 1;

    private static final int UNKNOWN_OID = 705;

    private final int oid;
    private final int length;
    private final Type type;

    PgType(int oid, PgType element) {
        this(oid, -1, element.type.array());
    }

    PgType(int oid, int length, Type type) {
        this.oid = oid;
        this.length = length;
        this.type = type;
    }

    /** Empty if the client leaves the type to us. */
    static Optional<PgType> declared(int oid) {
        if (oid == 0 || oid == UNKNOWN_OID) {
            return Optional.empty();
        }
        return Optional.of(Arrays.stream(values())
                .filter(candidate -> candidate.oid == oid)
                .findFirst()
                .orElseThrow(
                        () -> ErrorCode.UNSUPPORTED.error("the parameter type with OID ", oid, " is not supported")));
    }

    static PgType of(Type type) {
        for (PgType candidate : values()) {
            if (candidate.type == type) {
                return candidate;
            }
        }
        return TEXT;
    }

    Declared declared() {
        return switch (this) {
            case OID -> Declared.OID;
            case VARCHAR -> Declared.VARCHAR;
            case BPCHAR -> Declared.CHAR;
            case NAME -> Declared.NAME;
            default -> Declared.PLAIN;
        };
    }

    int oid() {
        return oid;
    }

    /** Of the binary form, or -1 if it varies. */
    int length() {
        return length;
    }

    Type type() {
        return type;
    }
}
