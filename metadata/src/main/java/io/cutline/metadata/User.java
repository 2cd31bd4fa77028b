package io.cutline.metadata;

import com.google.common.collect.Sets;
import io.cutline.core.access.Rights;
import io.cutline.core.wire.Added;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * Someone who may log in.
 *
 * @param verifier the salted hash of the password, which the cluster keeps and does not read
 * @param rights its own, apart from those of its roles
 * @param suspended by a loss of metadata, which may have undone changes to this user. Such a one cannot log in, and has no rights
 */
public record User(
        String verifier,
        Rights rights,
        @Added(tag = 0) Set<String> roles,
        @Added(tag = 3) boolean suspended) {
    public User {
        roles = Collections.unmodifiableSet(new TreeSet<>(roles));
    }

    public User(String verifier, Rights rights) {
        this(verifier, rights, Set.of(), false);
    }

    User withSuspended(boolean now) {
        return new User(verifier, rights, roles, now);
    }

    User withoutRole(String role) {
        return new User(verifier, rights, Sets.difference(roles, Set.of(role)), suspended);
    }
}
