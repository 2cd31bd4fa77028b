package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.cut.named.NamedCuts;
import io.cutline.ingest.IndexNames;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.ReshapeChange;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.server.reshape.Reshapes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Changing the shards, groups and types of a live index. */
public record ReshapeEndpoints(MetadataView catalog, Reshapes reshapes, NamedCuts namedCuts) {
    private static final String WAIT = "wait_for_completion";
    private static final Duration WAIT_FOR_DELETION = Duration.ofSeconds(20);
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);

    /** With fewer in each group, more groups would only add calls to each join. */
    private static final long DOCUMENTS_WORTH_A_GROUP = 1_000_000;

    public void addTo(Router router) {
        Router admins = router.needing(Right.ADMIN);
        admins.add("POST", "/{index}/_reshape", this::begin, WAIT, "dry_run");
        admins.add("GET", "/{index}/_reshape", this::describe);
        admins.add("DELETE", "/{index}/_reshape", this::discard, "force");
        admins.add("POST", "/{index}/_reshape/_switch", request -> want(request, false), WAIT);
        admins.add("POST", "/{index}/_reshape/_revert", request -> want(request, true), WAIT);
        router.forAnyUser().add("GET", "/_cat/reshapes", this::list, CatTable.PARAMS);
    }

    private IndexInfo named(Request request) {
        Reshapes.requireFinishedUpgrade(9);
        return named(request, catalog.syncWhileLeased().join());
    }

    private static IndexInfo named(Request request, ClusterState state) {
        String name = IndexNames.requireOne(request.segment("index"));
        if (state.index(name).isEmpty() && !state.named(name).isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error("[", name, "] is an alias: name its index");
        }
        return state.requireIndex(name);
    }

    private Reply begin(Request request) {
        boolean waits = request.flag(WAIT);
        Reshapes.requireFinishedUpgrade(10);
        String hidden = Followers.otherName(named(request).name());
        // The copy of a reshape that has just ended still has its name.
        Stopwatch waited = Stopwatch.createStarted();
        while (catalog.state().deletions().containsKey(hidden)
                && waited.elapsed().compareTo(WAIT_FOR_DELETION) < 0) {
            request.client().requirePresent();
            Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
        }
        IndexInfo index = named(request);
        ReshapeRequest asked = ReshapeRequest.of(request.json(), index);
        ReshapeChange.Begin begin = reshapes.plan(
                index, asked.settings(), asked.mapping(), asked.terms(), asked.switches(), request.caller());
        if (request.flag("dry_run")) {
            return Reply.of(
                    200, layoutOf(begin.follower()).put("acknowledged", false).put("dry_run", true));
        }
        reshapes.submit(begin);
        return answer(request, index, begin.follower().uuid(), waits, asked.switches());
    }

    private Reply want(Request request, boolean original) {
        request.requireNoBody();
        boolean waits = request.flag(WAIT);
        IndexInfo index = named(request);
        UUID wanted = reshapes.submit(new ReshapeChange.Want(index.name(), original))
                .index(index.name())
                .map(now -> now.reshape().map(Reshape::wanted).orElse(now.uuid()))
                .orElse(index.uuid());
        return answer(request, index, wanted, waits, true);
    }

    private Reply answer(Request request, IndexInfo index, UUID wanted, boolean waits, boolean switches) {
        while (waits && !hasArrived(catalog.leased().join(), index, wanted, switches)) {
            request.client().requirePresent();
            Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
        }
        if (waits) {
            reshapes.spread(catalog.state());
        }
        return Reply.of(
                200,
                Json.object()
                        .put(waits ? "acknowledged" : "accepted", true)
                        .put("index", index.name())
                        .put("uuid", wanted.toString()));
    }

    /** Throws if it will not get there by itself. */
    private static boolean hasArrived(ClusterState state, IndexInfo index, UUID wanted, boolean switches) {
        IndexInfo holder = state.requireIndex(index.name());
        if (holder.uuid().equals(wanted)) {
            return true;
        }
        Reshape reshape = holder.reshape()
                .filter(now -> state.index(index.name(), wanted).isPresent()
                        && (!switches || now.wanted().equals(wanted)))
                .orElseThrow(() ->
                        ErrorCode.VERSION_CONFLICT.error("the reshape of index [", index.name(), "] was called off"));
        Map<String, String> misfits = reshape.progress().misfits();
        String first = misfits.entrySet().stream()
                .limit(1)
                .map(each -> ". The first is [" + each.getKey() + "]: " + each.getValue())
                .collect(Collectors.joining());
        if (reshape.stage() == Reshape.Stage.STOPPED) {
            throw ErrorCode.VERSION_CONFLICT.error(
                    "the reshape of index [",
                    index.name(),
                    "] has stopped: ",
                    reshape.progress().problem(),
                    first);
        } else if (!misfits.isEmpty() && reshape.stage() != Reshape.Stage.COPYING) {
            throw ErrorCode.VERSION_CONFLICT.error(
                    "the reshape of index [",
                    index.name(),
                    "] waits for ",
                    misfits.size(),
                    " documents that do not fit to be changed or deleted",
                    first);
        }
        return !switches && reshape.stage() == Reshape.Stage.READY;
    }

    private Reply discard(Request request) {
        request.requireNoBody();
        IndexInfo index = named(request);
        namedCuts
                .findThoseOf(Followers.otherName(index.name()), request.flag("force"))
                .join();
        // Forcing gains nothing but a way out where the index cannot show that it has every write.
        // It is off because the hidden copy may then be the only one that has some. Use it once those are given up.
        // See journal/reshaping.md.
        reshapes.discard(index, request.flag("force"));
        return Reply.of(200, Json.object().put("acknowledged", true).set("kept", layoutOf(index)));
    }

    private Reply describe(Request request) {
        ClusterState state = catalog.syncWhileLeased().join();
        IndexInfo holder = named(request, state);
        Reshape reshape = holder.reshape().orElseThrow(() -> ReshapeChange.none(holder.name()));
        Reshape.Progress progress = reshape.progress();
        ObjectNode json = Json.object()
                .put("index", holder.name())
                .put("stage", nameOf(reshape.stage()))
                .put("serving", serving(holder))
                .put("will_switch", willSwitch(holder))
                .put("documents", progress.documents())
                .put("copied", progress.copied())
                .put("problem", Strings.emptyToNull(progress.problem()));
        json.set("live", layoutOf(holder));
        json.set("hidden", layoutOf(Followers.of(holder, state).orElseThrow()));
        ArrayNode misfits = json.putArray("misfits");
        progress.misfits()
                .forEach((id, reason) -> misfits.addObject().put("_id", id).put("reason", reason));
        return Reply.of(200, json);
    }

    private Reply list(Request request) {
        CatTable table =
                new CatTable("index", "stage", "serving", "will_switch", "documents", "copied", "misfits", "problem");
        for (IndexInfo holder : Followers.holders(catalog.syncWhileLeased().join())) {
            Reshape reshape = holder.reshape().orElseThrow();
            Reshape.Progress progress = reshape.progress();
            if (request.caller().may(Right.MONITOR, holder.name())) {
                table.add(
                        holder.name(),
                        nameOf(reshape.stage()),
                        serving(holder),
                        willSwitch(holder),
                        progress.documents(),
                        progress.copied(),
                        progress.misfits().size(),
                        Strings.emptyToNull(progress.problem()));
            }
        }
        return table.toReply(request);
    }

    private static String nameOf(Reshape.Stage stage) {
        return stage.name().toLowerCase(Locale.ROOT);
    }

    private static String serving(IndexInfo holder) {
        return holder.reshape().orElseThrow().terms().original().equals(holder.uuid()) ? "old" : "new";
    }

    private static boolean willSwitch(IndexInfo holder) {
        Reshape reshape = holder.reshape().orElseThrow();
        return reshape.stage() != Reshape.Stage.STOPPED && !reshape.wanted().equals(holder.uuid());
    }

    private static ObjectNode layoutOf(IndexInfo index) {
        return Json.object()
                .put("uuid", index.uuid().toString())
                .put("number_of_shards", index.settings().shards())
                .put("number_of_groups", index.groups().size());
    }

    /** For each large index that has too few groups to use every node, the request that mends that. */
    static List<String> advice(Health health) {
        long nodes = health.state().nodes().values().stream()
                .filter(node -> node.traits().holdsData() && !node.draining())
                .count();
        List<String> advice = new ArrayList<>();
        Supplier<Map<String, Long>> documents = Suppliers.memoize(health::documents);
        for (IndexInfo index : health.state().shown().indices().values()) {
            int groups = index.groups().size();
            long sets = Math.min(nodes / (index.settings().replicas() + 1), IndexSettings.MAX_SHARDS / 2);
            long wanted = groups >= sets
                    ? 0
                    : Math.min(sets, documents.get().getOrDefault(index.name(), 0L) / DOCUMENTS_WORTH_A_GROUP);
            if (wanted > groups && index.reshape().isEmpty()) {
                long shards =
                        Math.min(Math.ceilDiv(index.settings().shards(), wanted) * wanted, IndexSettings.MAX_SHARDS);
                advice.add(("index [%s] has %d groups, and so uses at most %d of %d nodes. To spread it: "
                                + "POST /%1$s/_reshape {\"settings\": {\"number_of_shards\": %d, \"number_of_groups\": %d}}")
                        .formatted(
                                index.name(),
                                groups,
                                groups * (index.settings().replicas() + 1),
                                nodes,
                                shards,
                                wanted));
            }
        }
        return advice;
    }
}
