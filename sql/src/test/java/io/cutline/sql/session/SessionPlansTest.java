package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.plan.logical.Plan;
import io.cutline.sql.Prepared;
import io.cutline.sql.Session;
import io.cutline.sql.parse.SqlException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** How statements share plans, and follow the catalog. */
class SessionPlansTest extends OneSession {
    @Test
    void queriesThatDifferInLiteralsShareAPlanAcrossSessions() {
        run("SELECT 1 FROM orders WHERE status = 'open' AND buyer_id IN (1, 2) AND created_at >= '1970-01-01'");
        Plan first = lastQuery().plan();
        try (Session other = service.open(Map.of())) {
            other.run(
                            "select 1 from orders where status='gone' and buyer_id in (3,4) and created_at >= '1970-01-01 00:00:01'")
                    .next();
        }
        assertThat(lastQuery().plan()).isSameAs(first);
        assertThat(lastQuery().params()).extracting(Expr.Literal::value).startsWith("gone", 3L, 4L, 1_000_000L);
    }

    @Test
    void literalsStayWhereLiftingWouldChangeTheMeaning() {
        run("SELECT buyer_id = 1 FROM orders GROUP BY buyer_id = 1");
        run("SELECT 1 FROM orders WHERE true AND '2020-01-01 10:00' BETWEEN created_at::date AND created_at");
        run("SELECT 1 FROM orders WHERE (1, 1) IN (SELECT buyer_id, amount_cents FROM orders ORDER BY 1, 2)");
        assertThat(node.queries)
                .allSatisfy(
                        query -> assertThat(query.params()).as("only the time").hasSize(1));
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> run("SELECT 1 FROM orders WHERE created_at > 'soon'"));
    }

    @Test
    void parametersAreDeclaredOrInferred() {
        Prepared prepared = session.prepare(
                "SELECT $2 FROM suppliers WHERE rating > $1 LIMIT $3", Arrays.asList(Type.SMALLINT, null));
        assertThat(prepared.parameterTypes()).containsExactly(Type.SMALLINT, Type.TEXT, Type.BIGINT);
        session.execute(prepared, Arrays.asList(4L, null, 10L));
        assertThat(lastQuery().params()).extracting(Expr.Literal::value).startsWith(4L, null, 10L);
    }

    @Test
    void anUnknownNameIsLookedUpAfreshBeforeItIsRefused() {
        node.catalogLags = true;
        node.create("fresh", "a long");
        run("SELECT a FROM fresh");
        node.remap("fresh", "a long, b long");
        run("SELECT b FROM fresh");
        fails("SELECT c FROM fresh", ErrorCode.UNDEFINED_COLUMN);
    }

    @Test
    void aNodeWithoutALeaseAnswersFromNoIndex() {
        run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + QUERY);
        node.leaseLapsed = true;
        node.cutOff = true;
        fails(QUERY, ErrorCode.UNAVAILABLE);
        run("ROLLBACK");
        fails(QUERY, ErrorCode.UNAVAILABLE);
        fails("SELECT column_name FROM information_schema.columns", ErrorCode.UNAVAILABLE);
        fails("SELECT trouble FROM cutline.cuts", ErrorCode.UNAVAILABLE);
        run("SELECT 1");
    }

    @Test
    void aStatementThatNeedsNoLeaseLeavesNobodyWaitingForOne() {
        node.leaseLapsed = true;
        node.cutOff = true;
        run("SELECT 1");
        session.execute(session.prepare("SELECT 2", List.of()), List.of()).close();
        assertThat(node.leasesAwaited).isZero();
    }

    @Test
    void theWaitForALeaseCountsTowardsTheTimeoutOfTheFirstRun() throws InterruptedException {
        run("SET statement_timeout = '5s'");
        node.leaseLapsed = true;
        node.waitForLease = Duration.ofSeconds(4);
        node.cutsStall = true;
        Prepared prepared = session.prepare(QUERY, List.of());
        // As psycopg's Sync after its Parse does.
        session.endImplicit();
        var running =
                CompletableFuture.runAsync(() -> session.execute(prepared, List.of()), Thread::startVirtualThread);
        node.waits.take();
        node.pass(Duration.ofSeconds(1));
        assertThat(running.orTimeout(1, TimeUnit.MINUTES)
                        .handle((_, failure) -> failure)
                        .join())
                .hasMessageContaining("statement_timeout");
    }

    @Test
    void aRenewedLeaseBringsNewsOfADeletion() {
        node.catalogLags = true;
        node.leaseLapsed = true;
        node.drop("orders");
        fails(QUERY, ErrorCode.INDEX_NOT_FOUND);
    }

    @Test
    void andOfAFieldWithoutWhichAQueryWouldBeInvalid() {
        addAFieldUnheard();
        run("SELECT * FROM growing ORDER BY 2");
        fails("SELECT * FROM growing ORDER BY 3", ErrorCode.INVALID_COLUMN_REFERENCE);
    }

    @Test
    void orWouldBeDescribedWrongly() {
        addAFieldUnheard();
        session.execute(session.prepare("SELECT * FROM growing", List.of()), List.of())
                .close();
        assertThat(lastQuery().plan().types()).hasSize(2);
    }

    private void addAFieldUnheard() {
        node.create("growing", "a long");
        node.catalogLags = true;
        node.leaseLapsed = true;
        node.remap("growing", "a long, b long");
        node.renewal = new CompletableFuture<Void>().completeOnTimeout(null, 500, TimeUnit.MILLISECONDS);
    }

    @Test
    void aPreparedStatementFollowsItsIndex() {
        Prepared prepared = session.prepare("SELECT tier FROM buyers", List.of());
        node.create("buyers", "other long, tier keyword");
        session.execute(prepared, List.of()).close();
        assertThat(lastQuery().indices())
                .containsExactly(Map.entry("buyers", node.state().indices().get("buyers")));
        node.create("buyers", "tier long");
        assertThatThrownBy(() -> session.execute(prepared, List.of()))
                .hasMessageContaining("must not change result type");
        node.drop("buyers");
        assertThatThrownBy(() -> session.execute(prepared, List.of())).hasMessageContaining("does not exist");
    }

    @Test
    void aFieldThatArrivesWithTheCutIsSelected() {
        node.create("growing", "a long");
        node.whileAcquiring = () -> node.remap("growing", "a long, b long");
        run("SELECT * FROM growing");
        assertThat(lastQuery().plan().types()).hasSize(2);
    }

    @Test
    void aStatementThatWasJustDescribedKeepsItsColumnsWhenAFieldArrives() {
        node.create("growing", "a long");
        Prepared prepared = session.prepare("SELECT * FROM growing", List.of());
        node.whileAcquiring = () -> node.remap("growing", "a long, b long");
        session.execute(prepared, List.of()).close();
        assertThat(lastQuery().plan().types()).hasSize(1);
        assertOutOfDate(prepared);
    }

    @Test
    void itDoesNotIfTheFieldMayHaveBeenAcknowledgedBeforeItWasSent() {
        node.create("growing", "a long");
        Prepared earlier = session.prepare("SELECT * FROM growing", List.of());
        session.endImplicit();
        node.remap("growing", "a long, b long");
        assertOutOfDate(earlier);

        node.catalogLags = true;
        node.leaseLapsed = true;
        node.cutOff = true;
        node.remap("growing", "a long, b long, c long");
        Prepared outOfTouch = session.prepare("SELECT * FROM growing", List.of());
        node.cutOff = false;
        assertOutOfDate(outOfTouch);
    }

    @Test
    void norIfItsOwnFieldsHaveChanged() {
        node.create("growing", "a long");
        Prepared prepared = session.prepare("SELECT * FROM growing", List.of());
        node.remap("growing", "a keyword, b long");
        assertOutOfDate(prepared);
    }

    private void assertOutOfDate(Prepared prepared) {
        assertThatThrownBy(() -> session.execute(prepared, List.of()))
                .hasMessageContaining("must not change result type");
    }

    @Test
    void aRunThatIsDescribedAfterItsStartTakesTheColumnsOfItsCut() {
        node.create("growing", "a long");
        Prepared prepared = session.prepare("SELECT * FROM growing", List.of());
        node.create("growing", "a keyword, b long");
        prepared.undescribed(() -> session.execute(prepared, List.of())).close();
        assertThat(prepared.columns().orElseThrow()).hasSize(2);
        node.create("growing", "a long");
        assertOutOfDate(prepared);
    }

    @Test
    void aSecondRunIgnoresTheFieldsThatCameDuringTheFirst() {
        node.create("growing", "a long");
        node.whileRunning = () -> {
            node.whileRunning = () -> {};
            node.remap("growing", "a long, b long");
            throw ErrorCode.DIVISION_BY_ZERO.error("division by zero");
        };
        run("SELECT *, (SELECT max(buyer_id / a) FROM buyers) FROM growing");
        assertThat(node.queries).hasSize(2);
        assertThat(lastQuery().plan().types()).hasSize(2);
    }

    @Test
    void aSecondRunHasTheAliasesOfTheFirst() {
        node.create("before", "a long");
        node.create("after", "a long");
        node.point("live", "before");
        node.whileRunning = () -> {
            node.whileRunning = () -> {};
            node.point("live", "after");
            throw ErrorCode.DIVISION_BY_ZERO.error("division by zero");
        };
        run("SELECT (SELECT max(buyer_id / a) FROM buyers) FROM live");
        assertThat(node.queries).hasSize(2);
        assertThat(lastQuery().plan().toString()).contains("before");
    }

    @Test
    void aStatementThatIsNotDescribedTakesTheColumnsOfItsCut() {
        node.create("growing", "a long");
        Prepared prepared = session.prepareUndescribed("SELECT * FROM growing", List.of());
        node.create("growing", "a keyword, b long");
        session.execute(prepared, List.of()).close();
        assertThat(lastQuery().plan().types()).hasSize(2);
    }
}
