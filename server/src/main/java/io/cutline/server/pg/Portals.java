package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A connection's portals by name. They last until the end of the transaction. */
final class Portals {
    private static final int MAX_OPEN = 1000;

    private final Map<String, Portal> byName = new HashMap<>();

    /** Only the unnamed portal may be replaced. */
    void add(String name, Portal portal) {
        if (name.isEmpty()) {
            close(name);
        } else if (byName.containsKey(name)) {
            throw ErrorCode.DUPLICATE_PORTAL.error("portal \"", name, "\" already exists");
        } else if (byName.size() >= MAX_OPEN) {
            throw ErrorCode.TOO_LARGE.error("a connection may have at most ", MAX_OPEN, " open portals");
        }
        byName.put(name, portal);
    }

    Portal get(String name) {
        return Optional.ofNullable(byName.get(name))
                .orElseThrow(() -> ErrorCode.UNKNOWN_PORTAL.error("portal \"", name, "\" does not exist"));
    }

    void close(String name) {
        Optional.ofNullable(byName.remove(name)).ifPresent(Portal::close);
    }

    void closeAll() {
        byName.values().forEach(Portal::close);
        byName.clear();
    }
}
