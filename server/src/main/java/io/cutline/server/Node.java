package io.cutline.server;

import io.cutline.cluster.ClusterNode;
import io.cutline.cluster.NodeConfig;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.settings.NodeSetting;
import io.cutline.cut.CutService;
import io.cutline.exec.coordinator.EngineSettings;
import io.cutline.exec.coordinator.QueryEngine;
import io.cutline.server.http.Authenticator;
import io.cutline.server.http.HttpProtocol;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Router;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Ports;
import io.cutline.server.pg.PgProtocol;
import io.cutline.server.rest.BulkEndpoint;
import io.cutline.server.rest.CatEndpoints;
import io.cutline.server.rest.ClusterEndpoints;
import io.cutline.server.rest.ConsoleEndpoints;
import io.cutline.server.rest.DocumentEndpoints;
import io.cutline.server.rest.IndexEndpoints;
import io.cutline.server.rest.QueryEndpoints;
import io.cutline.server.rest.SqlEndpoint;
import io.cutline.server.rest.UserEndpoints;
import io.cutline.server.security.Credentials;
import io.cutline.server.security.Security;
import io.cutline.sql.Sessions;
import io.cutline.sql.session.SqlService;
import io.cutline.view.ViewEngine;
import io.cutline.view.ViewSettings;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node, with every layer: the index tier, cuts, the join engine, SQL, and the two ports for clients. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(5);

    /** A {@link #close} that takes longer has hung. With the exit itself it must stay within the 15 s that the manual gives. */
    public static final Duration TIME_TO_CLOSE =
            TIME_TO_ANSWER.plus(ClusterNode.TIME_TO_LEAVE).plusSeconds(1);

    private final PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final ThreadScheduler cutThread = new ThreadScheduler("cuts", BootClock::nanoTime);
    private final ThreadScheduler queryThread = new ThreadScheduler("queries");
    private final Ports ports = new Ports();
    private final NodeConfig config;
    private final ClusterNode cluster;
    private final CutService cuts;
    private final QueryEngine engine;
    private final SqlService sessions;
    private final WarmUp warmUp;

    private Node(NodeConfig config) throws IOException {
        this.config = config;
        cluster = ClusterNode.start(config, CutService::floorsIn, meters);
        cuts = new CutService(
                cluster.detours(),
                cutThread,
                cluster.health(),
                cluster.catalog(),
                cluster.metadataBlob(),
                cluster.data(),
                cluster.data(),
                new SecureRandom());
        var host = new QueryEngine.Host(
                cluster.health(),
                queryThread,
                cluster.catalog(),
                cuts.shards(),
                cluster.shardStore(),
                config.data().resolve("spill"));
        engine = new QueryEngine(host, EngineSettings.fromSystem(), cluster.memory(), cluster.cpu(), meters);
        var views = new ViewEngine(engine, host, ViewSettings.in(cluster.memory()), cuts::keep, meters);
        sessions = new SqlService(cluster.catalog(), cuts, views, queryThread, InstantSource.system());
        warmUp = new WarmUp(sessions, config.data().resolve("queries"));
    }

    /**
     * Returns once the node listens. It joins the cluster in the background.
     *
     * @throws IOException with a message for the operator, if the folder or a port cannot be used
     */
    public static Node start(
            NodeConfig config, InetSocketAddress http, InetSocketAddress sql, Optional<Credentials> credentials)
            throws IOException {
        Node node = new Node(config);
        try {
            node.serve(http, sql, credentials);
            return node;
        } catch (IOException e) {
            node.close();
            throw e;
        }
    }

    /** Completes, with a message for the operator, if the node must exit. */
    public CompletableFuture<String> refused() {
        return cluster.refused();
    }

    /** Stops from the top down, so that nothing is used after it has closed. */
    @Override
    public void close() {
        LOG.info("stopping");
        ports.drain(TIME_TO_ANSWER);
        ports.close();
        warmUp.close();
        engine.close();
        cutThread.close();
        cluster.close();
        queryThread.close();
        LOG.info("stopped");
    }

    private void serve(InetSocketAddress http, InetSocketAddress sql, Optional<Credentials> credentials)
            throws IOException {
        Optional<Security> security = credentials.isPresent()
                ? Optional.of(credentials.get().forClients(cluster.catalog(), cluster.logins()))
                : Optional.empty();
        cuts.start();
        warmUp.run(cluster, config.seeds());
        Budget bodies = new Budget(cluster.memory().child(MemoryUse.HTTP_REQUESTS));
        Budget longMessages = new Budget(cluster.memory().child(MemoryUse.SQL_REQUESTS));
        // Beside the pool, so that short statements still get in when that is full.
        Budget shortMessages = new Budget(NodeSetting.MEMORY.value() / 8);
        measure();
        ports.listen(
                sql,
                new PgProtocol(clientSessions(), shortMessages, longMessages, meters, security),
                Thread.ofVirtual().name("sql-", 0).factory());
        // Virtual threads are never preempted, so a few busy queries could hold up writes that shared their carriers.
        ports.listen(
                http,
                new HttpProtocol(routes(security), bodies, meters, authenticator(http, security)),
                Thread.ofPlatform().name("http-", 0).daemon().factory());
        LOG.info(
                "{} listens: http {}, sql {}, transport {}",
                config.name(),
                config.http(),
                config.sql(),
                config.transport());
    }

    private Sessions clientSessions() {
        if (config.traits().coordinates()) {
            return sessions;
        }
        return (_, _) -> {
            throw ErrorCode.UNAVAILABLE.error(
                    "node [", config.name(), "] was started with --no-queries: send queries to another node");
        };
    }

    private Authenticator authenticator(InetSocketAddress http, Optional<Security> security) {
        if (security.isPresent()) {
            return new Authenticator.Locked(security.get());
        }
        if (http.getAddress().isLoopbackAddress()) {
            return new Authenticator.Loopback(config.http().replaceFirst(":\\d+$", ""));
        }
        LOG.warn("there are no passwords: anyone who can reach these ports can read and write everything");
        return new Authenticator.Open();
    }

    private Router routes(Optional<Security> security) {
        Router router = new Router();
        security.ifPresent(secured -> new UserEndpoints(secured.users(), cluster.admin()).addTo(router));
        new ClusterEndpoints(config.name(), cluster::clusterId, cluster::found, cluster.admin()).addTo(router);
        new CatEndpoints(cluster.admin()).addTo(router);
        new IndexEndpoints(cluster.documents(), cluster.admin()).addTo(router);
        new DocumentEndpoints(cluster.catalog(), cluster.documents(), cuts).addTo(router);
        new BulkEndpoint(cluster.documents(), cuts).addTo(router);
        new ConsoleEndpoints(config.name(), cuts::ageMillis).addTo(router);
        new SqlEndpoint(clientSessions()).addTo(router);
        new QueryEndpoints(sessions.activity()).addTo(router);
        router.needing(Right.READ)
                .add(
                        "GET",
                        "/metrics",
                        _ -> new Reply.Text("text/plain; version=0.0.4; charset=UTF-8", meters.scrape()));
        return router;
    }

    private void measure() {
        List.of(
                        new JvmMemoryMetrics(),
                        new JvmGcMetrics(),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new FileDescriptorMetrics(),
                        new UptimeMetrics(),
                        sessions.activity())
                .forEach(binder -> binder.bindTo(meters));
        Gauge.builder("cutline.cut.age.seconds", () -> cuts.ageMillis() / 1000).register(meters);
        Gauge.builder("cutline.cut.leases", cuts::leases).register(meters);
    }
}
