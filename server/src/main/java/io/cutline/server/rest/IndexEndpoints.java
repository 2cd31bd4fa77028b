package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.IndexRules;
import io.cutline.cluster.meta.KnownIndices;
import io.cutline.cluster.write.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.data.Mapping;
import io.cutline.cut.named.NamedCuts;
import io.cutline.ingest.IndexNames;
import io.cutline.ingest.RestoreClaim;
import io.cutline.metadata.Admin;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.shard.document.RereadDates;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Creating, reading and deleting indices and changing their mappings and settings. */
public final class IndexEndpoints {
    private static final long TREE_BYTES_PER_FIELD = 400;

    private final MetadataView catalog;
    private final Documents documents;
    private final Admin admin;
    private final NamedCuts namedCuts;
    private final KnownIndices knownIndices;

    public IndexEndpoints(
            MetadataView catalog, Documents documents, Admin admin, NamedCuts namedCuts, KnownIndices knownIndices) {
        this.knownIndices = knownIndices;
        this.namedCuts = namedCuts;
        this.catalog = catalog;
        this.documents = documents;
        this.admin = admin;
    }

    public void addTo(Router router) {
        Router readers = router.needing(Right.READ);
        Router admins = router.needing(Right.ADMIN);
        admins.add("PUT", "/{index}", this::create, "dry_run", "ignore_templates");
        readers.add("GET", "/{index}", request -> describe(request, "aliases", "mappings", "settings"));
        admins.add("DELETE", "/{index}", this::delete, "uuid", "ignore_unavailable", WriteRequests.RESTORE_KEY);
        readers.add("GET", "/{index}/_mapping", request -> describe(request, "mappings"));
        admins.add("PUT POST", "/{index}/_mapping", this::putMapping, WriteRequests.RESTORE_KEY);
        readers.add("GET", "/{index}/_settings", request -> describe(request, "settings"));
        admins.add("PUT", "/{index}/_settings", this::putSettings, "force");
        admins.add("POST", "/{index}/_compare_dates", IndexEndpoints::compareDates);
        admins.add("POST", "/{index}/_accept_data_loss", this::acceptDataLoss);
        for (String all : List.of("", "/_all")) {
            router.forAnyUser().add("GET", all + "/_mapping", request -> describeAll(request, "mappings"));
            router.forAnyUser().add("GET", all + "/_settings", request -> describeAll(request, "settings"));
        }
    }

    private Reply create(Request request) {
        ObjectNode body = request.json();
        String name = request.segment("index");
        body.path("aliases")
                .fieldNames()
                .forEachRemaining(alias -> request.caller().require(Right.ADMIN, alias));
        IndexDefinition index = IndexDefinition.of(
                name,
                request.flag("ignore_templates")
                        ? List.of()
                        : admin.templatesFor(name).join(),
                body);
        if (request.param("dry_run").filter(value -> !value.equals("false")).isPresent()) {
            IndexRules.checkName(name);
            IndexRules.checkFields(index.mapping());
            return Reply.of(200, Json.object().put("acknowledged", false).put("dry_run", true));
        }
        admin.createIndex(name, index.settings(), index.mapping(), index.aliases())
                .join();
        ObjectNode reply = Json.object()
                .put("acknowledged", true)
                .put("shards_acknowledged", true)
                .put("index", name);
        catalog.state()
                .index(name)
                .filter(made -> made.describeUnfinished().isPresent())
                .ifPresent(made -> reply.put(WriteRequests.RESTORE_KEY, RestoreClaim.keyOf(made)));
        return Reply.of(200, reply);
    }

    /** Names the first of some sources whose dates depend on whether it was written below wire level 8. The index need not exist. */
    private static Reply compareDates(Request request) {
        ObjectNode body = request.json();
        Json.allowOnly(body, "a comparison of dates", "mappings", "sources");
        ObjectNode definition = Json.object().set("mappings", Json.asObject(body.path("mappings"), "mappings"));
        var dates = new RereadDates(IndexDefinition.of(request.segment("index"), List.of(), definition)
                .mapping());
        List<String> sources = Json.texts(body.path("sources"), "sources");
        for (int place = 0; place < sources.size(); place++) {
            request.client().requirePresent();
            Optional<String> field = dates.firstThatMoves(sources.get(place).getBytes(StandardCharsets.UTF_8));
            if (field.isPresent()) {
                return Reply.of(
                        200,
                        Json.object().put("same", false).put("source", place).put("field", field.get()));
            }
        }
        return Reply.of(200, Json.object().put("same", true));
    }

    private Reply describe(Request request, String... parts) {
        return descriptions(request, allNamed(request, Right.READ), parts);
    }

    private Reply describeAll(Request request, String part) {
        List<IndexInfo> readable = catalog.sync().join().shown().indices().values().stream()
                .filter(index -> index.open() && request.caller().may(Right.READ, index.name()))
                .toList();
        return descriptions(request, readable, part);
    }

    /** One index at a time. Equal mappings share their memory in the metadata, but not as trees. */
    private static Reply descriptions(Request request, List<IndexInfo> indices, String... parts) {
        if (List.of(parts).contains("mappings")) {
            indices.forEach(index -> request.memory()
                    .coverWork(TREE_BYTES_PER_FIELD * index.mapping().fields().size()));
        }
        return new Reply.Streamed(200, json -> {
            json.writeStartObject();
            for (IndexInfo index : indices) {
                json.writeObjectFieldStart(index.name());
                for (String part : parts) {
                    json.writeFieldName(part);
                    json.writeTree(
                            switch (part) {
                                case "aliases" -> AliasEndpoints.render(index.aliases());
                                case "mappings" -> MappingJson.render(index.mapping());
                                default -> SettingsJson.render(index);
                            });
                }
                json.writeEndObject();
            }
            json.writeEndObject();
        });
    }

    private Reply delete(Request request) {
        String name = IndexNames.requireOne(request.segment("index"));
        Optional<UUID> named = uuidNamedBy(request);
        try {
            Optional<UUID> known = named.isPresent()
                    ? catalog.syncWhileLeased()
                            .thenApply(state -> requireNamed(state, name, named))
                            .join()
                    : knownIndices.meantBy(name, request.client().requestReadNanos());
            namedCuts.findThoseOf(name).join();

            admin.deleteIndex(name, known).join();
        } catch (CompletionException e) {
            if (CutlineException.of(e).code() != ErrorCode.INDEX_NOT_FOUND) {
                throw e;
            }
            if (catalog.state().named(name).stream()
                    .anyMatch(index -> index.aliases().containsKey(name))) {
                throw ErrorCode.BAD_REQUEST.error(
                        "[", name, "] is an alias: delete it under /_alias, or its index by that index's name");
            }
            // This saves a script from checking first, and has no gain to measure and no entry in the journal. It is
            // off so that a misspelled name is an error. Use it where the index may or may not exist.
            boolean mayBeMissing =
                    request.param("ignore_unavailable").orElse("").equals("true");
            if (!mayBeMissing) {
                throw e;
            }
        }
        return Reply.acknowledged();
    }

    /** A restore's key names one too. */
    private Optional<UUID> uuidNamedBy(Request request) {
        RestoreClaim restore = WriteRequests.restoreOf(request);
        if (!restore.isMade()) {
            return request.uuid("uuid");
        }
        IndexInfo filled = named(request, Right.ADMIN);
        restore.requireFits(filled);
        return request.uuid("uuid").or(() -> Optional.of(filled.uuid()));
    }

    /** A uuid is never used again, so a request that names one is harmless however late it comes. */
    private static Optional<UUID> requireNamed(ClusterState state, String name, Optional<UUID> meant) {
        Optional<UUID> now = state.index(name)
                .map(IndexInfo::uuid)
                .or(() -> Optional.ofNullable(state.deletions().get(name)).map(Deletion::index));
        if (!now.equals(meant)) {
            throw ErrorCode.INDEX_NOT_FOUND.error("no index [", name, "] has the uuid ", meant.orElseThrow());
        }
        return meant;
    }

    /** The indices of an alias are changed in turn, once the change is seen to fit them all. */
    private Reply putMapping(Request request) {
        ObjectNode body = request.json();
        Map<String, Mapping> additions = new LinkedHashMap<>();
        RestoreClaim restore = WriteRequests.restoreOf(request);
        Map<String, IndexInfo> seen = new HashMap<>();
        for (IndexInfo index : allNamed(request, Right.ADMIN)) {
            restore.requireFits(index);
            seen.put(index.name(), index);
            additions.put(index.name(), MappingJson.parse(body.deepCopy(), index.mapping()));
        }
        List<String> indices = List.copyOf(additions.keySet());
        Consumer<String> change = index -> (restore.isMade()
                        ? admin.putMapping(seen.get(index), additions.get(index))
                        : admin.putMapping(index, additions.get(index)))
                .join();
        if (indices.size() == 1) {
            change.accept(indices.getFirst());
        } else {
            ClusterState state = catalog.state();
            indices.stream()
                    .filter(index -> state.index(index).isPresent())
                    .forEach(index -> new Command.PutMapping(index, additions.get(index), 0).applyTo(state));
            changeInTurn(indices, change, index -> catalog.state().index(index).isEmpty());
        }
        return Reply.acknowledged();
    }

    /** One that is deleted meanwhile needs no change, as long as another has got it. */
    static void changeInTurn(List<String> indices, Consumer<String> change, Predicate<String> isDeleted) {
        boolean anyChanged = false;
        for (String index : indices) {
            try {
                change.accept(index);
                anyChanged = true;
            } catch (CompletionException e) {
                CutlineException failure = CutlineException.of(e);
                if (failure.code() != ErrorCode.INDEX_NOT_FOUND && !isDeleted.test(index)) {
                    // A 4xx would say that nothing was changed.
                    throw anyChanged
                            ? ErrorCode.UNAVAILABLE.error(
                                    "only the indices before [", index, "] were changed: ", failure.getMessage())
                            : e;
                }
            }
        }
        if (!anyChanged) {
            throw ErrorCode.UNAVAILABLE.error("the indices ", indices, " were deleted meanwhile");
        }
    }

    private Reply putSettings(Request request) {
        IndexInfo index = named(request, Right.ADMIN);
        OptionalLong keepDeletes = SettingsJson.keepDeletesMillis(request.json());
        // Forcing allows fewer than two replicas, which saves their disk and CPU. That was not measured. It is off
        // because one lost disk can then lose acknowledged writes. Use it for an index that can be loaded again. No
        // entry is about it: journal/learners.md covers changing the number of replicas.
        boolean forced = request.param("force").orElse("").equals("true");
        SettingsJson.changedReplicas(request.json(), index)
                .ifPresent(replicas ->
                        admin.setReplicas(index.name(), replicas, forced).join());
        keepDeletes.ifPresent(millis -> admin.keepDeletes(index.name(), millis).join());
        if (keepDeletes.orElse(0) == Mapping.WHILE_IMPORTED.toMillis()) {
            int round = admin.beginImportRound(index, 0).join();
            return Reply.of(200, Json.object().put("acknowledged", true).put(WriteRequests.IMPORT_ROUND, round));
        }
        return Reply.acknowledged();
    }

    private IndexInfo named(Request request, Right right) {
        List<IndexInfo> indices = allNamed(request, right);
        if (indices.size() > 1) {
            throw ErrorCode.BAD_REQUEST.error("alias [", request.segment("index"), "] has more than one index");
        }
        return indices.getFirst();
    }

    /** The route has checked the right to the name in the path, which may be an alias. */
    private List<IndexInfo> allNamed(Request request, Right right) {
        String name = IndexNames.requireOne(request.segment("index"));
        List<IndexInfo> members = catalog.state().index(name).isPresent()
                ? List.of()
                : catalog.syncWhileLeased().join().named(name);
        List<IndexInfo> indices =
                members.size() > 1 ? members : List.of(documents.describe(name).join());
        indices.forEach(index -> request.caller().requireBehind(name, right, index.name()));
        return indices;
    }

    private Reply acceptDataLoss(Request request) {
        request.requireNoBody();
        admin.acceptDataLoss(IndexNames.requireOne(request.segment("index"))).join();
        return Reply.acknowledged();
    }
}
