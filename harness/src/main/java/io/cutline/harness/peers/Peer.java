package io.cutline.harness.peers;

import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.tools.util.Threads;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** An engine in this process, which a {@link Layout} tells what to do. */
final class Peer implements Contender {
    private static final int ROWS_OF_LATEST = 100;

    /** About the last 60,000 orders of the load hold a page of the latest. */
    private static final long RECENT_ORDERS = 60_000;

    private static final int CREATED_AT = Table.ORDERS.fields().indexOf(new Table.Field("created_at", "date"));
    private static final int TRIED_QUERIES = 2;

    private final Layout layout;
    private final Supplier<Session> sessions;
    private final Dataset data;
    private final Path home;
    private final int cores;
    private final Session writer;

    /** For each kind of the wide mix with each kind of filter, the statement that was fastest. */
    private final Map<List<Object>, String> chosen = new ConcurrentHashMap<>();

    private volatile boolean isLive;
    private int batches;

    Peer(Layout layout, Supplier<Session> sessions, Dataset data, Path home, int cores) {
        this.layout = layout;
        this.sessions = sessions;
        this.data = data;
        this.home = home;
        this.cores = cores;
        writer = sessions.get();
        runSection(writer, "connect");
    }

    void load(Path rows) {
        for (String statement : layout.statements("load", false)) {
            writer.run(withPaths(statement).replace("{data}", rows.toString()), null);
        }
    }

    private void runSection(Session session, String name) {
        layout.statements(name, isLive).forEach(statement -> session.run(withPaths(statement), null));
    }

    private String withPaths(String statement) {
        return statement
                .replace("{home}", home.toString())
                .replace("{cores}", Integer.toString(cores))
                .replace("{batch}", Integer.toString(batches));
    }

    private Session openCrowded() {
        Session session = sessions.get();
        runSection(session, "connect");
        runSection(session, "crowded");
        return session;
    }

    @Override
    public Client connect() {
        Session session = openCrowded();
        return new Client() {
            @Override
            public void ask(Query query, List<List<String>> rows) {
                if (query.kind().isWide()) {
                    String statement = chosen.getOrDefault(
                            kindOf(query), waysOf(query.kind()).getFirst());
                    session.run(Blanks.fill(statement, query), rows);
                } else {
                    askUsual(session, query, rows);
                }
            }

            @Override
            public void close() {
                session.close();
            }
        };
    }

    /** Of several statements each looks further back, and the first that fills a page is the answer. */
    private void askUsual(Session session, Query query, List<List<String>> rows) {
        Write first = data.document(Table.ORDERS, Math.max(0, data.profile().orders() - RECENT_ORDERS));
        String recently = first.values().get(CREATED_AT).toString();
        for (String statement : layout.statements(query.kind().toString(), isLive)) {
            if (rows != null) {
                rows.clear();
            }
            String sql = Blanks.fill(statement.replace("{recently}", recently), query);
            if (session.run(sql, rows) >= ROWS_OF_LATEST) {
                return;
            }
        }
    }

    /** Each of a shape's statements, with each of the layout's joins where it has {@code {joined}}. */
    private List<String> waysOf(QueryKind kind) {
        return layout.statements(kind.toString(), isLive).stream()
                .flatMap(statement ->
                        layout.statements("joined", isLive).stream().map(join -> statement.replace("{joined}", join)))
                .distinct()
                .toList();
    }

    private static List<Object> kindOf(Query query) {
        return List.of(query.kind(), Blanks.filterOf(query));
    }

    @Override
    public void tune(List<Query> queries) {
        var kinds = queries.stream()
                .filter(query -> query.kind().isWide())
                .collect(Collectors.groupingBy(Peer::kindOf))
                .values()
                .iterator();
        Supplier<List<Query>> next = () -> {
            synchronized (kinds) {
                return kinds.hasNext() ? kinds.next() : List.of();
            }
        };
        Runnable tuner = () -> {
            try (Session session = openCrowded()) {
                for (List<Query> alike = next.get(); !alike.isEmpty(); alike = next.get()) {
                    choose(session, alike.subList(0, Math.min(alike.size(), TRIED_QUERIES)));
                }
            }
        };
        Threads.runAll(Collections.nCopies(cores, () -> Race.onOwnThread(tuner)));
    }

    private void choose(Session session, List<Query> alike) {
        record Timed(String statement, long nanos) {}
        waysOf(alike.getFirst().kind()).stream()
                .map(statement -> {
                    long start = System.nanoTime();
                    alike.forEach(query -> session.run(Blanks.fill(statement, query), null));
                    return new Timed(statement, System.nanoTime() - start);
                })
                .min(Comparator.comparingLong(Timed::nanos))
                .ifPresent(best -> chosen.put(kindOf(alike.getFirst()), best.statement));
    }

    /** Its one writer is left a core. */
    @Override
    public int clientsFor(int all) {
        return isLive ? Math.max(1, all - 1) : all;
    }

    @Override
    public void goLive() {
        isLive = true;
        chosen.clear();
    }

    @Override
    public void write(List<Write> writes) {
        RowFiles.writeBatch(data, writes, ++batches, home);
        runSection(writer, "write");
    }

    @Override
    public ProcessHandle process() {
        return ProcessHandle.current();
    }

    /** ClickHouse stops its own threads only once its last session has gone. */
    @Override
    public void close() {
        writer.close();
    }
}
