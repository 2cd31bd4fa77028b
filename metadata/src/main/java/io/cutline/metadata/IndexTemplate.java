package io.cutline.metadata;

import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What new indices of some names are given. A write to such a name creates its index.
 *
 * @param legacy whether it is one of {@code /_template}, whose names are apart from those of {@code /_index_template}
 * @param patterns names, in which a star stands for any text
 * @param json the whole of it, as the REST API shows it
 */
public record IndexTemplate(String name, boolean legacy, List<String> patterns, long priority, String json) {
    private static final int MAX_TEMPLATES = 1000;

    /** Every node stores the metadata whole, each time that it changes. */
    private static final int MAX_TOTAL_LENGTH = 1 << 20;

    /** Those that a new index gets, the weakest first: the one of highest priority, or, if only legacy ones match, all of those. */
    public static List<IndexTemplate> applying(List<IndexTemplate> all, String index) {
        List<IndexTemplate> matching = all.stream()
                .filter(template -> template.patterns.stream().anyMatch(pattern -> Glob.matches(pattern, index)))
                .sorted(Comparator.comparing((IndexTemplate template) -> !template.legacy)
                        .thenComparingLong(IndexTemplate::priority)
                        .thenComparing(IndexTemplate::name))
                .toList();
        return matching.isEmpty() || matching.getLast().legacy ? matching : List.of(matching.getLast());
    }

    public boolean isNamed(String otherName, boolean otherLegacy) {
        return name.equals(otherName) && legacy == otherLegacy;
    }

    /** The list with this one, in place of any of its name. Refuses it if some index could not tell which of two to take. */
    public List<IndexTemplate> addTo(List<IndexTemplate> all) {
        List<IndexTemplate> next = new ArrayList<>(all);
        next.removeIf(other -> other.isNamed(name, legacy));
        next.stream().filter(this::isRivalOf).findFirst().ifPresent(rival -> {
            throw ErrorCode.BAD_REQUEST.error(
                    "index template [",
                    name,
                    "] has patterns ",
                    patterns,
                    " that overlap those of [",
                    rival.name,
                    "] at the same priority ",
                    priority,
                    ": use a different priority");
        });
        next.add(this);
        if (next.size() > MAX_TEMPLATES
                || next.stream().mapToLong(each -> each.json.length()).sum() > MAX_TOTAL_LENGTH) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a cluster may have ", MAX_TEMPLATES, " templates, of ", MAX_TOTAL_LENGTH, " characters in all");
        }
        return next;
    }

    private boolean isRivalOf(IndexTemplate other) {
        return !legacy
                && !other.legacy
                && priority == other.priority
                && patterns.stream()
                        .anyMatch(own -> other.patterns.stream().anyMatch(theirs -> Glob.overlap(own, theirs)));
    }
}
