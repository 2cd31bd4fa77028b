package io.cutline.sql;

import java.util.Map;

/** Opens sessions. One serves a whole node. */
public interface Sessions {
    /**
     * Cheap enough to call for every HTTP request.
     *
     * @param startup the settings that a client sent on connecting, which RESET returns to. It may hold {@code user},
     *     {@code database} and {@code options}
     */
    Session open(Map<String, String> startup);
}
