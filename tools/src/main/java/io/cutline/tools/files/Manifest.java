package io.cutline.tools.files;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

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
    static final int FORMAT = 5;

    /** The first whose dates go by the time zone rules that come with the build. */
    static final int SHIPPED_ZONES_SINCE = 8;

    /** The first at which a restore can have a document read as it was before those. */
    private static final int EARLIER_DOCUMENTS_SINCE = 9;

    /** Whether it does not say which of that index's documents are from below wire level 8, though any may be. */
    boolean leavesDatesOpen(Index index) {
        return index.earlierWidths() == null && wireLevel >= SHIPPED_ZONES_SINCE;
    }

    /** The least at which a cluster gives those documents the values that they had. */
    int wireLevelFor(List<File> files) {
        return files.stream().anyMatch(File::isEarlier)
                ? Math.max(wireLevel, EARLIER_DOCUMENTS_SINCE)
                : Math.max(wireLevel, SHIPPED_ZONES_SINCE);
    }

    /** In the order in which a restore sends them, since a shard takes no earlier document after a later one. */
    List<File> filesOf(Index index) {
        Stream<File> earlier = Stream.ofNullable(index.earlierWidths())
                .flatMap(List::stream)
                .map(width -> new File(BackupFolder.fileName(index.name(), width, true), width, true));
        // Before format 5 only the cluster's level tells.
        boolean allAreEarlier = index.earlierWidths() == null && wireLevel < SHIPPED_ZONES_SINCE;
        Stream<File> others = index.widths().stream()
                .map(width -> new File(BackupFolder.fileName(index.name(), width, false), width, allAreEarlier));
        return Stream.concat(earlier, others).toList();
    }

    /**
     * @param fields types by name, in the order of the columns
     * @param nestedFields each nested field, followed by the columns of its table. Null before format 4
     * @param mappings as the index gave them. Null in format 1, as are the aliases
     * @param widths those for which it has a file of documents, rising
     * @param earlierWidths likewise, of the documents that were written below wire level 8. Null before format 5
     * @param dates null before format 5
     */
    record Index(
            String name,
            JsonNode settings,
            Map<String, String> fields,
            List<String> nestedFields,
            JsonNode mappings,
            JsonNode aliases,
            List<Integer> widths,
            List<Integer> earlierWidths,
            Fingerprint contents,
            Dates dates,
            boolean hasTombstones) {}

    /**
     * What the cluster made of an index's dates.
     *
     * @param haveMisfits whether some do not fit their field, as an ambiguous one that is older does not. A restore that mapped it first
     *     would accept its guess
     * @param withMisfits the columns that have those. Null if there are none, or the backup does not say which
     */
    record Dates(
            DateColumns columns,
            Fingerprint values,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean haveMisfits,
            @JsonInclude(JsonInclude.Include.NON_NULL) DateColumns withMisfits) {
        static Dates of(DateColumns columns, Fingerprint values, DateColumns withMisfits) {
            boolean hasAny = !withMisfits.equals(DateColumns.NONE);
            return new Dates(columns, values, hasAny, hasAny ? withMisfits : null);
        }
    }

    /** Of documents. */
    record File(String name, int width, boolean isEarlier) {
        File asEarlier() {
            return new File(name, width, true);
        }
    }
}
