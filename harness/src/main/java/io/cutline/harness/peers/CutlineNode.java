package io.cutline.harness.peers;

import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.Write;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** One node on this machine. It gets the benchmark's SQL unchanged, and its writes as bulks that it syncs. */
final class CutlineNode implements Contender {
    private static final int BULK_WRITES = 500;
    private static final long SPREAD_NANOS = Duration.ofMillis(900).toNanos();
    private static final long REFUSED_NANOS = Duration.ofMillis(100).toNanos();
    private static final String OVERLOADED = "53000";
    private static final int TOO_MANY_REQUESTS = 429;

    private final Node node;
    private final RestClient rest;

    CutlineNode(Node node) {
        this.node = node;
        rest = node.rest();
    }

    @Override
    public Client connect() {
        JdbcSession session;
        try {
            session = new JdbcSession(node.connect());
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        session.run("SET cutline.cache = off; SET TIME ZONE 'UTC'", null);
        return new Client() {
            private boolean isAtNamedCut;

            @Override
            public void ask(Query query, List<List<String>> rows) {
                if (isAtNamedCut != (query.kind() == QueryKind.MONTH_END)) {
                    isAtNamedCut = !isAtNamedCut;
                    session.run(
                            "SET cutline.cut = " + (isAtNamedCut ? "'" + QueryMix.NAMED_CUT + "'" : "DEFAULT"), null);
                }
                while (!isAnswered(session, query, rows)) {
                    LockSupport.parkNanos(REFUSED_NANOS);
                }
            }

            @Override
            public void close() {
                session.close();
            }
        };
    }

    /** A full node refuses some queries, where a peer lets them wait. What it spent on those still counts. */
    private static boolean isAnswered(JdbcSession session, Query query, List<List<String>> rows) {
        try {
            session.run(query, rows);
            return true;
        } catch (IllegalStateException e) {
            if (e.getCause() instanceof SQLException cause && OVERLOADED.equals(cause.getSQLState())) {
                return false;
            }
            throw e;
        }
    }

    @Override
    public int clientsFor(int cores) {
        return cores;
    }

    @Override
    public void write(List<Write> writes) {
        List<Runnable> bulks = new ArrayList<>();
        for (int from = 0; from < writes.size(); from += BULK_WRITES) {
            List<Write> bulk = writes.subList(from, Math.min(writes.size(), from + BULK_WRITES));
            long delayNanos = SPREAD_NANOS * from / writes.size();
            bulks.add(() -> {
                LockSupport.parkNanos(delayNanos);
                while (!isSaved(bulk)) {
                    LockSupport.parkNanos(REFUSED_NANOS);
                }
            });
        }
        Threads.runAll(bulks);
    }

    /** False if the node had no time for some. No id is written twice in a second, so all can be sent again. */
    private boolean isSaved(List<Write> bulk) {
        RestClient.Response reply = rest.bulk(Write.ndjson(bulk));
        if (reply.status() == TOO_MANY_REQUESTS) {
            return false;
        }
        boolean saved = true;
        for (var item : reply.require().required("items")) {
            var outcome = item.iterator().next();
            if (outcome.has("error") && outcome.required("status").asInt() != TOO_MANY_REQUESTS) {
                throw new IllegalStateException("a write failed: " + outcome);
            }
            saved &= !outcome.has("error");
        }
        return saved;
    }

    @Override
    public void settle() {
        rest.post("/_refresh", "").require();
    }

    @Override
    public ProcessHandle process() {
        return ProcessHandle.of(node.pid()).orElseThrow();
    }
}
