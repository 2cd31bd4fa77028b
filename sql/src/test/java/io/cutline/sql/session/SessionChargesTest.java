package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.settings.NodeSetting;
import io.cutline.sql.Result;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a session keeps is charged for as long as it does. */
class SessionChargesTest extends OneSession {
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
    void aPrepareIsChargedByItsOwnTextWhateverWasReadLast() {
        String query = QUERY + " WHERE buyer_id IN (0" + ",1".repeat(10_000) + ")";
        run("PREPARE alone AS " + query);
        long each = node.memory.used();
        run("DEALLOCATE ALL");

        session.remember("", session.prepare("PREPARE bound AS " + query, List.of()));
        session.prepare("SELECT 1", List.of());
        session.execute(session.recall(""), List.of()).close();
        session.forget("");
        assertThat(node.memory.used()).isEqualTo(each);

        run("PREPARE first AS SELECT 1; PREPARE third AS " + query + "; DEALLOCATE first");
        assertThat(node.memory.used()).isBetween(2 * each, 3 * each);
    }

    @Test
    void aParsedExecuteIsChargedForItsColumns() {
        run("PREPARE p AS SELECT 1 AS " + "x".repeat(100_000));
        session.remember("call", session.prepare("EXECUTE p", List.of()));
        run("DEALLOCATE p");
        assertThat(node.memory.used()).isGreaterThan(100_000);
    }

    @Test
    void anExecuteIsChargedForItsArgumentsAndSaysWhatItsResultKeeps() {
        run("PREPARE p (text) AS SELECT length($1) /* " + "x".repeat(100_000) + " */");
        long prepared = node.memory.used();
        node.firstRows = new Batch(1, List.of(Vector.of(Type.TEXT, List.of("x".repeat(1 << 20)))));
        try (Result result = session.run("EXECUTE p (repeat('x', 1048576))").next()) {
            assertThat(node.memory.used()).isGreaterThan(prepared + (1 << 20));
            assertThat(result.keptBytes()).isGreaterThan(prepared + (1 << 20));
        }
    }

    @Test
    void aShortStatementKeepsNoValueThatIsFarLargerThanItsText() {
        run(QUERY + " WHERE amount_cents / 2.0 IN ('1e100000', '2e100000')");
        assertThat(lastQuery().params()).allMatch(value -> ObjectVector.widthOf(value.value()) < 1000);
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
}
