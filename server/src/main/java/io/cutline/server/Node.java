package io.cutline.server;

import io.cutline.cluster.ClusterNode;
import io.cutline.cluster.NodeConfig;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.cpu.CoreUse;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.settings.NodeSetting;
import io.cutline.cut.CutService;
import io.cutline.cut.named.NamedCuts;
import io.cutline.exec.coordinator.EngineSettings;
import io.cutline.exec.coordinator.QueryEngine;
import io.cutline.ingest.CoreWatch;
import io.cutline.ingest.Ingest;
import io.cutline.ingest.WriterShares;
import io.cutline.joinindex.SlabJoinIndexProvider;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Authenticator;
import io.cutline.server.http.HttpProtocol;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Router;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Ports;
import io.cutline.server.pg.PgProtocol;
import io.cutline.server.reshape.AliasWarmer;
import io.cutline.server.reshape.Reshapes;
import io.cutline.server.rest.AliasEndpoints;
import io.cutline.server.rest.BulkEndpoint;
import io.cutline.server.rest.CatEndpoints;
import io.cutline.server.rest.ClusterEndpoints;
import io.cutline.server.rest.ConsoleEndpoints;
import io.cutline.server.rest.CutEndpoints;
import io.cutline.server.rest.DocumentEndpoints;
import io.cutline.server.rest.FeedEndpoints;
import io.cutline.server.rest.HistoryEndpoints;
import io.cutline.server.rest.IndexDefinition;
import io.cutline.server.rest.IndexEndpoints;
import io.cutline.server.rest.QueryEndpoints;
import io.cutline.server.rest.ReadyEndpoints;
import io.cutline.server.rest.ReshapeEndpoints;
import io.cutline.server.rest.SnapshotEndpoints;
import io.cutline.server.rest.SqlEndpoint;
import io.cutline.server.rest.TemplateEndpoints;
import io.cutline.server.rest.UserEndpoints;
import io.cutline.server.search.SearchEndpoints;
import io.cutline.server.security.AuditLog;
import io.cutline.server.security.Credentials;
import io.cutline.server.security.Directory;
import io.cutline.server.security.Security;
import io.cutline.snapshot.Snapshots;
import io.cutline.sql.Accounts;
import io.cutline.sql.Sessions;
import io.cutline.sql.session.SqlService;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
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

    /** As old as a cut may be for a session that has not said otherwise. */
    private static final Duration STALE_CUT = Duration.ofSeconds(30);

    private final Metrics metrics = new Metrics();
    private final MeterRegistry meters = metrics.registry();
    private final ThreadScheduler cutThread = new ThreadScheduler("cuts", BootClock::nanoTime);
    private final ThreadScheduler queryThread = new ThreadScheduler("queries");
    private final ThreadScheduler namingThread = new ThreadScheduler("named cuts");
    private final Ports ports;
    private final NodeConfig config;
    private final ClusterNode cluster;
    private final CutService cuts;
    private final NamedCuts namedCuts;
    private final Snapshots snapshots;
    private final QueryEngine engine;
    private final WriterShares writerShares;
    private final SqlService sessions;
    private final WarmUp warmUp;
    private final Reshapes reshapes;
    private final AuditLog audit;
    private volatile boolean stopping;

    private Node(NodeConfig config) throws IOException {
        this.config = config;
        audit = NodeSetting.AUDIT.choice().equals("off")
                ? AuditLog.OFF
                : AuditLog.in(config.data().resolve("audit"), config.name(), NodeSetting.AUDIT_FILE_SIZE.value());
        cluster = ClusterNode.start(config, SlabJoinIndexProvider::new, CutService::floorsIn, meters);
        ports = new Ports(cluster.memory().child(MemoryUse.CONNECTIONS));
        cuts = new CutService(
                cluster.detours(),
                cutThread,
                cluster.health(),
                cluster.catalog(),
                cluster.metadataBlob(),
                cluster.data(),
                cluster.documents().givenUp(),
                cluster.data(),
                new SecureRandom());
        namedCuts = new NamedCuts(cluster, cuts, namingThread);
        snapshots = new Snapshots(cluster, cuts, NodeSetting.SNAPSHOT_ROOT.folder());
        var host = new QueryEngine.Host(
                cluster.health(),
                queryThread,
                cluster.catalog(),
                cuts.shards(),
                cluster.shardStore(),
                config.data().resolve("spill"),
                cluster.snapshots().dataFolder()::makeRoom,
                cuts::newestSeqNos);
        writerShares = new WriterShares(
                queryThread,
                new CoreWatch(cluster.transport(), queryThread, cluster.catalog(), new CoreUse(cluster.cpu())),
                (double) NodeSetting.WRITE_SHARE.count() * cluster.cpu().cores());
        engine = new QueryEngine(host, EngineSettings.fromSystem(), cluster.memory(), cluster.cpu(), meters);
        sessions =
                new SqlService(cluster.catalog(), cuts, engine, cluster.detours(), queryThread, InstantSource.system());
        sessions.keepCutKeys();
        reshapes = new Reshapes(cluster, cuts, sessions);
        warmUp = new WarmUp(
                sessions, cluster.shardStore().joinIndices(), config.data().resolve("queries"));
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
        stopping = true;
        LOG.info("stopping");
        ports.drain(TIME_TO_ANSWER);
        ports.close();
        audit.close();
        reshapes.close();
        warmUp.close();
        engine.close();
        namingThread.close();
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
        Optional<Directory> directory = security.map(secured -> new Directory(secured.users(), cluster.admin()));
        cuts.start();
        warmUp.run(cluster, config.seeds());
        Budget bodies = new Budget(cluster.memory().child(MemoryUse.HTTP_REQUESTS));
        Budget longMessages = new Budget(cluster.memory().child(MemoryUse.SQL_REQUESTS));
        // Short statements still get in when the pool is full.
        Budget shortMessages =
                new Budget(cluster.memory().child(MemoryUse.SHORT_REQUESTS).part(NodeSetting.MEMORY.value() / 8));
        measure(credentials);
        ports.listen(
                sql,
                new PgProtocol(clientSessions(directory), shortMessages, longMessages, meters, security, audit),
                Thread.ofVirtual().name("sql-", 0).factory());
        // Virtual threads are never preempted, so a few busy queries could hold up writes that shared their carriers.
        ports.listen(
                http,
                new HttpProtocol(routes(directory), bodies, meters, authenticator(http, security), audit),
                Thread.ofPlatform().name("http-", 0).daemon().factory());
        LOG.info(
                "{} listens: http {}, sql {}, transport {}",
                config.name(),
                config.http(),
                config.sql(),
                config.transport());
    }

    private boolean takesDocuments() {
        return !stopping && cluster.isInTouch();
    }

    /** One index in trouble does not count against the node, or a balancer would take every node away from the other indices. */
    private boolean takesQueries() {
        List<IndexInfo> open = cluster.catalog().state().indices().values().stream()
                .filter(IndexInfo::open)
                .toList();
        return takesDocuments()
                && config.traits().coordinates()
                && !warmUp.defersToOthers()
                && (open.isEmpty()
                        || open.stream()
                                .flatMap(index -> cuts.standingOf(index).newest().stream())
                                .anyMatch(age -> age.millis() < STALE_CUT.toMillis()));
    }

    private Sessions clientSessions(Optional<Directory> directory) {
        if (config.traits().coordinates()) {
            return sessions.with(
                    directory.map(Accounts.class::cast).orElse(Accounts.NONE), cluster.admin()::changeViews);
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

    private Router routes(Optional<Directory> directory) {
        Router router = new Router();
        directory.ifPresent(secured -> new UserEndpoints(secured).addTo(router));
        new ReadyEndpoints(this::takesQueries, this::takesDocuments).addTo(router);
        new ClusterEndpoints(config.name(), cluster::clusterId, cluster::found, cluster.admin()).addTo(router);
        new HistoryEndpoints(cluster).addTo(router);
        new CatEndpoints(cluster.admin(), cluster.shardStore().joinIndices()).addTo(router);
        new IndexEndpoints(cluster.catalog(), cluster.documents(), cluster.admin(), namedCuts, cluster.knownIndices())
                .addTo(router);
        new CutEndpoints(namedCuts).addTo(router);
        new FeedEndpoints(cluster.catalog(), cluster.documents(), cuts).addTo(router);
        new ReshapeEndpoints(cluster.catalog(), reshapes, namedCuts).addTo(router);
        new TemplateEndpoints(cluster.catalog(), cluster.admin()).addTo(router);
        new SnapshotEndpoints(snapshots).addTo(router);
        new AliasEndpoints(cluster.catalog(), cluster.admin(), cuts, new AliasWarmer(cluster, sessions)).addTo(router);
        var ingest = new Ingest(cluster.catalog(), cluster.documents(), cluster.admin(), IndexDefinition::fromTemplates)
                .sharing(writerShares);
        var documents = new DocumentEndpoints(cluster.catalog(), cluster.documents(), ingest, cuts);
        documents.addTo(router);
        new SearchEndpoints(cluster.catalog(), clientSessions(directory), cluster.documents(), cluster.admin(), cuts)
                .addTo(router, documents::count);
        new BulkEndpoint(ingest, cuts, meters).addTo(router, config.data().resolve("spill"));
        new ConsoleEndpoints(config.name(), cuts::ageMillis).addTo(router);
        new SqlEndpoint(clientSessions(directory)).addTo(router);
        new QueryEndpoints(sessions.activity(), sessions.everywhere()).addTo(router);
        router.needing(Right.MONITOR)
                .add(
                        "GET",
                        "/metrics",
                        _ -> new Reply.Text("text/plain; version=0.0.4; charset=UTF-8", metrics.scrape()));
        return router;
    }

    private void measure(Optional<Credentials> credentials) {
        metrics.watch(config, cluster);
        sessions.activity().bindTo(meters);
        Gauge.builder(
                        "cutline.ready",
                        () -> (config.traits().coordinates() ? takesQueries() : takesDocuments()) ? 1 : 0)
                .register(meters);
        FunctionCounter.builder("cutline.audit.lines.lost", audit, log -> (double) log.lostLines())
                .register(meters);
        credentials
                .map(given -> given.certificate().getNotAfter().toInstant())
                .ifPresent(end -> Gauge.builder("cutline.certificate.expiry.timestamp.seconds", end::getEpochSecond)
                        .register(meters));
        Gauge.builder("cutline.cut.age.seconds", () -> cuts.ageMillis() / 1000).register(meters);
        FunctionCounter.builder("cutline.bulk.yielded.seconds", writerShares, WriterShares::waitedSeconds)
                .register(meters);
        Gauge.builder("cutline.cut.leases", cuts::leases).register(meters);
    }
}
