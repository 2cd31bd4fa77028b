package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutline.cluster.meta.IndexRules;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.ingest.IndexNames;
import io.cutline.metadata.Admin;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexTemplate;
import io.cutline.metadata.MetadataView;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Index templates, in OpenSearch's present form and in its legacy one. Only an admin of every index may change them. */
public final class TemplateEndpoints {
    private static final String PATTERNS = "index_patterns";

    /** The template has been stored before, and is held only to what a stored one is. */
    private static final String FROM_BACKUP = "from_backup";

    /** The list is refused unless the caller may read every index, and so sees every template and view. */
    private static final String REQUIRE_ALL = "require_all";

    private static final int MAX_PATTERNS = 32;
    private static final int MAX_LENGTH = 256 << 10;

    private final MetadataView catalog;
    private final Admin admin;

    public TemplateEndpoints(MetadataView catalog, Admin admin) {
        this.catalog = catalog;
        this.admin = admin;
    }

    public void addTo(Router router) {
        for (boolean legacy : List.of(false, true)) {
            String all = legacy ? "/_template" : "/_index_template";
            router.add("PUT POST", all + "/{name}", request -> put(request, legacy), "create", "cause", FROM_BACKUP);
            router.add("DELETE", all + "/{name}", request -> delete(request, legacy));
            router.forAnyUser().add("GET", all + "/{name}", request -> list(request, legacy));
            router.forAnyUser().add("GET", all, request -> list(request, legacy), REQUIRE_ALL);
        }
    }

    /** Its {@link IndexDefinition#PARTS}. */
    static ObjectNode partsOf(IndexTemplate template) {
        ObjectNode whole = Json.parse(template.json().getBytes(StandardCharsets.UTF_8), "a template");
        return template.legacy()
                ? whole.retain(IndexDefinition.PARTS)
                : Json.asObject(whole.path("template"), "template");
    }

    private Reply put(Request request, boolean legacy) {
        IndexTemplate template = parse(request.segment("name"), legacy, request.json());
        // It is refused now, and not at midnight when a feed first writes to a new index.
        IndexDefinition trial = request.flag(FROM_BACKUP)
                ? IndexDefinition.of("x", List.of(template), Json.object())
                : IndexDefinition.ofNew("x", template);
        IndexRules.checkFields(trial.mapping());
        trial.aliases().forEach(alias -> IndexRules.checkName(alias.alias()));
        if (trial.aliases().size() > IndexInfo.MAX_ALIASES) {
            throw ErrorCode.BAD_REQUEST.error("an index may have ", IndexInfo.MAX_ALIASES, " aliases");
        }
        admin.putTemplate(template, request.flag("create")).join();
        return Reply.acknowledged();
    }

    private static IndexTemplate parse(String name, boolean legacy, ObjectNode body) {
        IndexRules.checkName(name);
        String rank = legacy ? "order" : "priority";
        if (legacy) {
            Json.allowOnly(body, "a template", PATTERNS, rank, "version", "settings", "mappings", "aliases");
            Stream.of(IndexDefinition.PARTS).forEach(part -> body.putIfAbsent(part, Json.object()));
            body.putIfAbsent(rank, body.numberNode(0));
        } else {
            if (body.path("composed_of").equals(body.arrayNode())) {
                body.remove("composed_of");
            }
            Json.allowOnly(body, "an index template", PATTERNS, rank, "version", "template", "_meta");
            body.putArray("composed_of");
        }
        for (String number : List.of(rank, "version")) {
            if (!body.path(number).asText("0").matches("-?\\d{1,18}")) {
                throw ErrorCode.BAD_REQUEST.error("[", number, "] must be a whole number");
            }
        }
        List<String> patterns = Json.texts(body.path(PATTERNS), PATTERNS);
        if (patterns.isEmpty() || patterns.size() > MAX_PATTERNS) {
            throw ErrorCode.BAD_REQUEST.error("a template needs from 1 to ", MAX_PATTERNS, " [", PATTERNS, "]");
        }
        patterns.forEach(pattern -> IndexRules.checkName(pattern.replace('*', 'x')));
        patterns.forEach(body.putArray(PATTERNS)::add);
        String json = Json.text(body.textNode(body.toString()));
        if (json.length() > MAX_LENGTH) {
            throw ErrorCode.TOO_LARGE.error("a template may have ", MAX_LENGTH, " characters");
        }
        return new IndexTemplate(name, legacy, patterns, body.path(rank).asLong(), json);
    }

    private Reply delete(Request request, boolean legacy) {
        admin.deleteTemplate(IndexNames.requireOne(request.segment("name")), legacy)
                .join();
        return Reply.acknowledged();
    }

    /** A template is shown to those who may read all that it could create. */
    private Reply list(Request request, boolean legacy) {
        if (request.flag(REQUIRE_ALL)) {
            request.caller().require(Right.READ, Rights.EVERY_INDEX);
        }
        String wanted = Objects.requireNonNullElse(request.segment("name"), "*");
        List<IndexTemplate> found = catalog.sync().join().templates().stream()
                .filter(template -> template.legacy() == legacy && Glob.selects(wanted, template.name()))
                .filter(template -> template.patterns().stream()
                        .allMatch(pattern -> request.caller().may(Right.READ, pattern)))
                .sorted(Comparator.comparing(IndexTemplate::name))
                .toList();
        if (found.isEmpty() && !wanted.contains("*")) {
            throw ErrorCode.TEMPLATE_NOT_FOUND.error("no such template [", wanted, "]");
        }
        ObjectNode json = Json.object();
        if (legacy) {
            found.forEach(template -> json.putRawValue(template.name(), new RawValue(template.json())));
        } else {
            ArrayNode list = json.putArray("index_templates");
            found.forEach(template -> list.addObject()
                    .put("name", template.name())
                    .putRawValue("index_template", new RawValue(template.json())));
        }
        return Reply.of(200, json);
    }
}
