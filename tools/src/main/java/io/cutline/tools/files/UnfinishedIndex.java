package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;

/**
 * An index that a restore fills. Nodes let nobody read it, and take only the writes that have its key.
 *
 * @param key empty from a node of an earlier version, which goes by the name alone
 */
record UnfinishedIndex(RemoteIndex remote, String key) {
    private static final int KEYS_HOLD_SINCE = 8;

    /** It has no field yet. */
    static UnfinishedIndex create(RemoteIndex remote, Object settings) {
        ObjectNode definition = RemoteIndex.definition(settings, Map.of());
        definition.withObject("/mappings/_meta").put("cutline_restore", "unfinished");
        return new UnfinishedIndex(
                remote, remote.createCopy(definition).path("restore_key").asText());
    }

    /** The path of a request that reaches no other index of this name, and creates none. */
    String bind(String path) {
        return key.isEmpty() ? path : path + (path.contains("?") ? "&" : "?") + "restore_key=" + key;
    }

    void putMapping(JsonNode mappings) {
        remote.rest()
                .put(bind(remote.path() + "/_mapping"), mappings.toString())
                .require();
    }

    void delete() {
        if (remote.wireLevel() < KEYS_HOLD_SINCE) {
            throw new IllegalStateException(
                    remote.name() + " has to be filled again in another order. A node of an earlier"
                            + " version may have let others write to it, so finish the upgrade, delete it and restore again");
        }
        remote.rest().delete(bind(remote.path())).require();
    }
}
