package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.Admin;
import io.cutline.metadata.Health;
import io.cutline.metadata.Health.ReplicaState;
import io.cutline.net.transport.NettyTransport;
import io.cutline.server.Build;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The node's identity, the cluster's health, and upkeep of nodes. */
public final class ClusterEndpoints {
    private static final String CLUSTER_NAME = "cutline";

    /** Shippers choose their dialect by {@code version.number}. This is the one whose conventions we follow. */
    private static final String REST_DIALECT = "7.10.2";

    /** A wait looks this often whether its client is still there. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

    private final String nodeName;
    private final Supplier<Optional<UUID>> clusterId;
    private final Function<Duration, CompletableFuture<Void>> found;
    private final Admin admin;

    public ClusterEndpoints(
            String nodeName,
            Supplier<Optional<UUID>> clusterId,
            Function<Duration, CompletableFuture<Void>> found,
            Admin admin) {
        this.nodeName = nodeName;
        this.clusterId = clusterId;
        this.found = found;
        this.admin = admin;
    }

    public void addTo(Router router) {
        router.forAnyUser().add("GET", "/", request -> request.wantsPage() ? ConsoleEndpoints.PAGE : identity());
        router.forAnyUser().add("GET", "/_cluster/health", this::health, "wait_for_status");
        router.add("POST", "/_cluster/_init", request -> done(found.apply(timeout(request))));
        router.add("POST", "/_cluster/_accept_metadata_loss", this::acceptMetadataLoss);
        router.add("PUT POST", "/_nodes/{node}/_drain", request -> done(admin.drain(request.segment("node"), true)));
        router.add("DELETE", "/_nodes/{node}/_drain", request -> done(admin.drain(request.segment("node"), false)));
        router.add("DELETE", "/_nodes/{node}", request -> done(admin.forgetNode(request.segment("node"))));
    }

    private Reply acceptMetadataLoss(Request request) {
        request.requireNoBody();
        return done(admin.acceptMetadataLoss());
    }

    private Reply identity() {
        ObjectNode json = Json.object()
                .put("name", nodeName)
                .put("cluster_name", CLUSTER_NAME)
                .put("cluster_uuid", clusterId.get().map(UUID::toString).orElse("_na_"));
        json.putObject("version")
                .put("distribution", "cutline")
                .put("cutline_version", Build.VERSION)
                .put("wire_version", NettyTransport.WIRE_VERSION)
                .put("format_version", WireLevel.NEWEST)
                .put("number", REST_DIALECT)
                .put("build_type", "source")
                .put("build_hash", Build.commit())
                .put("build_date", "unknown")
                .put("build_snapshot", false)
                .put("lucene_version", org.apache.lucene.util.Version.LATEST.toString())
                .put("minimum_wire_compatibility_version", REST_DIALECT)
                .put("minimum_index_compatibility_version", REST_DIALECT);
        return Reply.of(200, json.put("tagline", "Exact joins at a consistent cut"));
    }

    private Reply health(Request request) {
        // Any request may carry it, but here it would be a wait that ends at once. Clients send 0 unasked.
        if (!request.param("wait_for_active_shards").orElse("0").equals("0")) {
            throw ErrorCode.BAD_REQUEST.error("health cannot wait for a number of shards: use wait_for_status");
        }
        Health.Status wanted =
                request.param("wait_for_status").map(ClusterEndpoints::status).orElse(Health.Status.RED);
        Health health = awaitHealth(wanted, request);
        boolean timedOut = !health.status().isAtLeast(wanted);
        long active = count(health, ReplicaState.STARTED) + count(health, ReplicaState.RELOCATING);
        ObjectNode json = Json.object()
                .put("cluster_name", CLUSTER_NAME)
                .put("status", health.status().name().toLowerCase(Locale.ROOT))
                .put("timed_out", timedOut)
                .put("joined", health.state().nodes().containsKey(nodeName))
                .put("wire_level", WireLevel.ofProcess().inForce())
                .put("number_of_nodes", health.answering().size())
                .put(
                        "number_of_data_nodes",
                        health.state().nodes().values().stream()
                                .filter(node -> node.traits().holdsData()
                                        && health.answering().contains(node.name()))
                                .count())
                .put("discovered_master", health.metadataLeader().isPresent())
                .put("discovered_cluster_manager", health.metadataLeader().isPresent())
                .put(
                        "active_primary_shards",
                        health.replicas().stream()
                                .filter(Health.Replica::leader)
                                .count())
                .put("active_shards", active)
                .put("relocating_shards", count(health, ReplicaState.RELOCATING))
                .put("initializing_shards", count(health, ReplicaState.INITIALIZING))
                .put("unassigned_shards", count(health, ReplicaState.UNASSIGNED))
                .put("delayed_unassigned_shards", 0)
                .put("number_of_pending_tasks", 0)
                .put("number_of_in_flight_fetch", 0)
                .put("task_max_waiting_in_queue_millis", 0)
                .put(
                        "active_shards_percent_as_number",
                        health.replicas().isEmpty()
                                ? 100
                                : 100.0 * active / health.replicas().size());
        // They name indices.
        if (request.caller().may(Right.MONITOR, Rights.EVERY_INDEX)) {
            health.problems().forEach(json.putArray("problems")::add);
            ReshapeEndpoints.advice(health)
                    .forEach(line -> json.withArrayProperty("advice").add(line));
        }
        return Reply.of(timedOut ? 408 : 200, json);
    }

    private Health awaitHealth(Health.Status wanted, Request request) {
        Duration timeout = timeout(request);
        long startNanos = System.nanoTime();
        Duration left = timeout;
        Health health;
        do {
            request.client().requirePresent();
            health = admin.awaitHealth(wanted, Collections.min(List.of(left, LONGEST_WAIT)))
                    .join();
            left = timeout.minusNanos(System.nanoTime() - startNanos);
        } while (!health.status().isAtLeast(wanted) && left.isPositive());
        return health;
    }

    private static Duration timeout(Request request) {
        return TimeValue.parse("timeout", request.param("timeout").orElse("30s"));
    }

    private static Health.Status status(String name) {
        return Arrays.stream(Health.Status.values())
                .filter(status -> status.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> ErrorCode.BAD_REQUEST.error(
                        "wait_for_status must be green, yellow or red, but is [", name, "]"));
    }

    private static long count(Health health, ReplicaState state) {
        return health.replicas().stream()
                .filter(replica -> replica.state() == state)
                .count();
    }

    private static Reply done(CompletableFuture<Void> change) {
        change.join();
        return Reply.acknowledged();
    }
}
