package io.cutline.snapshot;

import com.google.common.collect.Maps;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which indices a request means.
 *
 * @param patterns names, in which a star stands for any text. One that begins with a minus takes some away again
 */
public record IndexChoice(List<String> patterns, boolean mayBeMissing) {
    /** @param names for each index, all that it goes by */
    Set<String> among(Map<String, List<String>> names) {
        Set<String> chosen = new TreeSet<>(patterns.getFirst().startsWith("-") ? names.keySet() : Set.of());
        for (String pattern : patterns) {
            boolean removes = pattern.startsWith("-");
            String glob = pattern.equals("_all") ? "*" : pattern.substring(removes ? 1 : 0);
            Set<String> matching = Maps.filterValues(
                            names, all -> all.stream().anyMatch(name -> Glob.matches(glob, name)))
                    .keySet();
            if (removes) {
                chosen.removeAll(matching);
            } else if (matching.isEmpty() && !glob.contains("*") && !mayBeMissing) {
                throw ErrorCode.INDEX_NOT_FOUND.error("no such index [", glob, "]");
            } else {
                chosen.addAll(matching);
            }
        }
        if (chosen.isEmpty()) {
            throw ErrorCode.INDEX_NOT_FOUND.error("no index matches ", patterns);
        }
        return chosen;
    }
}
