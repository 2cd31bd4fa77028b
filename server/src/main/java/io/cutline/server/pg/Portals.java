package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import io.cutline.core.settings.NodeSetting;
import io.cutline.sql.Session;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A connection's portals by name. They last until the end of the transaction. */
final class Portals {
    private final int mostOpen = NodeSetting.SESSION_CURSORS.count();
    private final Map<String, Portal> byName = new HashMap<>();
    private final Session session;
    private long valueBytes;

    Portals(Session session) {
        this.session = session;
    }

    /** Only the unnamed portal may be replaced. */
    void add(String name, Portal portal) {
        if (name.isEmpty()) {
            close(name);
        } else if (byName.containsKey(name)) {
            throw ErrorCode.DUPLICATE_PORTAL.error("portal \"", name, "\" already exists");
        } else if (byName.size() >= mostOpen) {
            throw ErrorCode.TOO_LARGE.error(
                    "this session has as many open cursors as ",
                    NodeSetting.SESSION_CURSORS.key(),
                    " allows (",
                    mostOpen,
                    ")");
        }
        charge(portal.valueBytes());
        byName.put(name, portal);
    }

    Portal get(String name) {
        return Optional.ofNullable(byName.get(name))
                .orElseThrow(() -> ErrorCode.UNKNOWN_PORTAL.error("portal \"", name, "\" does not exist"));
    }

    void close(String name) {
        Optional.ofNullable(byName.remove(name)).ifPresent(portal -> {
            portal.close();
            charge(-portal.valueBytes());
        });
    }

    void closeAll() {
        byName.values().forEach(Portal::close);
        byName.clear();
        charge(-valueBytes);
    }

    private void charge(long moreBytes) {
        if (moreBytes != 0) {
            session.chargeParameters(valueBytes + moreBytes);
            valueBytes += moreBytes;
        }
    }
}
