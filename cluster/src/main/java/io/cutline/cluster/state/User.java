package io.cutline.cluster.state;

import io.cutline.core.access.Rights;
import io.cutline.core.wire.Added;

/**
 * Someone who may log in.
 *
 * @param verifier the salted hash of the password, which the cluster keeps and does not read
 * @param suspended by a loss of metadata, which may have undone changes to this user. Such a one cannot log in, and has no rights
 */
public record User(
        String verifier, Rights rights, @Added(tag = 3) boolean suspended) {
    public User(String verifier, Rights rights) {
        this(verifier, rights, false);
    }

    public User withSuspended(boolean now) {
        return new User(verifier, rights, now);
    }
}
