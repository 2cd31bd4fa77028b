package io.cutline.acceptance.sql;

import io.cutline.acceptance.OnePerClass;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster and a PostgreSQL that hold the same tables. One pair serves all the tests of a class. */
final class Twins implements AutoCloseable {
    private static final int NODES = 3;
    private static final int CLIENTS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 6);

    private final Postgres postgres = new Postgres();
    private final Strain strain;
    private final LocalCluster cluster;
    private final Indices indices;
    private List<Table> loaded = List.of();

    static final class Shared extends OnePerClass<Twins> {
        Shared() {
            super(Twins.class, Twins::new);
        }
    }

    Twins() throws IOException, SQLException {
        this(Strain.NONE);
    }

    Twins(Strain strain) throws IOException, SQLException {
        this.strain = strain;
        LocalCluster.Builder builder = LocalCluster.ofNodes(NODES).heap("1g");
        strain.properties().forEach(builder::property);
        cluster = builder.start();
        indices = new Indices(cluster.rest(0));
    }

    Postgres postgres() {
        return postgres;
    }

    RestClient rest() {
        return cluster.rest(0);
    }

    /** A connection to the cluster that sees every loaded row. */
    Connection connect() throws SQLException {
        Connection connection = cluster.connect(0);
        awaitLoadedRows(connection);
        return connection;
    }

    /** Replaces whatever was loaded before. */
    void load(List<Table> tables, Layout layout) throws SQLException {
        for (Table table : loaded) {
            postgres.drop(table);
            indices.drop(table);
        }
        loaded = tables;
        for (Table table : tables) {
            postgres.load(table);
        }
        inParallel(tables, table -> {
            indices.load(table, layout);
            return table;
        });
        cluster.awaitGreen();
    }

    /** Gives the tables that are loaded other rows. The indices stay, and take the difference as writes. */
    void change(List<Table> tables) throws SQLException {
        for (int i = 0; i < tables.size(); i++) {
            postgres.drop(loaded.get(i));
            postgres.load(tables.get(i));
            indices.change(loaded.get(i), tables.get(i));
        }
        loaded = tables;
    }

    List<Table> loaded() {
        return loaded;
    }

    /** Asks both systems each query, spreading the queries over the nodes. The result is in the queries' order. */
    List<Comparison> compare(List<Query> queries) {
        return compare(queries, "UTC");
    }

    /** Every other query runs in a zone that is no whole number of hours from UTC. */
    List<Comparison> compareInTwoZones(List<Query> queries) {
        List<String> zones = List.of("UTC", "America/St_Johns");
        List<List<Comparison>> halves = IntStream.range(0, 2)
                .mapToObj(half -> compare(
                        IntStream.iterate(half, i -> i < queries.size(), i -> i + 2)
                                .mapToObj(queries::get)
                                .toList(),
                        zones.get(half)))
                .toList();
        return IntStream.range(0, queries.size())
                .mapToObj(i -> halves.get(i % 2).get(i / 2))
                .toList();
    }

    List<Comparison> compare(List<Query> queries, String zone) {
        Comparison[] results = new Comparison[queries.size()];
        AtomicInteger next = new AtomicInteger();
        inParallel(IntStream.range(0, CLIENTS).boxed().toList(), client -> {
            try (Connection ours = inZone(zone, cluster.connect(client % NODES));
                    Connection theirs = inZone(zone, postgres.connect())) {
                awaitLoadedRows(ours);
                sendKeys(ours, strain.dynamicFilterMode(client));
                for (int i = next.getAndIncrement(); i < results.length; i = next.getAndIncrement()) {
                    Query query = queries.get(i);
                    results[i] = new Comparison(query, query.run(ours), query.run(theirs));
                }
                return client;
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
        return List.of(results);
    }

    /** The reply over HTTP, which has the query's statistics. */
    String overHttp(Query query) {
        return cluster.rest(0).sql(query.sql()).body();
    }

    /** A connection's cuts only advance, so after one read of the latest its ordinary reads hold every loaded row. */
    private void awaitLoadedRows(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.freshness = latest");
            statement.execute(loaded.stream()
                    .map(table -> "SELECT count(*) FROM " + table.name())
                    .collect(Collectors.joining(" UNION ALL ")));
            statement.execute("SET cutline.freshness = refresh");
        }
    }

    private static void sendKeys(Connection connection, String travel) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.dynamic_filter_mode = " + travel);
        }
    }

    private static Connection inZone(String zone, Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TimeZone = '" + zone + "'");
        }
        return connection;
    }

    private static <T> void inParallel(List<T> items, UnaryOperator<T> task) {
        try (ExecutorService threads = Executors.newFixedThreadPool(CLIENTS)) {
            CompletableFuture.allOf(items.stream()
                            .map(item -> CompletableFuture.supplyAsync(() -> task.apply(item), threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    @Override
    public void close() throws IOException {
        cluster.close();
        postgres.close();
    }
}
