package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.sql.Session;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogRowsTest {
    private final FakeNode node = new FakeNode();
    private final SqlService service = node.service();

    @Test
    void aCallerSeesOnlyWhatItMayReadEvenAfterAnotherHasAskedTheSame() {
        Caller ann = new Caller("ann", () -> new Rights(Map.of("buyers", Right.READ)));
        for (String table : List.of("pg_class", "information_schema.columns", "cutline.cuts")) {
            assertThat(planOf("SELECT * FROM " + table, Caller.UNRESTRICTED)).contains("orders", "buyers");
            assertThat(planOf("SELECT * FROM " + table, ann)).contains("buyers").doesNotContain("orders");
        }
    }

    @Test
    void noCutIsNeeded() {
        planOf("SELECT * FROM cutline.cuts, pg_stat_activity", Caller.UNRESTRICTED);
        assertThat(node.wanted).isEmpty();
    }

    @Test
    void anIndexHidesACatalogTableOfItsName() {
        node.create("pg_class", "mine long");
        assertThat(planOf("SELECT * FROM pg_class", Caller.UNRESTRICTED)).contains("mine");
        assertThat(planOf("SELECT * FROM pg_catalog.pg_class", Caller.UNRESTRICTED))
                .contains("orders");
    }

    private String planOf(String query, Caller caller) {
        try (Session session = service.open(Map.of(), caller)) {
            session.run(query).next().close();
        }
        return PlanText.of(node.queries.getLast().plan());
    }
}
