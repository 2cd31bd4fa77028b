package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.access.Caller;
import io.cutline.sql.Accounts;
import io.cutline.sql.Session;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SavedViewTest {
    private final FakeNode node = new FakeNode();
    private final Session session =
            node.service().with(Accounts.NONE, node::changeViews).open(Map.of(), Caller.UNRESTRICTED);

    private void run(String statement) {
        session.execute(session.prepare(statement, List.of()), List.of()).close();
    }

    private String planOf(String query) {
        run(query);
        return node.queries.getLast().plan().toString();
    }

    @Test
    void aQueryThroughViewsHasThePlanOfOneWithout() {
        run("CREATE VIEW approved AS SELECT * FROM suppliers WHERE verified");
        run(
                "CREATE VIEW spend AS SELECT o.*, s.country, s.category FROM orders o JOIN approved s ON o.domain = s.domain");

        assertThat(planOf("SELECT category, sum(amount_cents) FROM spend WHERE country = 'DE' GROUP BY 1"))
                .isEqualTo(planOf("""
                        SELECT category, sum(amount_cents) FROM orders o JOIN suppliers s ON o.domain = s.domain
                        WHERE verified AND country = 'DE' GROUP BY 1"""));
    }

    @Test
    void aNodeThatIsOutOfTouchDoesNotAnswerFromAnOldDefinition() {
        run("CREATE VIEW rates AS VALUES (1.1)");
        run("TABLE rates");
        node.leaseLapsed = true;
        node.cutOff = true;

        assertThatThrownBy(() -> run("TABLE rates")).hasMessageContaining("out of touch");
    }

    @Test
    void viewsLieOnlySoDeep() {
        run("CREATE VIEW v1 AS TABLE buyers");
        IntStream.range(1, 32).forEach(i -> run("CREATE VIEW v%d AS TABLE v%d".formatted(i + 1, i)));

        assertThat(planOf("TABLE v32")).isEqualTo(planOf("TABLE buyers"));
        assertThatThrownBy(() -> run("CREATE VIEW v33 AS TABLE v32")).hasMessageContaining("32 deep");
        assertThatThrownBy(() -> run("CREATE OR REPLACE VIEW v1 AS TABLE v3")).hasMessageContaining("recursion");
    }

    @Test
    void aFewShortViewsThatStandForAVastQueryAreRefused() {
        node.queryBytes = 16 << 20;
        run("CREATE VIEW v0 AS TABLE buyers");

        assertThatThrownBy(() -> IntStream.range(0, 20)
                        .forEach(i -> run("CREATE VIEW v%d AS TABLE v%d UNION ALL TABLE v%<d".formatted(i + 1, i))))
                .hasMessageContaining("query_memory");
    }
}
