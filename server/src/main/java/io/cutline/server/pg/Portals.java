package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.settings.NodeSetting;
import io.cutline.sql.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** A connection's portals by name. They last until the end of the transaction, unless declared WITH HOLD. */
final class Portals {
    /** A named portal, and the objects of its query that no account of that counts. */
    private static final int BYTES_PER_PORTAL = 2048;

    private final int mostOpen = NodeSetting.SESSION_CURSORS.count();
    private final Map<String, Portal> byName = new HashMap<>();
    private final Session session;
    private long valueBytes;

    Portals(Session session) {
        this.session = session;
    }

    /** Only the unnamed portal may be replaced. One that is refused is closed. */
    void add(String name, Portal portal) {
        try {
            requireFree(name);
            charge(bytesOf(name, portal));
        } catch (RuntimeException e) {
            portal.close();
            throw e;
        }
        byName.put(name, portal);
    }

    private static long bytesOf(String name, Portal portal) {
        return portal.valueBytes()
                + (name.isEmpty()
                        ? 0
                        : BYTES_PER_PORTAL
                                + ObjectVector.widthOf(name)
                                + portal.formats().binary().length);
    }

    private void requireFree(String name) {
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
    }

    /** Gives a reader of parameters something to charge for them, until it is done. */
    <T> T charging(Function<LongConsumer, T> reader) {
        long before = valueBytes;
        try {
            return reader.apply(this::charge);
        } finally {
            charge(before - valueBytes);
        }
    }

    Optional<Portal> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Portal get(String name) {
        return find(name).orElseThrow(() -> ErrorCode.UNKNOWN_PORTAL.error("portal \"", name, "\" does not exist"));
    }

    void close(String name) {
        Optional.ofNullable(byName.remove(name)).ifPresent(portal -> {
            portal.close();
            charge(-bytesOf(name, portal));
        });
    }

    void closeAll() {
        closeIf(_ -> true);
    }

    void closeIf(Predicate<Portal> over) {
        if (!byName.isEmpty()) {
            for (String name : new ArrayList<>(byName.keySet())) {
                if (over.test(byName.get(name))) {
                    close(name);
                }
            }
        }
    }

    /** Also for what else the connection keeps until its transaction ends. */
    void charge(long moreBytes) {
        if (moreBytes != 0) {
            session.chargeParameters(valueBytes + moreBytes);
            valueBytes += moreBytes;
        }
    }
}
