package io.cutline.cluster.state;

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
 */
public record User(
        String verifier, Rights rights, @Added(tag = 0) Set<String> roles) {
    public User {
        roles = Collections.unmodifiableSet(new TreeSet<>(roles));
    }

    public User(String verifier, Rights rights) {
        this(verifier, rights, Set.of());
    }

    User withoutRole(String role) {
        return new User(verifier, rights, Sets.difference(roles, Set.of(role)));
    }
}
