package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexTemplate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps patterns away from the names that a template hides. Such a template is refused now, but an earlier build or its backup may have
 * stored one. No index records whether that template made it, so a pattern can neither take it nor pass over it, and is refused.
 */
public final class HiddenNames {
    private HiddenNames() {}

    /** Throws if any of the indices is among those selected only because a pattern matches a hidden name. */
    public static void requireNoneMatched(List<String> asked, List<IndexInfo> selected, ClusterState state) {
        if (asked.stream().noneMatch(name -> name.contains("*"))
                || state.templates().stream()
                        .noneMatch(template -> template.json().contains("hidden"))) {
            return;
        }
        Map<IndexTemplate, ObjectNode> parsed = new HashMap<>();
        for (IndexInfo index : selected) {
            Map<String, String> hiders = new HashMap<>();
            for (IndexTemplate template : IndexTemplate.applying(state.templates(), index.name())) {
                noteHidden(parsed.computeIfAbsent(template, TemplateEndpoints::partsOf), template, index, hiders);
            }
            if (!hiders.isEmpty()
                    && FormerNames.namesOf(index).stream()
                            .noneMatch(name -> isAskedFor(name, hiders.containsKey(name), asked))) {
                throw ErrorCode.BAD_REQUEST.error(
                        "a pattern matches index [%s] by a name that the template %s hides, which is not supported."
                                .formatted(
                                        index.name(),
                                        List.copyOf(hiders.values()).subList(0, 1)),
                        " Name the index, take it away with a minus, or store that template again without hidden");
            }
        }
    }

    /** A stronger template overrules the weaker ones before it. */
    private static void noteHidden(
            ObjectNode parts, IndexTemplate template, IndexInfo index, Map<String, String> hiders) {
        Map<String, String> said = new HashMap<>();
        said.put(
                index.name(),
                SettingsJson.dotted(parts.path("settings")).path("hidden").asText());
        parts.path("aliases")
                .forEachEntry((alias, options) -> said.put(
                        alias.replace("{index}", index.name()),
                        options.path("is_hidden").asText()));
        said.forEach((name, hidden) -> {
            if (hidden.equals("true")) {
                hiders.put(name, template.name());
            } else if (hidden.equals("false")) {
                hiders.remove(name);
            }
        });
    }

    /** As in OpenSearch, a pattern that begins with a dot sees hidden names that do. */
    private static boolean isAskedFor(String name, boolean isHidden, List<String> asked) {
        return asked.stream()
                .anyMatch(pattern -> Glob.matches(pattern, name)
                        && !Glob.takesAway(pattern, asked)
                        && (!isHidden || !pattern.contains("*") || pattern.startsWith(".")));
    }
}
