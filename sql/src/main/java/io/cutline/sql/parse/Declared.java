package io.cutline.sql.parse;

/** What a client declared a parameter to be, where that is a type of PostgreSQL's that is held as another here. */
public enum Declared {
    /** The type that it is held as. */
    PLAIN,
    CHAR,
    VARCHAR,
    NAME,
    OID
}
