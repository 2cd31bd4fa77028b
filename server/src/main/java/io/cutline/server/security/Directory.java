package io.cutline.server.security;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.Admin;
import io.cutline.sql.Accounts;
import java.util.List;
import java.util.Set;

/** The one way by which users and roles change, from REST and from SQL. A password is hashed here, and goes no further. */
public record Directory(Users users, Admin admin) implements Accounts {
    @Override
    public String hash(String password) {
        if (password.startsWith("SCRAM-SHA-256$") || password.matches("md5[0-9a-f]{32}")) {
            // PostgreSQL would keep it as the hash that it is. Taken for a password, it would lock its user out.
            throw ErrorCode.UNSUPPORTED.error("a password cannot be given as a hash");
        }
        return Verifier.of(password).format();
    }

    @Override
    public Set<String> allTables() {
        return new GrantCheck(users.all()).tables();
    }

    @Override
    public void change(Caller caller, List<AccessChange> changes) {
        changes.forEach(change -> requireChangeable(change.name()));

        boolean deletes = changes.stream()
                .anyMatch(change ->
                        change instanceof AccessChange.DeleteUser || change instanceof AccessChange.DeleteRole);
        if (deletes && changes.stream().map(AccessChange::name).distinct().noneMatch(users::mayExist)) {
            // This may repeat a deletion that not every node had heard of, which "no such user" would seem to confirm.
            users.awaitKnown();
        }
        admin.changeAccess(effective(changes), users.authorOf(caller)).join();
        // Also for a new name: a node may still know an earlier user of it, whose deletion it has yet to hear of.
        users.awaitKnown();
    }

    private List<AccessChange> effective(List<AccessChange> changes) {
        return changes.stream().anyMatch(change -> GrantCheck.rightsIn(change).isPresent())
                ? changes.stream().map(new GrantCheck(users.all())::effective).toList()
                : changes;
    }

    /** Ends the suspension of users and roles, all or none. That takes nothing away, so it waits for no node. */
    public void resume(Caller caller, List<String> names) {
        names.forEach(this::requireChangeable);
        admin.changeAccess(
                        names.stream()
                                .<AccessChange>map(AccessChange.Resume::new)
                                .toList(),
                        users.authorOf(caller))
                .join();
    }

    private void requireChangeable(String name) {
        Users.checkName(name);
        if (users.isFirst(name)) {
            throw ErrorCode.BAD_REQUEST.error("[", name, "] is the first user, whom only `cutline security` changes");
        }
    }
}
