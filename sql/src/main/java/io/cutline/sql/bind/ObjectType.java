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
    MIXED,
    /** One of the catalog's vectors, such as {@code indkey}. Its places count from 0, where the engine's arrays count from 1. */
    VECTOR,
    /** An array that was made of a vector, and may count from either. Its places are refused. */
    MAYBE_VECTOR;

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
        return types.reduce((a, b) -> a == b
                        ? a
                        : a.mayCountFromZero() || b.mayCountFromZero()
                                ? MAYBE_VECTOR
                                : a.isObject() || b.isObject() ? MIXED : OID)
                .orElse(NONE);
    }

    /** Of an array of these. One of plain oids is like any other. */
    ObjectType inArray() {
        return this == OID || mayCountFromZero() ? NONE : this;
    }

    /** Of an array that keeps the first place of this one, unless that is empty or NULL. */
    ObjectType extended() {
        return mayCountFromZero() ? MAYBE_VECTOR : NONE;
    }

    boolean mayCountFromZero() {
        return this == VECTOR || this == MAYBE_VECTOR;
    }

    /** Whether the places of this array count from 0. */
    boolean countsFromZero() {
        if (this == MAYBE_VECTOR) {
            throw ErrorCode.UNSUPPORTED.error(
                    "places in an array that is made of a vector, such as indkey, are not supported");
        }
        return this == VECTOR;
    }

    boolean isObject() {
        return isOid() && this != OID;
    }

    boolean isOid() {
        return this != NONE && !mayCountFromZero();
    }

    String sqlName() {
        if (this == MIXED) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a choice between an object, such as a regclass, and another type is not supported");
        }
        return name().toLowerCase(Locale.ROOT);
    }
}
