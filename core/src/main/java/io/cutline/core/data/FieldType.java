package io.cutline.core.data;

/** The types that a mapping may give a field. */
public enum FieldType {
    KEYWORD(Type.TEXT),
    TEXT(Type.TEXT),
    LONG(Type.BIGINT),
    INTEGER(Type.INTEGER),
    DOUBLE(Type.DOUBLE),
    BOOLEAN(Type.BOOLEAN),
    DATE(Type.TIMESTAMP);

    private final Type sqlType;

    FieldType(Type sqlType) {
        this.sqlType = sqlType;
    }

    public Type sqlType() {
        return sqlType;
    }
}
