package io.cutline.core.access;

import io.cutline.core.ErrorCode;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Whoever sent a request or opened a session.
 *
 * @param rights asked at each check, so that a change reaches connections that are open
 * @param loginHolds false once the user is deleted or has another password. The name then proves nothing
 */
public record Caller(String name, Supplier<Rights> rights, BooleanSupplier loginHolds) {
    /** The node itself, and every client of a cluster without security. */
    public static final Caller UNRESTRICTED = new Caller("cutline", () -> Rights.ALL);

    /** One whose login cannot end. */
    public Caller(String name, Supplier<Rights> rights) {
        this(name, rights, () -> true);
    }

    /** Whether what the other does is this caller's own. */
    public boolean isSameUser(Caller other) {
        return name.equals(other.name) && loginHolds.getAsBoolean();
    }

    public boolean may(Right right, String index) {
        return rights.get().allow(right, index);
    }

    /** An admin of every index also manages nodes and users. */
    public boolean isClusterAdmin() {
        return may(Right.ADMIN, Rights.EVERY_INDEX);
    }

    /** Throws FORBIDDEN, whether or not the index exists. */
    public void require(Right right, String index) {
        if (!may(right, index)) {
            throw ErrorCode.FORBIDDEN.error("user [", name, "] lacks the ", right.label(), " right on [", index, "]");
        }
    }
}
