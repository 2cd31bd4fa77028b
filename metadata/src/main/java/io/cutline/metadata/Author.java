package io.cutline.metadata;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;

/**
 * The login on whose word a user or a role is changed. It is judged in the metadata's log, since a change that was allowed when it was sent
 * may get there after the one that took its sender's password away.
 *
 * @param verifier that of the password with which it logged in
 */
public record Author(String name, String verifier) {
    /** Throws unless the login still holds. */
    public Caller in(ClusterState state) {
        User user = state.users().get(name);
        if (user == null || user.suspended() || !user.verifier().equals(verifier)) {
            throw ErrorCode.UNAUTHENTICATED.error(
                    "user [", name, "] has been deleted or suspended, or has another password");
        }
        return new Caller(name, Access.of(user, state.roles())::rights);
    }
}
