package io.cutline.sql;

import io.cutline.core.access.Caller;
import java.util.Map;

/** Opens sessions. One serves a whole node. */
public interface Sessions {
    /**
     * Cheap enough to call for every HTTP request.
     *
     * @param startup the settings that a client sent on connecting, which RESET returns to. It may hold {@code user},
     *     {@code database} and {@code options}
     * @param caller to the session, an index that the caller may not read does not exist
     */
    Session open(Map<String, String> startup, Caller caller);

    /** A session of the node's own, which may read everything. */
    default Session open(Map<String, String> startup) {
        return open(startup, Caller.UNRESTRICTED);
    }
}
