package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.cpu.Team;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.cut.Cuts;
import io.cutline.exec.admission.Ticket;
import io.cutline.metadata.NodeInfo;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SessionTest extends OneSession {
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
    void aStatementThatWouldReadWhatItHasSetIsRefused() {
        run("SET app.note = 'before'");
        Stream.of(
                        "set_config('app.note', 'b', false), current_setting('APP.note')",
                        "set_config('app.note', 'b', true), (SELECT current_setting('app.note', true))",
                        "current_setting('app.note'), set_config('app.note', status, false) FROM orders",
                        "set_config('app.note', current_setting('app.note') || generate_series(1, 2), false)",
                        "set_config('jit', 'on', false), (SELECT setting FROM pg_settings WHERE name = 'jit')",
                        "set_config('timezone', 'UTC', false), now()::date",
                        "set_config('search_path', '', false), current_schema",
                        "set_config('pg_trgm.similarity_threshold', '0.9', false), 'word' % 'words'")
                .forEach(rest -> fails("SELECT " + rest, ErrorCode.UNSUPPORTED));
        assertThat(run("SHOW app.note")).contains("before");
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
    void aSavepointNeedsABlockAndACursorIsUndoneWithTheMessageThatDeclaredIt() {
        session.beginImplicit();
        fails("SAVEPOINT s", ErrorCode.NO_TRANSACTION);

        session.beginImplicit();
        Session.Subtransaction message = session.subtransaction();
        run("SET app.note = 'x'; DECLARE c CURSOR FOR " + QUERY);
        assertThat(message.isRolledBack()).isFalse();
        fails("SELECT nothing", ErrorCode.UNDEFINED_COLUMN);
        assertThat(message.isRolledBack()).isTrue();
        assertThat(run("SHOW app.note")).containsExactly("");
    }

    @Test
    void aChangeOfRightsCannotBeUndoneAndSoMustComeByItself() {
        session.beginImplicit();
        fails("GRANT SELECT ON orders TO ann; SELECT 1 / 0", ErrorCode.ACTIVE_TRANSACTION);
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
    void withoutSecurityEachApplicationIsATeam() {
        run("SET application_name = 'panels';" + QUERY + "; SET application_name = 'reports';" + QUERY);
        assertThat(node.queries)
                .map(query -> query.team().orElseThrow())
                .containsExactly(Team.Kind.APPLICATION.named("panels", 1), Team.Kind.APPLICATION.named("reports", 1));
    }

    @Test
    void aQueryThatIsRefusedAtTheDoorIsNotPlannedAndTakesNoCut() {
        List<Ticket> others = Stream.generate(
                        () -> node.admission.enter(Caller.UNRESTRICTED.team(""), 0, Duration.ZERO))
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
    void besideAFaultAQueryTakesItsCutWithinItsLimitAndRunsInItsTurn() {
        List<Ticket> others = Stream.generate(
                        () -> node.admission.enter(Caller.UNRESTRICTED.team(""), 0, Duration.ZERO))
                .limit(node.admission.shortWindow())
                .toList();
        for (boolean up : List.of(true, false)) {
            node.admission.see(Map.of("away", new NodeInfo("away", "", "", "", "", up, false)));
        }
        CompletableFuture<Void> hasCut = new CompletableFuture<>();
        node.afterAcquiring = () -> hasCut.complete(null);
        var answered = CompletableFuture.runAsync(() -> run(QUERY), Thread::startVirtualThread);
        var begun = CompletableFuture.anyOf(hasCut, answered).orTimeout(30, TimeUnit.SECONDS);
        while (!begun.isDone()) {
            node.pass(Duration.ofSeconds(2));
        }
        begun.join();
        assertThat(node.admission.waiting()).isOne();
        assertThat(node.queries).isEmpty();

        others.getFirst().close();
        answered.join();
        assertThat(node.queries).hasSize(1);
        node.pass(Duration.ofSeconds(2));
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
    void aValueThatWouldBeIgnoredIsRefused() {
        for (String name : List.of("lc_numeric", "lc_monetary", "lc_time", "lc_messages")) {
            fails("SET " + name + " = 'de_DE.UTF-8'", ErrorCode.UNSUPPORTED);
            assertThat(run("SET " + name + " = 'C.UTF-8'; SHOW " + name)).endsWith("C.UTF-8");
        }
        for (String name : List.of("idle_in_transaction_session", "idle_session")) {
            fails("SET " + name + "_timeout = '5s'", ErrorCode.UNSUPPORTED);
            assertThat(run("SET " + name + "_timeout = '0s'")).containsOnly("SET");
        }
        fails("SET lc_monetary = 'en_US.UTF-8'", ErrorCode.UNSUPPORTED);
        fails("BEGIN; SET transaction_timeout = '5s'", ErrorCode.UNDEFINED_SETTING);
        run("ROLLBACK");
        fails("SET lc_numerics = 'C'", ErrorCode.UNDEFINED_SETTING);
        fails("SET enable_cache = off", ErrorCode.UNDEFINED_SETTING);
        assertThat(run("SET lc_time = 'en_US.UTF-8'; SET enable_seqscan = off; SET app.tenant = 7"))
                .containsOnly("SET");
        assertThatThrownBy(() -> new Settings(Map.of("replication", "database")))
                .hasMessageContaining("not supported");
    }

    @Test
    void discardAllMustComeByItself() {
        fails("SELECT 1; DISCARD ALL", ErrorCode.ACTIVE_TRANSACTION);
    }

    @Test
    void noRollbackOfItsPipelineUndoesDiscardAll() {
        List<Object> atTheStart = run("SHOW TimeZone");
        run("SET TIME ZONE 'Africa/Cairo'");
        session.beginImplicit();
        run("DISCARD ALL");
        session.beginImplicit();
        run("BEGIN");
        run("ROLLBACK");

        assertThat(run("SHOW TimeZone")).isEqualTo(atTheStart);
    }

    @Test
    void aReadOnlySessionChangesNoUser() {
        run("SET default_transaction_read_only = on");
        fails("DROP USER ann", ErrorCode.READ_ONLY_TRANSACTION);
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
    void aQueryWaitsForAJoinIndexOnlyAQuarterOfItsTimeAndHalfAMinute() {
        for (String timeout : List.of("8s", "5min", "0")) {
            run("SET statement_timeout = '" + timeout + "'; " + QUERY);
        }
        assertThat(node.queries).extracting(query -> query.patienceMillis()).containsExactly(2_000L, 30_000L, 30_000L);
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
}
