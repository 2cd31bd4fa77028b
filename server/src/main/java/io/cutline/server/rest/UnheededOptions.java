package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexTemplate;
import io.cutline.server.http.Harmless;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Keeps searches away from the indices of a template whose options would change what they match, and have no effect here. Such a template
 * is refused now, but an earlier build or its backup may have stored one. It goes on making indices, so that no write is lost.
 */
public final class UnheededOptions {
    private static final String SPLITTING = "split_queries_on_whitespace";

    private static final Pattern CHANGES_MATCHES = Pattern.compile(
            "search\\.default_pipeline|query\\.parse\\.allow_unmapped_fields|analysis\\.analyzer\\.standard\\..+");

    /** Most templates have none of these words, and need not be parsed. */
    private static final List<String> WORDS = List.of("default_pipeline", "allow_unmapped", "analyzer", SPLITTING);

    private UnheededOptions() {}

    public static void requireNoneFor(List<IndexInfo> searched, ClusterState state) {
        Map<IndexTemplate, Optional<String>> unheeded = new HashMap<>();
        for (IndexInfo index : state.templates().isEmpty() ? List.<IndexInfo>of() : searched) {
            for (IndexTemplate template : IndexTemplate.applying(state.templates(), index.name())) {
                unheeded.computeIfAbsent(template, UnheededOptions::firstOf).ifPresent(option -> {
                    throw ErrorCode.BAD_REQUEST.error(
                            "index [%s] matches the template [%s], whose [%s] is not supported, so a search could match other documents"
                                    .formatted(index.name(), template.name(), option),
                            " than in OpenSearch. Use SQL, or store that template again without it");
                });
            }
        }
    }

    private static Optional<String> firstOf(IndexTemplate template) {
        if (WORDS.stream().noneMatch(template.json()::contains)) {
            return Optional.empty();
        }
        ObjectNode parts = TemplateEndpoints.partsOf(template);
        if (parts.path("mappings").findValues(SPLITTING).stream().anyMatch(JsonNode::asBoolean)) {
            return Optional.of(SPLITTING);
        }
        return SettingsJson.dotted(parts.path("settings"))
                .propertyStream()
                .filter(setting -> CHANGES_MATCHES.matcher(setting.getKey()).matches()
                        && !Harmless.SETTINGS.allows(setting.getKey(), setting.getValue()))
                .map(Map.Entry::getKey)
                .findFirst();
    }
}
