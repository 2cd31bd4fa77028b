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
    DATE(Type.TIMESTAMP);

    private final Type sqlType;

    FieldType(Type sqlType) {
        this.sqlType = sqlType;
    }

    public Type sqlType() {
        return sqlType;
    }
}
