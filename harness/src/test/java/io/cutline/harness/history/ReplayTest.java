package io.cutline.harness.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.Query;
import io.cutline.harness.workload.QueryKind;
import io.cutline.harness.workload.QueryMix;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short history whose right answers are worked out by hand, about a buyer and a supplier that the data set lacks. */
class ReplayTest {
    private static final Dataset DATA = new Dataset(Profile.SMALL, 3);
    private static final long BUYER = 5_000;
    private static final int ORDER_SHARD = 23;
    private static final int SUPPLIER_SHARD = 2;
    private static final Query QUERY = Query.of(QueryKind.BUYER, BUYER, LocalDateTime.of(2000, 1, 1, 0, 0));
    private static final String OPEN = "('7', 'open', 'acme', 4.5::DOUBLE)";
    private static final String SHIPPED = "('7', 'shipped', 'acme', 4.5::DOUBLE)";
    private static final String UNMATCHED = "('7', 'open', NULL::VARCHAR, NULL::DOUBLE)";

    private static Replay replay;

    @BeforeAll
    static void writeHistory(@TempDir Path logs) throws Exception {
        Write order = DATA.document(Table.ORDERS, 7).with("buyer_id", BUYER).with("domain", "acme.test");
        Write supplier = DATA.document(Table.SUPPLIERS, 9_000)
                .with("domain", "acme.test")
                .with("name", "acme")
                .with("rating", 4.5);
        try (var log = new WriteLog(logs)) {
            log.applied(order.with("status", "shipped"), ORDER_SHARD, 20);
            log.applied(order.with("status", "open"), ORDER_SHARD, 10);
            log.applied(order.with("status", "open"), ORDER_SHARD, 10);
            log.applied(Write.delete(Table.ORDERS, 7), ORDER_SHARD, 30);
            log.applied(supplier, SUPPLIER_SHARD, 5);
        }
        replay = new Replay(DATA, logs);
    }

    @AfterAll
    static void close() throws SQLException {
        replay.close();
    }

    @Test
    void totalsThatLackTheLastWriteAreFound() throws SQLException {
        String sql = Totals.query(Table.ORDERS);
        assertThat(new Totals(Map.of(Table.ORDERS, replay.answer(sql, false, cut(30, 5)))).faults(replay))
                .isEmpty();
        assertThat(new Totals(Map.of(Table.ORDERS, replay.answer(sql, false, cut(29, 5)))).faults(replay))
                .hasSize(1);
    }

    @Test
    void aVersionIsVisibleFromItsOwnNumberUntilTheNext() throws SQLException {
        assertThat(replay.answer(QUERY, cut(9, 5)).rows()).isZero();
        assertThat(replay.answer(QUERY, cut(10, 4))).isEqualTo(digest(UNMATCHED));
        assertThat(replay.answer(QUERY, cut(10, 5))).isEqualTo(digest(OPEN));
        assertThat(replay.answer(QUERY, cut(19, 5))).isEqualTo(digest(OPEN));
        assertThat(replay.answer(QUERY, cut(20, 5))).isEqualTo(digest(SHIPPED));
        assertThat(replay.answer(QUERY, cut(30, 5)).rows()).isZero();
    }

    @Test
    void aLoadedDocumentIsVisibleUntilItsFirstWrite() throws SQLException {
        Query owner = Query.of(
                QueryKind.BUYER,
                DATA.document(Table.ORDERS, 7).values().get(1),
                QUERY.parameters().get(1));
        assertThat(replay.answer(owner, cut(9, 5)).rows())
                .isEqualTo(replay.answer(owner, cut(10, 5)).rows() + 1);
    }

    @Test
    void everyQueryOfTheWorkloadFindsRows() throws SQLException {
        for (QueryKind kind : QueryKind.values()) {
            var random = new SplittableRandom(1);
            long rows = 0;
            // A word is in one order of a thousand, so on this little data most such queries find none.
            for (int draws = kind == QueryKind.WORDS ? 20 : 1; draws > 0; draws--) {
                rows += replay.answer(new QueryMix(DATA).draw(kind, random), cut(0, 0))
                        .rows();
            }
            assertThat(rows).as("rows of %s", kind).isPositive();
        }
    }

    @Test
    void plantedWrongAnswersAreCaught() throws SQLException {
        List<Answer> planted = List.of(
                new Answer(QUERY, cut(20, 5), digest(OPEN)), // stale
                new Answer(QUERY, cut(19, 5), digest(SHIPPED)), // past its cut
                new Answer(QUERY, cut(10, 5), digest(UNMATCHED)), // lost its match
                new Answer(QUERY, cut(10, 5), digest(OPEN + ", " + OPEN)),
                new Answer(QUERY, cut(10, 5), digest(OPEN.replace("4.5", "4.6"))),
                new Answer(QUERY, cut(10, 5), new Digest(0, 0)),
                new Answer(QUERY, "{\"orders\": [10]}", digest(OPEN)));
        Answer right = new Answer(QUERY, cut(10, 5), digest(OPEN));

        Verdict verdict =
                Verdict.of(Stream.concat(planted.stream(), Stream.of(right)).toList(), replay, Duration.ofHours(1));

        assertThat(verdict.checked()).isEqualTo(planted.size() + 1);
        assertThat(verdict.wrong()).hasSameSizeAs(planted);
    }

    @Test
    void theOrderOfRowsCountsOnlyWhereTheQueryAsksForOne() throws SQLException {
        assertThat(digest("(1, 2), (3, 4)", false))
                .isEqualTo(digest("(3, 4), (1, 2)", false))
                .isNotEqualTo(digest("(1, 4), (3, 2)", false));
        assertThat(digest("(1, 2), (3, 4)", true)).isNotEqualTo(digest("(3, 4), (1, 2)", true));
        assertThat(digest("(0)")).isNotEqualTo(digest("(NULL::BIGINT)"));
    }

    @Test
    void aLogThatWasNeverClosedIsRefused(@TempDir Path logs) throws IOException {
        try (var _ = new WriteLog(logs)) {
            assertThatThrownBy(() -> new Replay(DATA, logs)).hasMessageContaining("not finished");
        }
    }

    private static String cut(long orders, long suppliers) {
        Map<String, long[]> seqNos = new TreeMap<>();
        Stream.of(Table.values()).forEach(table -> seqNos.put(table.index(), new long[Profile.SMALL.shards(table)]));
        seqNos.get("orders")[ORDER_SHARD] = orders;
        seqNos.get("suppliers")[SUPPLIER_SHARD] = suppliers;
        return Json.write(seqNos);
    }

    private static Digest digest(String rows) throws SQLException {
        return digest(rows, false);
    }

    private static Digest digest(String rows, boolean ordered) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            return Digest.of(statement.executeQuery("VALUES " + rows), ordered);
        }
    }
}
