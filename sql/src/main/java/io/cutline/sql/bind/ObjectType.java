package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Whether a value is an object such as a {@code regclass}. To expressions and plans that is just its oid, so this goes beside each
 * column, and the name is looked up only where the value becomes text or is sent to the client. An array of objects has the type of
 * its elements.
 */
enum ObjectType {
    NONE,
    /** An oid that has no name. It is a number to the client, but it has no sign and no arithmetic. */
    OID,
    REGCLASS,
    REGTYPE,
    REGNAMESPACE,
    REGROLE,
    REGPROC,
    /** A number that is an object in some rows only. Which type wins depends on types that are not told apart here. */
    MIXED;

    /** What a cast to this type gives. */
    static ObjectType named(String type) {
        return switch (type) {
            case "oid" -> OID;
            case "regclass", "_regclass" -> REGCLASS;
            case "regtype", "_regtype" -> REGTYPE;
            case "regnamespace", "_regnamespace" -> REGNAMESPACE;
            case "regrole", "_regrole" -> REGROLE;
            case "regproc" -> REGPROC;
            default -> NONE;
        };
    }

    /** Of a choice among values, none of which is a bare literal. */
    static ObjectType common(Stream<ObjectType> types) {
        return types.reduce((a, b) -> a == b ? a : a.isObject() || b.isObject() ? MIXED : OID)
                .orElse(NONE);
    }

    /** Of an array of these. One of plain oids is like any other. */
    ObjectType inArray() {
        return this == OID ? NONE : this;
    }

    boolean isObject() {
        return isOid() && this != OID;
    }

    boolean isOid() {
        return this != NONE;
    }

    String sqlName() {
        if (this == MIXED) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a choice between an object, such as a regclass, and another type is not supported");
        }
        return name().toLowerCase(Locale.ROOT);
    }
}
