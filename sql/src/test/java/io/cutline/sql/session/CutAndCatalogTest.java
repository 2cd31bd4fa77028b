package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.access.Caller;
import io.cutline.sql.Accounts;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read takes its cut and its catalog together, once. */
class CutAndCatalogTest {
    private final FakeNode node = new FakeNode();
    private final Sessions sessions = node.service().with(Accounts.NONE, node::changeViews);
    private final Session session = sessions.open(Map.of(), Caller.UNRESTRICTED);
    private final Session other = sessions.open(Map.of(), Caller.UNRESTRICTED);

    private static void run(Session in, String statement) {
        in.run(statement).next().close();
    }

    private String planOf(String query) {
        run(session, query);
        return node.queries.getLast().plan().toString();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatLagsHasTheFieldsOfItsCut(boolean isTheAssembler) {
        node.create("events", "a long");
        node.catalogLags = true;
        node.assemblerLags = isTheAssembler;
        node.remap("events", "a long, keep boolean");

        try (Result result = session.run("TABLE events").next()) {
            assertThat(result.columns().orElseThrow()).hasSize(2);
        }
    }

    @Test
    void newFieldsCostNoSecondCut() {
        StringBuilder fields = new StringBuilder("a long");
        node.create("events", fields.toString());
        node.whileAcquiring = () -> {
            if (node.wanted.size() < 5) {
                node.remap(
                        "events",
                        fields.append(", f%d long".formatted(node.wanted.size()))
                                .toString());
            }
        };

        run(session, "SELECT count(*) FROM events");

        assertThat(node.wanted).hasSize(1);
    }

    @Test
    void aCursorThatLosesItsCutBeforeItsFirstFetchFails() {
        try (Result cursor = session.run("TABLE buyers").next()) {
            cursor.suspend();
            node.lastDroppedCut = node.queries.getLast().cut().id();

            assertThatThrownBy(cursor::next).hasMessageContaining("no longer has the cut");
        }
    }

    @Test
    void aCursorChecksTheClockBeforeItWaits() {
        node.clockChecks.add(CompletableFuture.completedFuture(false));
        try (Result cursor = session.run("TABLE buyers").next()) {
            cursor.suspend();
            long declaredAt = cursor.cut().orElseThrow().cut().id();

            assertThat(cursor.next()).isEmpty();
            assertThat(node.queries.getLast().cut().id()).isEqualTo(declaredAt);
        }
    }

    @Test
    void aViewThatIsReadBeforeAnyIndexIsHeld() {
        run(other, "CREATE VIEW rates AS VALUES (90)");
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(planOf("TABLE rates")).startsWith("Values");
        run(other, "CREATE OR REPLACE VIEW rates AS SELECT employees AS column1 FROM suppliers");
        node.clockChecks.add(CompletableFuture.completedFuture(false));
        run(session, "TABLE buyers");

        assertThat(planOf("TABLE rates")).startsWith("Values");
        run(session, "COMMIT");
        assertThat(planOf("TABLE rates")).contains("suppliers");
    }

    @Test
    void heldViewsAreNoOlderThanTheCut() {
        run(other, "CREATE VIEW rates AS VALUES (90)");
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        run(session, "TABLE rates");
        run(other, "CREATE OR REPLACE VIEW rates AS VALUES (95)");
        run(other, "TABLE orders");
        long afterTheChange = node.queries.getLast().cut().id();

        run(session, "TABLE orders");

        assertThat(node.queries.getLast().cut().id()).isLessThan(afterTheChange);
    }

    @Test
    void anIndexThatWasReadGainsNoFieldUntilTheTransactionEnds() {
        node.create("a", "k long, note keyword");
        node.create("b", "k long");
        node.create("unread", "k long");
        String join = "SELECT count(*) FROM a NATURAL JOIN b";
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        String first = planOf(join);
        node.remap("b", "k long, note keyword");
        node.remap("unread", "k long, note keyword");
        run(other, join);

        assertThat(planOf(join)).isEqualTo(first);
        assertThat(planOf("TABLE unread")).contains("note");
        run(session, "COMMIT");
        assertThat(planOf(join)).contains("note");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT note FROM b", "TABLE notes"})
    void aLaterFieldCanStillBeNamed(String query) {
        node.create("b", "k long");
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        run(session, "TABLE b");
        node.remap("b", "k long, note keyword");
        run(other, "CREATE VIEW notes AS SELECT note FROM b");

        run(session, "CREATE VIEW own AS " + query);
        assertThat(planOf(query)).contains("note");
    }

    @Test
    void aYoungerViewIsHeldOnceItIsRead() {
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        run(session, "TABLE buyers");
        run(other, "CREATE VIEW young AS SELECT domain FROM orders");
        String first = planOf("TABLE young");
        run(other, "CREATE OR REPLACE VIEW young AS SELECT domain FROM suppliers");

        assertThat(planOf("TABLE young")).isEqualTo(first);
    }

    @Test
    void aViewDoesNotTakeTheNameOfAnIndexThatWasRead() {
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        run(session, "TABLE buyers");
        node.drop("buyers");
        run(other, "CREATE VIEW buyers AS TABLE orders");

        assertThatThrownBy(() -> run(session, "TABLE buyers")).hasMessageContaining("buyers");
    }

    @Test
    void anIndexDoesNotTakeTheNameOfAViewThatWasRead() {
        run(other, "CREATE VIEW rates AS VALUES (90)");
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(planOf("TABLE rates")).startsWith("Values");
        run(other, "DROP VIEW rates");
        node.create("rates", "a long");
        run(other, "TABLE rates");

        assertThat(planOf("TABLE rates")).startsWith("Values");
    }

    @ParameterizedTest
    @ValueSource(strings = {"buyers", "orders"})
    void anIdServesTheIndicesOfEachOfItsNames(String index) {
        node.nameCut("of_buyers", 7, "buyers");
        node.nameCut("of_orders", 7, "orders");
        run(session, "SET cutline.cut = 7");

        run(session, "TABLE " + index);

        assertThat(node.queries.getLast().cut().name().orElseThrow().text()).isEqualTo("of_" + index);
    }

    @Test
    void theCatalogOfANodeThatLagsListsANewIndex() {
        node.catalogLags = true;
        node.create("events", "a long");

        run(session, "SELECT table_name FROM information_schema.tables");

        assertThat(node.state().indices()).containsKey("events");
    }
}
