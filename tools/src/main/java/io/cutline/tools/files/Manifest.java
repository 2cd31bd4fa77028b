package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/**
 * What a backup holds.
 *
 * @param wireLevel the cluster's, or 0 before format 4
 * @param cut with each shard's last sequence number
 * @param templates null before format 3
 * @param views likewise
 */
record Manifest(
        int format,
        int wireLevel,
        String taken,
        JsonNode cut,
        List<Index> indices,
        List<Templates.Template> templates,
        List<Views.View> views) {
    static final int FORMAT = 4;

    /**
     * @param fields types by name, in the order of the columns
     * @param nestedFields each nested field, followed by the columns of its table. Null before format 4
     * @param mappings as the index gave them. Null in format 1, as are the aliases
     * @param widths those for which it has a file of documents, rising
     */
    record Index(
            String name,
            JsonNode settings,
            Map<String, String> fields,
            List<String> nestedFields,
            JsonNode mappings,
            JsonNode aliases,
            List<Integer> widths,
            Fingerprint contents,
            boolean hasTombstones) {}
}
