package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;

/** An index that a restore fills. Nodes let nobody read it, and take only the writes that have its key. */
record UnfinishedIndex(RemoteIndex remote, String key) {
    /** It has no field yet. */
    static UnfinishedIndex create(RemoteIndex remote, Object settings) {
        ObjectNode definition = RemoteIndex.definition(settings, Map.of());
        definition.withObject("/mappings/_meta").put("cutline_restore", "unfinished");
        return new UnfinishedIndex(
                remote, remote.createCopy(definition).required("restore_key").asText());
    }

    /** The path of a request that reaches no other index of this name, and creates none. */
    String bind(String path) {
        return path + (path.contains("?") ? "&" : "?") + "restore_key=" + key;
    }

    /** Likewise, for documents that were written below wire level 8, whose dates must be read as they were then. */
    String bindEarlier(String path) {
        return bind(path) + "&earlier_zones=true";
    }

    void putMapping(JsonNode mappings) {
        remote.rest()
                .put(bind(remote.path() + "/_mapping"), mappings.toString())
                .require();
    }

    void delete() {
        remote.rest().delete(bind(remote.path())).require();
    }
}
