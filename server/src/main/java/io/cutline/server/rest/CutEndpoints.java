package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.cut.named.CutList;
import io.cutline.cut.named.NamedCuts;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NamedCut;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.server.search.Targets;
import io.cutline.shard.ShardPins.Cost;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;

/** Named cuts. One takes disk and keeps its indices from being deleted, so only an admin of them all may make or delete it. */
public final class CutEndpoints {
    private static final int MAX_INDICES = 256;

    private final NamedCuts cuts;

    public CutEndpoints(NamedCuts cuts) {
        this.cuts = cuts;
    }

    public void addTo(Router router) {
        router.forAnyUser().audited().add("PUT", "/_cuts/{name}", this::make);
        router.forAnyUser().audited().add("DELETE", "/_cuts/{name}", this::delete);
        router.forAnyUser().add("GET", "/_cuts/{name}", this::list, "explain_cut");
        router.forAnyUser().add("GET", "/_cuts", this::list, "explain_cut");
    }

    private Reply make(Request request) {
        String name = NamedCut.checkName(request.segment("name"));
        ObjectNode body = request.json();
        Json.allowOnly(body, "a named cut", "indices", "cut");
        List<String> names = Json.texts(body.path("indices"), "indices");
        if (names.isEmpty() || names.size() > MAX_INDICES) {
            throw badCount();
        }
        NamedCut made = cuts.make(name, state -> indicesOf(names, state, request.caller()), idIn(body.path("cut")))
                .join();
        ObjectNode json = describe(made, Json.object().put("acknowledged", true));
        made.indices().stream().map(NamedCut.Covered::name).forEach(json.putArray("indices")::add);
        return Reply.of(200, json);
    }

    private static RuntimeException badCount() {
        return ErrorCode.BAD_REQUEST.error("a named cut needs from 1 to ", MAX_INDICES, " [indices]");
    }

    private static OptionalLong idIn(JsonNode cut) {
        if (cut.isMissingNode()) {
            return OptionalLong.empty();
        }
        Long id = Longs.tryParse(cut.asText());
        if (id == null || id < 0) {
            throw ErrorCode.BAD_REQUEST.error("\"cut\" must be the id of a cut");
        }
        return OptionalLong.of(id);
    }

    /** @param names of indices and aliases, and patterns */
    private static List<IndexInfo> indicesOf(List<String> names, ClusterState state, Caller caller) {
        Map<String, IndexInfo> all = new TreeMap<>();
        for (String name : names) {
            if (!name.contains("*")) {
                caller.require(Right.ADMIN, name);
            }
            List<IndexInfo> named = name.contains("*") ? Targets.matching(name, state, caller) : state.named(name);
            for (IndexInfo index : named.isEmpty() ? List.of(state.requireIndex(name)) : named) {
                caller.requireBehind(name, Right.ADMIN, index.name());
                if (!index.open()) {
                    throw index.notOpen();
                }
                index.requireWhole();
                all.put(index.name(), index);
            }
        }
        if (all.size() > MAX_INDICES) {
            throw badCount();
        }
        return List.copyOf(all.values());
    }

    private Reply delete(Request request) {
        request.requireNoBody();
        String name = NamedCut.checkName(request.segment("name"));
        Optional<UUID> meant = cuts.meantBy(name, request.client().requestReadNanos());
        cuts.delete(name, cut -> {
                    requireAdminOf(cut, request.caller());
                    if (!meant.equals(Optional.of(cut.pin()))) {
                        throw ErrorCode.UNAVAILABLE.error(
                                "cut [",
                                name,
                                "] may be newer than this request, so nothing was changed. Send it again if it is meant for that cut");
                    }
                })
                .join();
        return Reply.acknowledged();
    }

    /** A refusal names no index that the caller may not know of. */
    private static void requireAdminOf(NamedCut cut, Caller caller) {
        List<NamedCut.Covered> seen = asSeenBy(caller, cut).indices();
        if (seen.isEmpty()) {
            throw NamedCut.notFound(cut.name());
        }
        cut.indices()
                .forEach(
                        index -> caller.require(Right.ADMIN, seen.contains(index) ? index.name() : Rights.EVERY_INDEX));
    }

    private static NamedCut asSeenBy(Caller caller, NamedCut cut) {
        return cut.withIndices(cut.indices().stream()
                .filter(index -> caller.may(Right.MONITOR, index.name()))
                .toList());
    }

    private Reply list(Request request) {
        String wanted = Objects.requireNonNullElse(request.segment("name"), "*");
        boolean withSeqNos = request.flag("explain_cut");
        CutList found = cuts.list(state -> state.namedCuts().stream()
                        .filter(cut -> Glob.selects(wanted, cut.name()))
                        .map(cut -> asSeenBy(request.caller(), cut))
                        .filter(cut -> !cut.indices().isEmpty())
                        .toList())
                .join();
        if (found.cuts().isEmpty() && !wanted.contains("*")) {
            throw NamedCut.notFound(wanted);
        }
        ObjectNode json = Json.object();
        ArrayNode list = json.putArray("cuts");
        found.cuts().forEach(entry -> describe(entry, withSeqNos, list.addObject()));
        return Reply.of(200, withCost(found.total(), json));
    }

    private static void describe(CutList.Entry entry, boolean withSeqNos, ObjectNode json) {
        boolean damaged =
                entry.indices().stream().anyMatch(share -> !share.lostShards().isEmpty());
        describe(entry.cut(), json)
                .put(
                        "state",
                        switch (entry.cut().status()) {
                            case MAKING -> "making";
                            case READY -> damaged ? "damaged" : "ready";
                            case DELETING -> "deleting";
                        });
        ObjectNode indices = withCost(entry.cost(), json).putObject("indices");
        for (CutList.Share share : entry.indices()) {
            ObjectNode index =
                    withCost(share.cost(), indices.putObject(share.index().name()));
            share.index().aliases().forEach(index.putArray("aliases")::add);
            if (!share.lostShards().isEmpty()) {
                share.lostShards().forEach(index.putArray("lost_shards")::add);
            }
            if (withSeqNos) {
                share.index().seqNos().forEach(index.putArray("seq_no")::add);
            }
        }
    }

    private static ObjectNode describe(NamedCut cut, ObjectNode json) {
        boolean taken = cut.cutId() != 0;
        return json.put("name", cut.name())
                .put("id", taken ? Long.toString(cut.cutId()) : null)
                .put("taken_at", taken ? Instant.ofEpochMilli(cut.takenMillis()).toString() : null);
    }

    private static ObjectNode withCost(Optional<Cost> cost, ObjectNode json) {
        return json.put("kept_versions", cost.map(Cost::versions).orElse(null))
                .put("kept_bytes", cost.map(Cost::bytes).orElse(null));
    }
}
