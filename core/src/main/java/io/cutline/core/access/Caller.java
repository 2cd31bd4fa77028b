package io.cutline.core.access;

import com.google.common.collect.ImmutableMap;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Team;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Whoever sent a request or opened a session.
 *
 * @param rights asked at each check, so that a change reaches connections that are open
 * @param loginHolds false once the user is deleted or has another password. The name then proves nothing
 * @param limits asked like the rights. Of each resource, the strictest among the caller's roles
 * @param catchUp completes once the others have every acknowledged change, or fails with UNAVAILABLE. That takes a peer's reply
 */
public record Caller(
        String name,
        Supplier<Rights> rights,
        BooleanSupplier loginHolds,
        Supplier<Map<Limit.Resource, Limit>> limits,
        Supplier<CompletableFuture<Void>> catchUp,
        Audit audit) {
    /** The node itself, and every client of a cluster without security. */
    public static final Caller UNRESTRICTED = new Caller("cutline", () -> Rights.ALL);

    /** One that is never behind. */
    public Caller(
            String name,
            Supplier<Rights> rights,
            BooleanSupplier loginHolds,
            Supplier<Map<Limit.Resource, Limit>> limits,
            Audit audit) {
        this(name, rights, loginHolds, limits, () -> CompletableFuture.completedFuture(null), audit);
    }

    /** One without limits, whom nobody audits. */
    public Caller(String name, Supplier<Rights> rights, BooleanSupplier loginHolds) {
        this(name, rights, loginHolds, Map::of, Audit.NONE);
    }

    /** Likewise, and whose login cannot end. */
    public Caller(String name, Supplier<Rights> rights) {
        this(name, rights, () -> true);
    }

    public Caller auditedBy(Audit other) {
        return new Caller(name, rights, loginHolds, limits, catchUp, other);
    }

    /** Whether what the user of this name does is this caller's own. */
    public boolean isUser(String user) {
        return name.equals(user) && loginHolds.getAsBoolean();
    }

    public Optional<Limit> limit(Limit.Resource resource) {
        return Optional.ofNullable(limits.get().get(resource));
    }

    /** Whose share of the cores this caller uses. Without security all are one user, so there the application's name decides. */
    public Team team(String application) {
        return limit(Limit.Resource.CPU_SHARE)
                .map(share -> Team.Kind.ROLE.named(share.role(), (int) share.value()))
                .orElseGet(() -> rights.equals(UNRESTRICTED.rights)
                        ? Team.Kind.APPLICATION.named(application, 1)
                        : Team.Kind.USER.named(name, 1));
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
        requireBehind(index, right, index);
    }

    /** Likewise, for an index that the caller knows by what may be an alias. The error does not name an index that is hidden. */
    public void requireBehind(String asked, Right right, String index) {
        if (!may(right, index)) {
            auditDenial(right, index);
            String what = asked.equals(index) || may(Right.MONITOR, index) ? "[" + index : "an index of [" + asked;
            throw ErrorCode.FORBIDDEN.error("user [", name, "] lacks the ", right.label(), " right on ", what, "]");
        }
    }

    public void auditDenial(Right right, String index) {
        audit.log(Audit.Event.DENIED, ImmutableMap.of("right", right.label(), "index", index));
    }
}
