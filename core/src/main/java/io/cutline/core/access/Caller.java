package io.cutline.core.access;

import com.google.common.collect.ImmutableMap;
import io.cutline.core.ErrorCode;
<<<<<<< HEAD
import java.util.function.BooleanSupplier;
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
import java.util.Map;
import java.util.Optional;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
import java.util.function.Supplier;

/**
 * Whoever sent a request or opened a session.
 *
 * @param rights asked at each check, so that a change reaches connections that are open
<<<<<<< HEAD
 * @param loginHolds false once the user is deleted or has another password. The name then proves nothing
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
 * @param limits likewise. Of each resource, the strictest among the caller's roles
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
 */
<<<<<<< HEAD
public record Caller(String name, Supplier<Rights> rights, BooleanSupplier loginHolds) {
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
public record Caller(String name, Supplier<Rights> rights) {
=======
public record Caller(String name, Supplier<Rights> rights, Supplier<Map<Limit.Resource, Limit>> limits, Audit audit) {
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
    /** The node itself, and every client of a cluster without security. */
    public static final Caller UNRESTRICTED = new Caller("cutline", () -> Rights.ALL);

<<<<<<< HEAD
    /** One whose login cannot end. */
    public Caller(String name, Supplier<Rights> rights) {
        this(name, rights, () -> true);
    }

    /** Whether what the other does is this caller's own. */
    public boolean isSameUser(Caller other) {
        return name.equals(other.name) && loginHolds.getAsBoolean();
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
    /** One without limits, whom nobody audits. */
    public Caller(String name, Supplier<Rights> rights) {
        this(name, rights, Map::of, Audit.NONE);
    }

    public Caller auditedBy(Audit other) {
        return new Caller(name, rights, limits, other);
    }

    public Optional<Limit> limit(Limit.Resource resource) {
        return Optional.ofNullable(limits.get().get(resource));
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
    }

    public boolean may(Right right, String index) {
        return rights.get().allow(right, index);
    }

    /** An admin of every index also manages nodes and users. */
    public boolean isClusterAdmin() {
        return may(Right.ADMIN, Rights.EVERY_INDEX);
    }

    /** Throws FORBIDDEN, whether or not the index exists, and puts that on record. */
    public void require(Right right, String index) {
        if (!may(right, index)) {
            auditDenial(right, index);
            throw ErrorCode.FORBIDDEN.error("user [", name, "] lacks the ", right.label(), " right on [", index, "]");
        }
    }

    public void auditDenial(Right right, String index) {
        audit.log(Audit.Event.DENIED, ImmutableMap.of("right", right.label(), "index", index));
    }
}
