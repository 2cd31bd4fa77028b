package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.sql.Accounts;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node that is out of touch hears of a revocation only if it asks. */
class StaleRightsTest {
    private Rights acknowledged = Rights.ALL;
    private volatile Rights known = Rights.ALL;
    private final FakeNode node = new FakeNode();
    private final Session session = node.service()
            .with(Accounts.NONE, node::changeViews)
            .open(Map.of(), new Caller("ann", () -> known, () -> true, Map::of, this::catchUp, Audit.NONE));

    private CompletableFuture<Void> catchUp() {
        if (node.cutOff) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("it cannot tell who may log in"));
        }
        known = acknowledged;
        return CompletableFuture.completedFuture(null);
    }

    private Result run(String statement) {
        return session.execute(session.prepare(statement, List.of()), List.of());
    }

    @Test
    void aCommitAsksFirst() {
        run("BEGIN").close();
        run("CREATE VIEW v AS SELECT 1").close();
        acknowledged = Rights.NONE;
        assertThatThrownBy(() -> run("COMMIT")).hasMessageContaining("lacks the admin right");
    }

    @Test
    void aFetchAsksFirst() {
        try (Result rows = run(OneSession.QUERY)) {
            rows.suspend();
            acknowledged = Rights.NONE;
            assertThatThrownBy(rows::next).hasMessageContaining("lacks the read right");
        }
    }

    @Test
    void aCursorOnTheCatalogEndsOnceATableIsHidden() {
        acknowledged = new Rights(Map.of("orders", Right.WRITE, "buyers", Right.READ));
        String query = "SELECT column_name FROM information_schema.columns";
        try (Result first = run(query);
                Result second = run(query)) {
            first.suspend();
            second.suspend();
            acknowledged = new Rights(Map.of("ord*", Right.READ, "buyers", Right.READ));
            assertThatCode(first::next).doesNotThrowAnyException();
            acknowledged = new Rights(Map.of("buyers", Right.READ));
            assertThatThrownBy(second::next).hasMessageContaining("lacks the read right");
        }
    }

    @Test
    void aCancellationAsksAgainAfterItsStatementHasRun() {
        node.firstRows = new Batch(1, List.of(Vector.of(Type.INTEGER, List.of(7L))));
        node.whileRunning = () -> node.cutOff = true;

        try (Result rows = run("SELECT pg_cancel_backend(employees) FROM suppliers")) {
            assertThatThrownBy(rows::next).hasMessageContaining("cannot tell who may log in");
        }
    }

    @Test
    void aStatementAsksFirst() {
        acknowledged = Rights.NONE;
        assertThatThrownBy(() -> run(OneSession.QUERY)).hasMessageContaining("does not exist");
    }
}
