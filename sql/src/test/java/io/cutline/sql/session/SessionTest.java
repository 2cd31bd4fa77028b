package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.settings.NodeSetting;
import io.cutline.core.wire.Codec;
import io.cutline.cut.Cuts;
import io.cutline.exec.Engine;
import io.cutline.exec.admission.Ticket;
import io.cutline.plan.logical.Plan;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.parse.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SessionTest {
    private static final String QUERY = "SELECT count(*) FROM orders";

    private final FakeNode node = new FakeNode();
    private final SqlService service = node.service();
    private final Session session =
            service.open(Map.of("user", "ann", "TimeZone", "Asia/Tokyo", "options", "-c cutline.cache=off"));

    @AfterEach
    void closingFreesEverything() {
        session.close();
        assertThat(node.holdsNothing()).isTrue();
        assertThat(node.memory.used()).isZero();
    }

    @Test
    void rowsThatACursorGivesBackDoNotHaveTheirEffectsAgain() {
        node.firstRows = new Batch(1, List.of(Vector.of(Type.TEXT, List.of("first"))));
        try (Result cursor = session.run("SELECT set_config('app.note', status, false) FROM orders")
                .next()) {
            cursor.unread(cursor.next().orElseThrow());
            run("SET app.note = 'later'");
            assertThat(cursor.next()).isPresent();
        }
        assertThat(run("SHOW app.note")).contains("later");
    }

    @Test
    void withOnlyTheCatalogOnThePathAnIndexNeedsItsSchema() {
        run(QUERY);
        run("SET search_path = pg_catalog");
        run("SELECT count(*) FROM public.orders, pg_class");
        fails(QUERY, ErrorCode.UNSUPPORTED);
        fails("SELECT current_schema", ErrorCode.UNSUPPORTED);
    }

    @Test
    void settingsThatOnlySavepointsKeepAreCharged() {
        run("BEGIN");
        for (int i = 0; i < 20; i++) {
            run("SET app.note = '" + "x".repeat(100_000) + "'; SAVEPOINT s" + i);
        }
        assertThat(node.memory.used()).isGreaterThan(2_000_000);
        run("RELEASE s0");
        assertThat(node.memory.used()).isLessThan(300_000);
    }

    @Test
    void aSavepointNeedsABlockAndACursorIsUndoneWithTheMessageThatDeclaredIt() {
        session.beginImplicit();
        fails("SAVEPOINT s", ErrorCode.NO_TRANSACTION);

        session.beginImplicit();
        Session.Subtransaction message = session.subtransaction();
        run("SET app.note = 'x'; DECLARE c CURSOR FOR " + QUERY);
        assertThat(message.isRolledBack()).isFalse();
        fails("SELECT nothing", ErrorCode.UNDEFINED_COLUMN);
        assertThat(message.isRolledBack()).isTrue();
        fails("SHOW app.note", ErrorCode.UNDEFINED_SETTING);
    }

    @Test
    void aChangeOfRightsCannotBeUndoneAndSoMustComeByItself() {
        session.beginImplicit();
        fails("GRANT SELECT ON orders TO ann; SELECT 1 / 0", ErrorCode.ACTIVE_TRANSACTION);
    }

    @Test
    void aLongStatementIsChargedForAsLongAsItIsKept() {
        String query = QUERY + " WHERE buyer_id IN (0" + ", 1".repeat(10_000) + ")";
        run(query);
        assertThat(node.memory.used()).isZero();

        session.remember("kept", session.prepare(query, List.of()));
        run(QUERY);
        assertThat(node.memory.used()).isGreaterThan(1 << 20);
        run("DEALLOCATE kept");
        assertThat(node.memory.used()).isZero();

        node.queryBytes = 1 << 20;
        fails(query, ErrorCode.OUT_OF_MEMORY);
        assertThat(node.memory.used()).isZero();
    }

    @Test
    void punctuationInTheNameOfAnEncodingIsIgnored() {
        run("SET client_encoding = '''utf-8'''");
        run("SET client_encoding = 'UTF_8'");
        fails("SET client_encoding = '''latin1'''", ErrorCode.UNSUPPORTED);
    }

    @Test
    void aSearchPathThatWouldGiveNamesAnotherMeaningIsRefused() {
        run("SET search_path = nowhere, public, pg_catalog");
        run("RESET search_path");
        for (String path : List.of(
                "nowhere",
                "''",
                "republic",
                "information_schema, public",
                "cutline, public",
                "\"Public\"",
                "'a, public, b'")) {
            fails("SET search_path = " + path, ErrorCode.UNSUPPORTED);
        }
    }

    @Test
    void aSessionWhoseCursorsHoldTooMuchCanStartNothingNew() {
        node.bytesOfACursor = NodeSetting.SESSION_MEMORY.value() / 3 * 2;
        Result first = session.run(QUERY).next();
        session.run(QUERY).next();
        assertThatThrownBy(() -> run(QUERY)).hasMessageContaining("cutline.session_memory");
        assertThatThrownBy(() -> session.chargeParameters(1)).hasMessageContaining("cutline.session_memory");

        first.close();
        assertThat(run(QUERY)).containsExactly("SELECT 0");
    }

    @Test
    void manyShortStatementsAndTheParametersOfCursorsAreCharged() {
        for (int i = 0; i < 2_000; i++) {
            session.remember("s" + i, session.prepare(QUERY, List.of()));
        }
        long statements = node.memory.used();
        assertThat(statements).isPositive();
        session.chargeParameters(10 << 20);
        assertThat(node.memory.used()).isGreaterThanOrEqualTo(statements + (10 << 20));

        session.chargeParameters(0);
        run("DEALLOCATE ALL");
        assertThat(node.memory.used()).isZero();
    }

    @Test
    void settingsAreChargedForAsLongAsTheyAreKeptOrCanComeBack() {
        String set = "SET app.note = '" + "x".repeat(1 << 20) + "'";
        run(set);
        assertThat(node.memory.used()).isGreaterThan(1 << 20);
        run("BEGIN; RESET ALL");
        assertThat(node.memory.used()).isGreaterThan(1 << 20);
        run("COMMIT");
        assertThat(node.memory.used()).isZero();
    }

    @Test
    void aStatementIsChargedForItsNameItsLiteralsAndItsFirstTokens() {
        session.remember("n".repeat(1 << 20), session.prepare(QUERY, List.of()));
        assertThat(node.memory.used()).isGreaterThan(1 << 20);
        run("DEALLOCATE ALL");

        session.remember("", session.prepare(QUERY + " WHERE status = '" + "x".repeat(1 << 20) + "'", List.of()));
        assertThat(node.memory.used()).isGreaterThan(2 << 20);

        session.remember("", session.prepare(QUERY + " WHERE buyer_id IN (0" + ",1".repeat(400) + ")", List.of()));
        assertThat(node.memory.used()).isBetween(100L << 10, 1L << 20);
    }

    @Test
    void aStatementStaysChargedWhileACursorHoldsIt() {
        session.remember("", session.prepare(QUERY + " WHERE buyer_id IN (0" + ",1".repeat(5_000) + ")", List.of()));
        Runnable release = session.hold("");
        session.forget("");
        assertThat(node.memory.used()).isGreaterThan(1 << 20);
        release.run();
        assertThat(node.memory.used()).isZero();
    }

    @Test
    void aQueryThatIsRefusedAtTheDoorIsNotPlannedAndTakesNoCut() {
        List<Ticket> others = Stream.generate(() -> node.admission.enter(0, Duration.ZERO))
                .limit(node.admission.shortWindow())
                .toList();
        run("SET cutline.max_queue_wait = '300ms'");
        var refused = CompletableFuture.runAsync(
                () -> fails("SELECT missing FROM orders", ErrorCode.OVERLOADED), Thread::startVirtualThread);
        while (!refused.isDone()) {
            node.pass(Duration.ofMillis(300));
        }
        refused.join();
        assertThat(node.wanted).isEmpty();

        others.getFirst().close();
        run(QUERY + ";" + QUERY);
        node.pass(Duration.ofMillis(300));
    }

    @Test
    void hugeNumbersAreFewToAStatement() {
        fails(QUERY + " WHERE buyer_id IN (0" + ", 1e600".repeat(1_000) + ")", ErrorCode.TOO_COMPLEX);
    }

    @Test
    void settingsReachTheCutAndTheEngine() {
        run("SET cutline.freshness = latest; SET cutline.min_cut = '55'; SET cutline.max_staleness TO '1.5s';" + QUERY);
        assertThat(node.wanted.getLast())
                .extracting(Cuts.Wanted::latest, Cuts.Wanted::leastId, Cuts.Wanted::maxStaleness)
                .containsExactly(true, 55L, Duration.ofMillis(1500));
        assertThat(run("SET cutline.cache = true; RESET ALL; SHOW cutline.cache"))
                .containsExactly("SET", "RESET", "off");
        assertThat(session.reportedSettings())
                .containsEntry("TimeZone", "Asia/Tokyo")
                .containsEntry("session_authorization", "ann");
        fails("SET cutline.freshnes = latest", ErrorCode.UNDEFINED_SETTING);
        fails("SET cutline.freshness = soon", ErrorCode.BAD_REQUEST);
        fails("SET TIME ZONE 'Europe/Atlantis'", ErrorCode.BAD_REQUEST);
    }

    @Test
    void aSettingThatOnlyPostgresHasIsUnsupported() {
        fails("SHOW enable_seqscan", ErrorCode.UNSUPPORTED);
        fails("SHOW block_size", ErrorCode.UNSUPPORTED);
        fails("SET array_nulls = off", ErrorCode.UNSUPPORTED);
    }

    @Test
    void aMisnamedLimitIsNotTakenForOneOfPostgresThatChangesNothing() {
        for (String name :
                List.of("cutline.statement_timeout", "statment_timeout", "idle_cursor_timeout", "cutline.query_mem")) {
            fails("SET " + name + " = 1", ErrorCode.UNDEFINED_SETTING);
        }
        assertThat(run("SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET work_mem = '1MB'"))
                .containsOnly("SET");
    }

    @Test
    void anotherNodeReplaysRecentQueriesAndSkipsThoseThatFail() {
        run("SELECT 1; SELECT count(*) FROM orders WHERE buyer_id = 7; SELECT count(*) FROM buyers");
        run("SELECT count(*) FROM orders WHERE status = '" + "x".repeat(20_000) + "'");
        session.execute(session.prepare("SELECT 1 FROM orders WHERE status = $1", List.of()), List.of("open"))
                .next();
        var codec = QueryReplay.RECENT.reply();
        RecentQueries.Samples samples =
                codec.decode(codec.encode(service.recentQueries().samples()));
        assertThat(samples.all()).hasSize(3);

        FakeNode returning = new FakeNode();
        returning.drop("buyers");
        SqlService its = returning.service();
        its.recentQueries().adopt(samples);
        assertThat(its.replay(Duration.ofHours(1), () -> true)).isPositive();
        assertThat(returning.queries.stream()
                        .map(query -> query.params().getFirst().value().toString())
                        .distinct())
                .containsExactlyInAnyOrder("7", "open");
        assertThat(returning.holdsNothing()).isTrue();
        assertThat(its.replay(Duration.ZERO, () -> true)).isZero();
    }

    @Test
    void onlyAQueryThatWasAnsweredIsKeptForReplay() throws InterruptedException {
        session.run(QUERY).next().close();
        node.rowsStall = true;
        assertThat(interrupted(() -> node.pass(Duration.ofMinutes(5)))).hasMessageContaining("statement_timeout");
        assertThat(service.recentQueries().samples().all()).isEmpty();

        node.rowsStall = false;
        run(QUERY);
        assertThat(service.recentQueries().samples().all()).hasSize(1);
    }

    @Test
    void queriesThatAnOlderBuildNotedBeforeTheyRanAreNotReplayed() {
        run(QUERY);
        record OlderSamples(List<RecentQueries.Sample> all, int traffic) {}
        byte[] older = Codec.of(OlderSamples.class)
                .encode(new OlderSamples(service.recentQueries().samples().all(), 1));

        SqlService returning = new FakeNode().service();
        returning.recentQueries().adopt(QueryReplay.RECENT.reply().decode(older));
        assertThat(returning.replay(Duration.ofHours(1), () -> true)).isZero();
    }

    @Test
    void aFloodOfOneShapeLeavesTheOthersAndAllAreForgottenInADay() {
        run("SELECT count(*) FROM buyers");
        for (int i = 0; i < 100; i++) {
            run(QUERY + " WHERE buyer_id = " + i);
        }
        RecentQueries.Samples samples = service.recentQueries().samples();
        assertThat(samples.all()).hasSize(1 + 8);

        node.now = node.now.plus(Duration.ofHours(23));
        assertThat(service.replay(Duration.ofHours(1), () -> true)).isEqualTo(101);
        node.now = node.now.plus(Duration.ofHours(2));
        service.recentQueries().adopt(samples);
        assertThat(service.recentQueries().samples().all()).isEmpty();
    }

    @Test
    void aRollbackUndoesSetAndAnyEndUndoesSetLocal() {
        assertThat(run("BEGIN; SET statement_timeout = 2000; ROLLBACK; SHOW statement_timeout"))
                .endsWith("5min");
        assertThat(run("BEGIN; SET statement_timeout = 2000; SET LOCAL statement_timeout = 5; SHOW statement_timeout"))
                .endsWith("5ms");
        assertThat(run("COMMIT; SHOW statement_timeout")).endsWith("2s");
    }

    @Test
    void cutsOnlyAdvanceAndTheLastListsEveryNamedIndex() {
        run(QUERY + "; WITH unused AS (TABLE buyers) " + QUERY + "; SELECT 1");
        assertThat(node.wanted).extracting(Cuts.Wanted::leastId).containsExactly(0L, 101L);
        assertThat(run("SHOW cutline.last_cut"))
                .containsExactly("{\"id\":\"102\",\"age_ms\":7,\"seq_no\":{\"buyers\":[102],\"orders\":[102]}}");
    }

    @Test
    void aQueryWhoseCutWasDroppedStartsOnceMoreAtANewerOne() {
        node.lastDroppedCut = 101;
        assertThat(run(QUERY + "; SHOW cutline.last_cut").getLast()).asString().contains("\"id\":\"102\"");
        assertThat(node.wanted).extracting(Cuts.Wanted::leastId).containsExactly(0L, 102L);
        node.lastDroppedCut = 104;
        fails(QUERY, ErrorCode.CUT_UNAVAILABLE);
    }

    @Test
    void aQueryKeepsItsCutOnceItHasGivenARowAndInRepeatableRead() {
        node.lastDroppedCut = 101;
        node.rowsBeforeDrop = 1;
        try (Result result = session.run(QUERY).next()) {
            assertThat(result.next()).isPresent();
            assertThatExceptionOfType(CutlineException.class).isThrownBy(result::next);
        }
        node.lastDroppedCut = 102;
        node.rowsBeforeDrop = 0;
        fails("BEGIN ISOLATION LEVEL REPEATABLE READ;" + QUERY, ErrorCode.CUT_UNAVAILABLE);
        assertThat(node.queries).hasSize(2);
    }

    @Test
    void aQueryBeginsAgainIfTheClockHadStoppedAndFailsIfNoOtherVouches() {
        node.clockChecks.add(CompletableFuture.completedFuture(false));
        assertThat(run(QUERY + "; SHOW cutline.last_cut").getLast()).asString().contains("\"id\":\"102\"");
        node.clockChecks.add(CompletableFuture.completedFuture(false));
        run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + QUERY + "; COMMIT");
        assertThat(node.queries).extracting(query -> query.cut().id()).containsExactly(101L, 102L, 104L);

        // A cut that nobody has vouched for is not held through a rollback either. One that is held stays.
        run("BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT early");
        node.clockChecks.add(CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("no peer answers")));
        fails(QUERY, ErrorCode.UNAVAILABLE);
        run("ROLLBACK TO early;" + QUERY);
        node.clockChecks.add(CompletableFuture.completedFuture(false));
        run(QUERY + "; COMMIT");
        assertThat(node.queries).extracting(query -> query.cut().id()).endsWith(104L, 106L, 106L, 106L);

        node.clockChecks.add(CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("no peer answers")));
        run("SELECT 1");
        fails(QUERY, ErrorCode.UNAVAILABLE);
    }

    @Test
    void repeatableReadHoldsOneCutAndOneTime() {
        run("BEGIN ISOLATION LEVEL REPEATABLE READ;" + QUERY);
        node.now = node.now.plusSeconds(1);
        run("SELECT now() FROM buyers");
        assertThat(node.queries).extracting(query -> query.cut().id()).containsExactly(101L, 101L);
        assertThat(lastQuery().params()).isEqualTo(node.queries.getFirst().params());
        node.create("late", "n long");
        fails("TABLE late", ErrorCode.CUT_DOES_NOT_COVER);
        run("ROLLBACK; BEGIN;" + QUERY + ";" + QUERY);
        assertThat(lastQuery().cut().id()).isEqualTo(103);
        fails("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", ErrorCode.ACTIVE_TRANSACTION);
    }

    /** As after a loss of metadata, the cut that is given for an id has a lower one. */
    @Test
    void aHeldCutMeetsTheIdThatItWasGivenForAndNoOtherAboveItsOwn() {
        run("SET cutline.min_cut = '9000'; BEGIN ISOLATION LEVEL REPEATABLE READ;" + QUERY + ";" + QUERY);
        fails("SET cutline.min_cut = '102';" + QUERY, ErrorCode.CUT_DOES_NOT_COVER);
    }

    @Test
    void aHeldCutExpiresButNotUnderAnOpenResult() {
        run("SET statement_timeout = 0; BEGIN ISOLATION LEVEL REPEATABLE READ");
        Result open = session.run(QUERY).next();
        node.pass(Duration.ofMinutes(10));
        assertThat(node.leases).hasValue(1);
        open.close();
        assertThat(node.leases).hasValue(0);
        fails(QUERY, ErrorCode.CUT_DOES_NOT_COVER);
    }

    @Test
    void aFailureAbortsTheTransaction() {
        fails("BEGIN; SELECT nothing FROM orders", ErrorCode.UNDEFINED_COLUMN);
        assertThat(session.status()).isEqualTo(Session.Status.FAILED);
        fails("SELECT 1", ErrorCode.IN_FAILED_TRANSACTION);
        fails("SHOW TimeZone", ErrorCode.IN_FAILED_TRANSACTION);
        assertThat(run("COMMIT; SELECT 1")).containsExactly("ROLLBACK", "SELECT 0");
    }

    @Test
    void aSyntaxErrorKeepsEarlierStatementsFromRunning() {
        fails("BEGIN; SELEC 1", ErrorCode.SYNTAX_ERROR);
        assertThat(session.status()).isEqualTo(Session.Status.IDLE);
        assertThat(run(" ; -- nothing")).isEmpty();
    }

    @Test
    void aResultThatWasClosedEarlyDoesNotSeemComplete() {
        Result result = session.run(QUERY).next();
        result.close();
        assertThatExceptionOfType(CutlineException.class).isThrownBy(result::next);
    }

    @Test
    void cancelAndTimeoutEndAnyWait() throws InterruptedException {
        for (boolean forCut : List.of(true, false)) {
            node.cutsStall = forCut;
            node.rowsStall = !forCut;
            assertThat(interrupted(session::cancel)).hasMessageContaining("user request");
            assertThat(interrupted(() -> node.pass(Duration.ofMinutes(5)))).hasMessageContaining("statement_timeout");
        }
        node.rowsStall = false;
        session.cancel();
        assertThat(run(QUERY)).containsExactly("SELECT 0");
    }

    @Test
    void aCancelEndsTheFetchThatItMeetsAndNoLaterOne() {
        Result idle = session.run(QUERY).next();
        idle.suspend();
        session.cancel();
        assertThat(idle.next()).isEmpty();

        try (Result busy = session.run(QUERY).next()) {
            session.cancel();
            assertThatThrownBy(busy::suspend).hasMessageContaining("user request");
        }
    }

    @Test
    void aSuspendedCursorHasATimeLimitOfItsOwn() {
        Result patient = session.run(QUERY).next();
        patient.suspend();
        node.pass(Duration.ofMinutes(9));
        assertThat(patient.next()).isEmpty();

        Result forgotten = session.run(QUERY).next();
        forgotten.suspend();
        node.pass(Duration.ofMinutes(10));
        assertThat(node.leases).hasValue(0);
        assertThatThrownBy(forgotten::next).hasMessageContaining("cutline.idle_cursor_timeout");
    }

    @Test
    void theNextFetchIsTimedAgain() throws InterruptedException {
        node.rowsStall = true;
        Result cursor = session.run(QUERY).next();
        cursor.suspend();
        CompletableFuture<?> fetch = CompletableFuture.runAsync(cursor::next, Thread::startVirtualThread);
        node.waits.take();
        node.pass(Duration.ofMinutes(5));
        assertThatThrownBy(fetch::join).hasMessageContaining("statement_timeout");
    }

    private Throwable interrupted(Runnable interruption) throws InterruptedException {
        CompletableFuture<?> running = CompletableFuture.runAsync(() -> run(QUERY), Thread::startVirtualThread);
        node.waits.take();
        interruption.run();
        return running.handle((_, failure) -> failure).join();
    }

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
        run("SELECT 1; SELECT trouble FROM cutline.cuts");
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
    void aStatementThatIsNotDescribedTakesTheColumnsOfItsCut() {
        node.create("growing", "a long");
        Prepared prepared = session.prepareUndescribed("SELECT * FROM growing", List.of());
        node.create("growing", "a keyword, b long");
        session.execute(prepared, List.of()).close();
        assertThat(lastQuery().plan().types()).hasSize(2);
    }

    @Test
    void namedStatementsLastUntilDeallocated() {
        Prepared prepared = session.prepare(QUERY, List.of());
        session.remember("a", prepared);
        assertThat(session.recall("a")).isSameAs(prepared);
        assertThatThrownBy(() -> session.remember("a", prepared)).hasMessageContaining("already exists");
        run("DISCARD ALL");
        fails("DEALLOCATE a", ErrorCode.UNDEFINED_STATEMENT);
    }

    @Test
    void groupByTakesAQualifiedNameWhoseTableIsCalledLikeTwoColumns() {
        run("SELECT domain.status FROM orders domain, suppliers GROUP BY domain.status");
        assertThat(node.queries).hasSize(1);
    }

    @Test
    void onlyExplainAnalyzeRunsTheQuery() {
        assertThat(run("EXPLAIN " + QUERY + "; EXPLAIN (ANALYZE, COSTS off) " + QUERY))
                .containsExactly("explanation", "analysis");
        assertThat(node.queries).hasSize(1);
    }

    private Engine.Query lastQuery() {
        return node.queries.getLast();
    }

    /** For each statement its first value, or its tag if it gives no rows. */
    private List<Object> run(String statements) {
        List<Object> outcomes = new ArrayList<>();
        session.run(statements).forEachRemaining(result -> {
            try (result) {
                outcomes.add(result.next().map(rows -> rows.row(0).getFirst()).orElse(result.tag(0)));
            }
        });
        return outcomes;
    }

    private void fails(String statements, ErrorCode code) {
        assertThatExceptionOfType(CutlineException.class)
                .isThrownBy(() -> run(statements))
                .extracting(CutlineException::code)
                .isEqualTo(code);
    }
}
