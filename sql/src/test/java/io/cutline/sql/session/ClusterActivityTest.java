package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Column;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.session.ClusterActivity.Listing;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterActivityTest {
    private static final Caller ANN = new Caller("ann", () -> new Rights(Map.of("orders", Right.ADMIN)));
    private static final Caller BOB = new Caller("bob", () -> new Rights(Map.of("orders", Right.ADMIN)));
    private static final int PID = 7;

    private final FakeNode node = new FakeNode();
    private final Activity own = new Activity(() -> 0, InstantSource.system());
    private final ClusterActivity everywhere = new ClusterActivity(new Loopback(), node, own);
    private final CancellationToken annsQuery = new CancellationToken(node, Duration.ZERO);

    ClusterActivityTest() {
        own.begin(ANN, PID, "", Lexer.statements("SELECT 1").getFirst(), annsQuery);
    }

    @Test
    void onlyItsUserOrAnAdminOfTheClusterSeesOrCancelsAQuery() {
        List<Listing> all = everywhere.list(Caller.UNRESTRICTED).join();
        assertThat(all.getFirst().queries()).hasSize(1);
        assertThat(everywhere.list(BOB).join().getFirst().queries()).isEmpty();

        // The node that runs the query checks again, whatever the one that asks has seen.
        everywhere.cancel(PID, all, BOB).join();
        annsQuery.check();

        assertThat(everywhere.cancel(PID, everywhere.list(ANN).join(), ANN).join())
                .isTrue();
        assertThatThrownBy(annsQuery::check).hasMessageContaining("user request");
    }

    @Test
    void aSilentNodeOrASharedPidIsAnErrorAndNoGuess() {
        Listing here = everywhere.list(ANN).join().getFirst();
        assertThatThrownBy(() -> everywhere
                        .cancel(PID + 1, List.of(here, new Listing("far", false, List.of(), false)), ANN)
                        .join())
                .hasMessageContaining("[far], which did not answer");
        assertThatThrownBy(() -> everywhere
                        .cancel(PID, List.of(here, new Listing("far", true, here.queries(), false)), ANN)
                        .join())
                .hasMessageContaining("have the pid");
        annsQuery.check();
    }

    @Test
    void listingsAreBoundedAndAFloodDoesNotPushOutAFailure() {
        for (int i = 0; i < 2000; i++) {
            try (var watch = new CancellationToken(node, Duration.ZERO)) {
                own.begin(BOB, PID, "", Lexer.statements("SELECT " + i).getFirst(), watch);
                if (i == 0) {
                    watch.cancel("a test");
                }
            }
        }
        assertThat(everywhere.history(BOB).join().getFirst().queries())
                .hasSize(501)
                .extracting(ended -> ended.query().sql() + " " + ended.sqlState())
                .contains("select 0 57014", "select 1999 00000");
        assertThat(everywhere.history(ANN).join().getFirst().queries()).isEmpty();

        own.begin(ANN, PID, "", Lexer.statements("SELECT 2").getFirst(), new CancellationToken(node, Duration.ZERO));
        Listing first = everywhere.list(ANN, 1).join().getFirst();
        assertThat(first.queries()).extracting(Activity.Running::sql).containsExactly("select 1");
        assertThat(first.gap()).contains("more queries are not listed");
        assertThat(everywhere.list(ANN, 2).join().getFirst().gap()).isEmpty();
    }

    /** Each of the nodes answers with what this one has run. */
    @Test
    void everyNodesCallsOfEveryShapeAreAddedUp() {
        for (int i = 0; i < 950; i++) {
            try (var watch = new CancellationToken(node, Duration.ZERO)) {
                own.begin(
                        BOB, PID, "", Lexer.statements("SELECT 1 AS shape" + i).getFirst(), watch);
            }
        }
        node.addNodes("b", "c", "d", "e");

        int calls = Lists.map(CostTotals.COLUMNS, Column::name).indexOf("calls");
        assertThat(everywhere.costs(BOB).join())
                .hasSize(950)
                .allMatch(row -> row.get(calls).equals(5L));
    }

    @Test
    void shapesThatAreLeftOutHaveARowThatSaysSo() {
        CostTotals totals = new CostTotals();
        var once = new StatementCosts.Cost(1, 0, 0, 1, 1, 1, 1, 0);
        totals.add(new StatementCosts.OfNode(
                "near",
                true,
                IntStream.rangeClosed(0, CostTotals.MOST_SHAPES)
                        .mapToObj(shape -> new StatementCosts.OfShape("bob", shape, "select", once))
                        .toList()));
        assertThat(totals.rows())
                .hasSize(CostTotals.MOST_SHAPES + 1)
                .anyMatch(row -> row.contains("more statements are not listed"));
    }

    private static final class Loopback implements Transport {
        private final Map<Rpc<?, ?>, Handler<?, ?>> handlers = new HashMap<>();

        @Override
        public String self() {
            return "near";
        }

        @Override
        @SuppressWarnings("unchecked")
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
            return ((Handler<Q, R>) handlers.get(rpc)).handle(self(), request);
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
            handlers.put(rpc, handler);
        }
    }
}
