package io.cutline.server.rest;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.data.Column;
import io.cutline.core.settings.NodeSetting;
import io.cutline.core.settings.NodeSettings;
import io.cutline.ingest.IndexNames;
import io.cutline.metadata.Admin;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.ProjectionState;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tables of shards, nodes, indices, and this node's settings and projections. */
public final class CatEndpoints {
    private final Admin admin;
    private final JoinIndices joinIndices;

    public CatEndpoints(Admin admin, JoinIndices joinIndices) {
        this.admin = admin;
        this.joinIndices = joinIndices;
    }

    public void addTo(Router router) {
        router.forAnyUser().add("GET", "/_cat/shards", this::shards, CatTable.PARAMS);
        router.needing(Right.MONITOR).add("GET", "/_cat/shards/{index}", this::shards, CatTable.PARAMS);
        router.forAnyUser().add("GET", "/_cat/nodes", this::nodes, CatTable.PARAMS);
        router.forAnyUser().add("GET", "/_cat/indices", this::indices, CatTable.PARAMS);
        router.needing(Right.MONITOR).add("GET", "/_cat/settings", CatEndpoints::settings, CatTable.PARAMS);
        router.needing(Right.MONITOR).add("GET", "/_cat/projections", this::projections, CatTable.PARAMS);
    }

    private Reply projections(Request request) {
        Map<UUID, String> names = currentHealth().state().indices().values().stream()
                .collect(Collectors.toMap(IndexInfo::uuid, IndexInfo::name));
        CatTable table = new CatTable(
                "index",
                "key",
                "joined_to",
                "state",
                "columns",
                "lacking",
                "off_heap_bytes",
                "heap_bytes",
                "saved_bytes",
                "problem");
        for (ProjectionState each : joinIndices.states()) {
            table.add(
                    names.get(each.index()),
                    each.key().name(),
                    each.origin()
                            .map(origin -> names.get(origin.index()) + "."
                                    + origin.key().name())
                            .orElse(null),
                    each.stage().name().toLowerCase(Locale.ROOT),
                    namesOf(each.columns()),
                    namesOf(each.lacking()),
                    each.offHeapBytes(),
                    each.heapBytes(),
                    each.savedBytes(),
                    each.problem().orElse(null));
        }
        return table.toReply(request);
    }

    private static String namesOf(List<Column> columns) {
        return columns.stream().map(Column::name).sorted().collect(Collectors.joining(","));
    }

    private static Reply settings(Request request) {
        NodeSettings inForce = NodeSettings.inForce();
        CatTable table = new CatTable("name", "value", "source");
        for (NodeSetting setting : NodeSetting.values()) {
            table.add(setting.key(), inForce.print(setting), inForce.isGiven(setting) ? "given" : "default");
        }
        return table.toReply(request);
    }

    /** The second try outlasts an election. */
    private Health currentHealth() {
        return Stream.generate(() -> admin.health().join())
                .limit(2)
                .filter(Health::isCurrent)
                .findFirst()
                .orElseThrow(
                        () -> ErrorCode.UNAVAILABLE.error(
                                "this node reaches no leader of the metadata, so it cannot tell which indices exist. See /_cluster/health"));
    }

    private Reply shards(Request request) {
        Health health = currentHealth();
        String only = request.segment("index");
        Set<String> named = only == null
                ? Set.of()
                : health.state().named(IndexNames.requireOne(only)).stream()
                        .map(IndexInfo::name)
                        .collect(Collectors.toSet());
        named.forEach(index -> request.caller().requireBehind(only, Right.MONITOR, index));
        if (only != null && named.isEmpty()) {
            throw ErrorCode.INDEX_NOT_FOUND.error("no such index [", only, "]");
        }
        CatTable table = new CatTable("index", "shard", "prirep", "state", "docs", "node", "learner");
        for (Health.Replica replica : health.replicas()) {
            if (only == null ? request.caller().may(Right.MONITOR, replica.index()) : named.contains(replica.index())) {
                Object docs = replica.docs().isPresent() ? replica.docs().getAsLong() : null;
                table.add(
                        replica.index(),
                        replica.shard(),
                        replica.leader() ? "p" : "r",
                        replica.state(),
                        docs,
                        replica.node().orElse(null),
                        replica.learner());
            }
        }
        return table.toReply(request);
    }

    /** One node both leads the metadata and assembles cuts. The other two columns are the conventional names for that. */
    private Reply nodes(Request request) {
        Health health = admin.health().join();
        CatTable table = new CatTable(
                "name",
                "state",
                "http",
                "sql",
                "transport",
                "copies",
                "leads",
                "metadata_leader",
                "cut_assembler",
                "master",
                "cluster_manager",
                "holds_data",
                "coordinates",
                "max_wire_level");
        for (NodeInfo node : new TreeMap<>(health.state().nodes()).values()) {
            Optional<String> name = Optional.of(node.name());
            long leads = health.replicas().stream()
                    .filter(replica -> replica.node().equals(name) && replica.leader())
                    .count();
            boolean leader = health.metadataLeader().equals(name);
            String mark = leader ? "*" : "-";
            table.add(
                    node.name(),
                    state(health, node),
                    node.http(),
                    node.sql(),
                    node.transport(),
                    health.replicasLeftOn(node),
                    leads,
                    leader,
                    leader,
                    mark,
                    mark,
                    node.traits().holdsData(),
                    node.traits().coordinates(),
                    health.newestLevels().get(node.name()));
        }
        return table.toReply(request);
    }

    private Reply indices(Request request) {
        Health health = currentHealth();
        CatTable table = new CatTable("health", "index", "uuid", "pri", "rep", "docs.count");
        Map<String, Long> documents = health.documents();
        ClusterState readable =
                health.state().shown().withOnly(name -> request.caller().may(Right.MONITOR, name));
        for (IndexInfo index : readable.indices().values()) {
            List<Health.Replica> replicas = health.replicas().stream()
                    .filter(replica -> replica.index().equals(index.name()))
                    .toList();

            boolean whole = replicas.stream()
                    .allMatch(replica -> replica.state() == Health.ReplicaState.STARTED
                            || replica.state() == Health.ReplicaState.RELOCATING);
            String color = whole ? "green" : "yellow";
            Long docs = documents.get(index.name());
            table.add(
                    docs != null ? color : "red",
                    index.name(),
                    index.uuid(),
                    index.settings().shards(),
                    index.settings().replicas(),
                    docs);
        }
        return table.toReply(request);
    }

    private static String state(Health health, NodeInfo node) {
        if (!health.answering().contains(node.name())) {
            return "down";
        }
        return node.draining() ? "draining" : "up";
    }
}
