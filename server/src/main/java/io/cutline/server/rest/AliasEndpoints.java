package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Right;
import io.cutline.cut.CutService;
import io.cutline.ingest.IndexNames;
import io.cutline.metadata.Admin;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.http.Harmless;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.server.reshape.AliasWarmer;
import io.cutline.server.security.AuditLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Other names for indices. Changing one takes the right to administer both names. */
public final class AliasEndpoints {
    private static final String WRITE_INDEX = "is_write_index";

    /** For {@code cutline restore}, which must not add its indices to an alias that another has made. */
    private static final String IF_UNUSED = "if_unused";

    private final MetadataView catalog;
    private final Admin admin;
    private final CutService cuts;
    private final AliasWarmer warmer;

    public AliasEndpoints(MetadataView catalog, Admin admin, CutService cuts, AliasWarmer warmer) {
        this.warmer = warmer;
        this.cuts = cuts;
        this.catalog = catalog;
        this.admin = admin;
    }

    public void addTo(Router router) {
        Router users = router.forAnyUser().audited();
        users.add("POST", "/_aliases", this::actions, IF_UNUSED);
        for (String path : List.of("/_aliases", "/_alias", "/_alias/{alias}", "/{index}/_alias")) {
            users.add("GET", path, this::list);
        }
        for (String path : List.of("/{index}/_alias/{alias}", "/{index}/_aliases/{alias}")) {
            users.add("GET", path, this::list);
            users.add("PUT POST", path, request -> one(request, addition(request.json())));
            users.add("DELETE", path, request -> one(request, Optional.empty()));
        }
    }

    /** The {@code aliases} of an index that is being created. */
    static List<AliasChange> parse(String index, ObjectNode aliases) {
        // Before they are added, since each addition copies those before it.
        IndexInfo.requireFewAliases(aliases.size());
        return aliases.propertyStream()
                .map(alias ->
                        new AliasChange(addition(Json.asObject(alias.getValue(), "an alias")), index, alias.getKey()))
                .toList();
    }

    static ObjectNode render(Map<String, AliasWrites> aliases) {
        ObjectNode json = Json.object();
        aliases.forEach((alias, writes) -> json.set(
                alias,
                writes == AliasWrites.IF_ALONE
                        ? Json.object()
                        : Json.object().put(WRITE_INDEX, writes == AliasWrites.ALWAYS)));
        return json;
    }

    /** A filter or a routing would change answers, and is refused. */
    private static Optional<AliasWrites> addition(ObjectNode options) {
        Json.allowOnly(Harmless.OF_AN_ALIAS.strip(options), "an alias", WRITE_INDEX);
        if (!options.hasNonNull(WRITE_INDEX)) {
            return Optional.of(AliasWrites.IF_ALONE);
        }
        return switch (options.get(WRITE_INDEX).asText()) {
            case "true" -> Optional.of(AliasWrites.ALWAYS);
            case "false" -> Optional.of(AliasWrites.NEVER);
            default -> throw ErrorCode.BAD_REQUEST.error(WRITE_INDEX, " must be true or false");
        };
    }

    private static AliasChange allowed(Request request, Optional<AliasWrites> kind, String index, String alias) {
        request.caller().require(Right.ADMIN, index);
        request.caller().require(Right.ADMIN, alias);
        return new AliasChange(
                kind, IndexNames.requireOne(index), kind.isPresent() ? alias : IndexNames.requireOne(alias));
    }

    private Reply one(Request request, Optional<AliasWrites> kind) {
        return change(false, List.of(allowed(request, kind, request.segment("index"), request.segment("alias"))));
    }

    private Reply actions(Request request) {
        ObjectNode body = request.json();
        Json.allowOnly(body, "a change of aliases", "actions");
        List<AliasChange> changes = new ArrayList<>();
        for (JsonNode action : body.path("actions")) {
            Json.allowOnly(Json.asObject(action, "an action"), "an action", "add", "remove");
            for (var verb : action.properties()) {
                ObjectNode options = Json.asObject(verb.getValue(), verb.getKey());
                List<String> indices = takeNames(options, "index", "indices");
                List<String> aliases = takeNames(options, "alias", "aliases");
                Optional<AliasWrites> added = addition(options);
                Optional<AliasWrites> kind = verb.getKey().equals("add") ? added : Optional.empty();
                if (changes.size() + (long) indices.size() * aliases.size() > IndexInfo.MAX_ALIASES) {
                    throw ErrorCode.BAD_REQUEST.error("one request may change ", IndexInfo.MAX_ALIASES, " aliases");
                }
                indices.forEach(index -> aliases.forEach(alias -> changes.add(allowed(request, kind, index, alias))));
            }
        }
        if (changes.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error("[actions] must list an add or a remove");
        }
        warmer.warm(changes, request.param("timeout").map(time -> TimeValue.parse("timeout", time)));
        Reply reply = change(request.flag(IF_UNUSED), changes);
        if (request.body().length > AuditLog.MOST_BYTES_OF_A_MEMBER) {
            changes.stream()
                    .distinct()
                    .forEach(change -> request.caller()
                            .audit()
                            .log(
                                    Audit.Event.CHANGE,
                                    ImmutableMap.of(
                                            "index",
                                            change.index(),
                                            change.added().isPresent() ? "alias_added" : "alias_removed",
                                            change.alias())));
        }
        return reply;
    }

    /** A query through an alias needs a cut from after its last change. Waiting for one here spares those that follow. */
    private Reply change(boolean ifUnused, List<AliasChange> changes) {
        (ifUnused ? admin.addUnusedAliases(changes) : admin.changeAliases(changes)).join();
        ClusterState state = catalog.state();
        cuts.awaitVisible(changes.stream()
                        .flatMap(change -> state.named(change.alias()).stream())
                        .filter(IndexInfo::open)
                        .distinct()
                        .toList())
                .join();
        return Reply.acknowledged();
    }

    private static List<String> takeNames(ObjectNode action, String one, String several) {
        JsonNode given = action.has(one) ? action.remove(one) : action.remove(several);
        List<JsonNode> names = given == null
                ? List.of()
                : given.isArray() ? given.valueStream().toList() : List.of(given);
        if (names.isEmpty() || !names.stream().allMatch(JsonNode::isTextual)) {
            throw ErrorCode.BAD_REQUEST.error("an action needs [", one, "] or [", several, "]");
        }
        return names.stream().map(JsonNode::asText).toList();
    }

    private Reply list(Request request) {
        List<String> names = IndexNames.split(Objects.requireNonNullElse(request.segment("index"), "*"));
        String alias = request.segment("alias");
        List<String> wanted = IndexNames.split(Objects.requireNonNullElse(alias, "*"));
        List<String> plain = Lists.filter(names, name -> !name.contains("*") && !Glob.takesAway(name, names));
        plain.forEach(name -> request.caller().require(Right.READ, name));
        ClusterState readable =
                catalog.sync().join().shown().withOnly(index -> request.caller().may(Right.READ, index));
        plain.stream().filter(name -> readable.named(name).isEmpty()).forEach(readable::requireIndex);
        ObjectNode json = Json.object();
        for (IndexInfo index : readable.indices().values()) {
            ObjectNode aliases = render(Maps.filterKeys(index.aliases(), own -> Glob.selects(wanted, List.of(own))));
            if (Glob.selects(names, FormerNames.namesOf(index)) && (alias == null || !aliases.isEmpty())) {
                json.putObject(index.name()).set("aliases", aliases);
            }
        }
        if (alias != null && json.isEmpty()) {
            throw ErrorCode.ALIAS_NOT_FOUND.error("alias [", alias, "] is missing");
        }
        return Reply.of(200, json);
    }
}
