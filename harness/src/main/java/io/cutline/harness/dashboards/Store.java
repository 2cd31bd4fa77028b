package io.cutline.harness.dashboards;

import io.cutline.tools.util.Threads;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The database under test. Thread-safe. */
public abstract class Store {
    private static final int LOAD_BULK = 2_000;

    /** For the largest table. The others get fewer, so that all end at about the same time. */
    private static final int LOADERS = 12;

    /** Fails if one of the tables exists. Returns once queries see every row. */
    public final void load(Company company) throws SQLException {
        for (Table table : company.tables) {
            create(table);
        }
        // All at once, since a table with one shard does not keep all the cores busy.
        Threads.runAll(company.tables.stream()
                .<Runnable>map(table -> () -> fill(company, table))
                .toList());
        finishLoad(company.tables);
    }

    private void fill(Company company, Table table) {
        var next = new AtomicInteger();
        Threads.runAll(Collections.nCopies(
                (int) Math.ceilDiv((long) LOADERS * table.size, company.largestTable()), () -> {
                    for (int from = next.getAndAdd(LOAD_BULK); from < table.size; from = next.getAndAdd(LOAD_BULK)) {
                        RandomGenerator fresh = company.draws("load " + table.name, from);
                        insert(IntStream.range(from, Math.min(from + LOAD_BULK, table.size))
                                .mapToObj(number -> company.write(table, number, 1, fresh, false))
                                .toList());
                    }
                }));
    }

    abstract void create(Table table) throws SQLException;

    /** Saves new rows of one table, or throws. */
    abstract void insert(List<Write> rows);

    abstract void finishLoad(List<Table> tables) throws SQLException;

    /** Sends a bulk once, and says why if any of it failed. */
    abstract Optional<String> write(List<Write> bulk);

    /** The server that a client, numbered from 0, should use now. */
    int serverFor(int client) {
        return 0;
    }

    abstract Connection connect(int server) throws SQLException;

    /** A connection to this server has broken. */
    void suspect(int server) {}
}
