package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * What PostgreSQL's type of a value says, and the engine's does not: whether it is an object such as a {@code regclass}, and where an
 * array's places begin. To expressions and plans an object is just its oid, so this goes beside each column, and the name is looked up only
 * where the value becomes text or is sent to the client. An array of objects has the kind of its elements.
 */
record ObjectType(Kind kind, FirstPlace firstPlace) {
    static final ObjectType NONE = of(Kind.NONE);
    static final ObjectType OID = of(Kind.OID);
    static final ObjectType REGTYPE = of(Kind.REGTYPE);
    static final ObjectType REGPROC = of(Kind.REGPROC);

    /** One of the catalog's vectors, such as {@code indkey}. */
    static final ObjectType VECTOR = new ObjectType(Kind.NONE, FirstPlace.ZERO_OF_A_VECTOR);

    enum Kind {
        NONE,
        /** An oid that has no name. It is a number to the client, but it has no sign and no arithmetic. */
        OID,
        REGCLASS,
        REGTYPE,
        REGNAMESPACE,
        REGROLE,
        REGPROC,
        /** A number that is an object in some rows only. Which type wins depends on types that are not told apart here. */
        MIXED
    }

    enum FirstPlace {
        /** As all the engine's arrays count. */
        ONE,
        /** A vector that has not been cast to an array, and so has a text of its own. */
        ZERO_OF_A_VECTOR,
        ZERO,
        /** Of an array that was made of a vector. Its places are refused. */
        EITHER
    }

    private static ObjectType of(Kind kind) {
        return new ObjectType(kind, FirstPlace.ONE);
    }

    /** What a cast to this type gives. */
    static ObjectType named(String type) {
        return of(
                switch (type) {
                    case "oid" -> Kind.OID;
                    case "regclass", "_regclass" -> Kind.REGCLASS;
                    case "regtype", "_regtype" -> Kind.REGTYPE;
                    case "regnamespace", "_regnamespace" -> Kind.REGNAMESPACE;
                    case "regrole", "_regrole" -> Kind.REGROLE;
                    case "regproc" -> Kind.REGPROC;
                    default -> Kind.NONE;
                });
    }

    /** Of a choice among values, none of which is a bare literal. */
    static ObjectType common(Stream<ObjectType> types) {
        return types.reduce((a, b) -> new ObjectType(
                        a.kind == b.kind ? a.kind : a.isObject() || b.isObject() ? Kind.MIXED : Kind.OID,
                        a.firstPlace == b.firstPlace
                                ? a.firstPlace
                                : a.isFromZero() && b.isFromZero() ? FirstPlace.ZERO : FirstPlace.EITHER))
                .orElse(NONE);
    }

    /** Of an array of these, or of an element or a slice of this array. One of plain oids is like any other. */
    ObjectType inArray() {
        return isObject() ? of(kind) : NONE;
    }

    ObjectType withPlacesOf(ObjectType array) {
        return new ObjectType(kind, array.firstPlace);
    }

    /** Of a value that may also be an array that counts from 1, such as a literal, or what is joined to this one where that is empty. */
    ObjectType orFromOne() {
        return isFromZero() ? new ObjectType(kind, FirstPlace.EITHER) : this;
    }

    /** Whether the places of this array count from 0. */
    boolean countsFromZero() {
        if (firstPlace == FirstPlace.EITHER) {
            throw ErrorCode.UNSUPPORTED.error(
                    "places in an array that is made of a vector, such as indkey, are not supported");
        }
        return isFromZero();
    }

    private boolean isFromZero() {
        return firstPlace == FirstPlace.ZERO || firstPlace == FirstPlace.ZERO_OF_A_VECTOR;
    }

    /** After a cast to an array. */
    ObjectType asArray() {
        return isFromZero() ? new ObjectType(kind, FirstPlace.ZERO) : this;
    }

    boolean isObject() {
        return isOid() && kind != Kind.OID;
    }

    boolean isOid() {
        return kind != Kind.NONE;
    }

    String sqlName() {
        if (kind == Kind.MIXED) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a choice between an object, such as a regclass, and another type is not supported");
        }
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
