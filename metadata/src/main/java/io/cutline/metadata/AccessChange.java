package io.cutline.metadata;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import io.cutline.core.wire.Tag;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** A change to users or roles. As in PostgreSQL, the two share their names. */
public sealed interface AccessChange {
    /** The user or role that changes. */
    String name();

    /** The state afterwards. A refusal is thrown. */
    ClusterState applyTo(ClusterState state);

    /** Whether it is all that a user may change who is no admin: its own password. */
    default boolean setsOnlyPasswordOf(String user) {
        return this instanceof PutUser put && put.name.equals(user) && put.rights.isEmpty() && put.roles.isEmpty();
    }

    /** What a change needs to find under its name. */
    enum Expect {
        @Tag(0)
        ANYTHING,
        @Tag(1)
        NEW,
        @Tag(2)
        EXISTING;

        private void check(String kind, String name, boolean exists) {
            if (this == NEW && exists) {
                throw ErrorCode.ROLE_EXISTS.error(kind, " [", name, "] already exists");
            } else if (this == EXISTING && !exists) {
                throw ErrorCode.ROLE_NOT_FOUND.error("no such ", kind, " [", name, "]");
            }
        }
    }

    /** Makes a user, or replaces what is given of one. */
    @Tag(0)
    record PutUser(
            String name, Expect expect, Optional<String> verifier, Optional<Rights> rights, Optional<Set<String>> roles)
            implements AccessChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            User old = state.users().get(name);
            Expect.NEW.check("role", name, state.roles().containsKey(name));
            expect.check("user", name, old != null);
            if (old == null && (verifier.isEmpty() || (rights.isEmpty() && roles.isEmpty()))) {
                throw ErrorCode.BAD_REQUEST.error(
                        "user [", name, "] is new, and so needs a password, and rights or roles");
            }
            roles.orElse(Set.of()).forEach(role -> requireRole(state, role));
            User base = old == null ? new User("", Rights.NONE) : old;
            return with(
                    state,
                    name,
                    new User(
                            verifier.orElse(base.verifier()),
                            rights.orElse(base.rights()),
                            roles.orElse(base.roles()),
                            base.suspended()));
        }
    }

    @Tag(1)
    record DeleteUser(String name) implements AccessChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            Map<String, User> users = new TreeMap<>(state.users());
            if (users.remove(name) == null) {
                throw ErrorCode.BAD_REQUEST.error("no such user [", name, "]");
            }
            return state.withUsers(users);
        }
    }

    /** Makes a role, or replaces its rights if they are given, and those of its limits that are. */
    @Tag(2)
    record PutRole(String name, Expect expect, Optional<Rights> rights, Map<Limit.Resource, Long> limits)
            implements AccessChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            if (state.users().containsKey(name)) {
                throw ErrorCode.ROLE_EXISTS.error(
                        "[", name, "] is a user, and so cannot be a role or have limits of its own");
            }
            expect.check("role", name, state.roles().containsKey(name));
            Role old = state.roles().getOrDefault(name, Role.EMPTY);
            Map<Limit.Resource, Long> all = new TreeMap<>(old.limits());
            all.putAll(limits);
            return with(state, name, new Role(rights.orElse(old.rights()), all, old.suspended()));
        }
    }

    /** Its members lose its rights and its limits. */
    @Tag(3)
    record DeleteRole(String name) implements AccessChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            requireRole(state, name);
            Map<String, Role> roles = new TreeMap<>(state.roles());
            roles.remove(name);
            return state.withUsers(Maps.transformValues(state.users(), user -> user.withoutRole(name)))
                    .withRoles(roles);
        }
    }

    /** Adds to the rights of a user or a role, or takes from them. */
    @Tag(4)
    record Grant(String name, Rights rights, boolean revoke) implements AccessChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            User user = state.users().get(name);
            if (user != null) {
                return with(
                        state, name, new User(user.verifier(), changed(user.rights()), user.roles(), user.suspended()));
            }
            Role role = requireRole(state, name);
            return with(state, name, new Role(changed(role.rights()), role.limits(), role.suspended()));
        }

        private Rights changed(Rights held) {
            return revoke ? held.minus(rights) : held.plus(rights);
        }
    }

    /** Makes a user a member of a role, or ends that. */
    @Tag(5)
    record GrantRole(String name, String role, boolean revoke) implements AccessChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            requireRole(state, role);
            if (state.roles().containsKey(name)) {
                throw ErrorCode.UNSUPPORTED.error("[", name, "] is a role, and only users can be members of one");
            }
            User user = state.users().get(name);
            Expect.EXISTING.check("user", name, user != null);
            return with(
                    state,
                    name,
                    revoke
                            ? user.withoutRole(role)
                            : new User(
                                    user.verifier(),
                                    user.rights(),
                                    Sets.union(user.roles(), Set.of(role)),
                                    user.suspended()));
        }
    }

    /** Ends the suspension of a user or a role. No other change does, so they can be put right first. */
    @Tag(40)
    record Resume(String name) implements AccessChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            User user = state.users().get(name);
            Role role = state.roles().get(name);
            Expect.EXISTING.check("user or role", name, user != null || role != null);
            return user != null
                    ? with(state, name, user.withSuspended(false))
                    : with(state, name, role.withSuspended(false));
        }
    }

    private static Role requireRole(ClusterState state, String name) {
        Expect.EXISTING.check("role", name, state.roles().containsKey(name));
        return state.roles().get(name);
    }

    private static ClusterState with(ClusterState state, String name, User user) {
        Map<String, User> users = new TreeMap<>(state.users());
        users.put(name, user);
        return state.withUsers(users);
    }

    private static ClusterState with(ClusterState state, String name, Role role) {
        Map<String, Role> roles = new TreeMap<>(state.roles());
        roles.put(name, role);
        return state.withRoles(roles);
    }
}
