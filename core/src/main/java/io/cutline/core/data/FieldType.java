package io.cutline.core.data;

import io.cutline.core.wire.Tag;

/** The types that a mapping may give a field. */
public enum FieldType {
    @Tag(0)
    KEYWORD(Type.TEXT),
    @Tag(1)
    TEXT(Type.TEXT),
    @Tag(2)
    LONG(Type.BIGINT),
    @Tag(3)
    INTEGER(Type.INTEGER),
    @Tag(4)
    DOUBLE(Type.DOUBLE),
    @Tag(5)
    BOOLEAN(Type.BOOLEAN),
    @Tag(6)
    DATE(Type.TIMESTAMPTZ),
    @Tag(7)
    SHORT(Type.SMALLINT),
    @Tag(8)
    BYTE(Type.SMALLINT),
    /** As far as a bigint reaches. */
    @Tag(9)
    UNSIGNED_LONG(Type.BIGINT),
    /** Not rounded to a float's precision, so that 0.1 in a document equals 0.1 in a query. */
    @Tag(10)
    FLOAT(Type.DOUBLE),
    @Tag(11)
    HALF_FLOAT(Type.DOUBLE),
    @Tag(12)
    SCALED_FLOAT(Type.DOUBLE),
    /** To the microsecond. */
    @Tag(13)
    DATE_NANOS(Type.TIMESTAMPTZ),
    /** As it was written. */
    @Tag(14)
    IP(Type.TEXT),
    @Tag(15)
    WILDCARD(Type.TEXT),
    @Tag(16)
    MATCH_ONLY_TEXT(Type.TEXT),
    /** Objects, each a row of a {@link Table} of their own. Its value is their number, and no query names it. */
    @Tag(17)
    NESTED(Type.INTEGER);

    private final Type sqlType;

    FieldType(Type sqlType) {
        this.sqlType = sqlType;
    }

    public Type sqlType() {
        return sqlType;
    }

    /** Whether it is indexed by its words. */
    public boolean isFullText() {
        return this == TEXT || this == MATCH_ONLY_TEXT;
    }

    /** The type that a column stands for unless it names its field: the first that gives such a column. */
    static FieldType plain(Type sqlType, boolean fullText) {
        for (FieldType type : values()) {
            if (type.sqlType == sqlType && type.isFullText() == fullText) {
                return type;
            }
        }
        throw new IllegalArgumentException("no field gives a column of " + sqlType);
    }
}
