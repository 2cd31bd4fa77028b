package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.Reshape.Progress;
import io.cutline.metadata.Reshape.Stage;
import io.cutline.metadata.ReshapeChange;
import io.cutline.sql.Prepared;
import io.cutline.sql.Session;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An alias names the index that it named at the statement's cut. */
class AliasTest {
    private static final String QUERY = "SELECT k FROM live";

    private final FakeNode node = new FakeNode();
    private final SqlService service = node.service();
    private final Session session = service.open(Map.of(), Caller.UNRESTRICTED);

    @BeforeEach
    void createIndices() {
        node.create("v1", "k long");
        node.create("v2", "k long");
        node.point("live", "v1");
    }

    @Test
    void aCachedPlanAndAPreparedStatementFollowAMoveAndAskForACutFromAfterIt() {
        Prepared prepared = session.prepare(QUERY, List.of());
        assertThat(indexRead(session, QUERY)).isEqualTo("v1");
        node.point("live", "v2");
        assertThat(indexRead(session, QUERY)).isEqualTo("v2");
        assertThat(indexRead(session, prepared)).isEqualTo("v2");
        assertThat(node.wanted.getLast().leastVersion()).isEqualTo(node.state().version());
        run(session, "SELECT k FROM v2");
        assertThat(node.wanted.getLast().leastVersion()).isZero();
    }

    @Test
    void aNodeThatHearsOfACutBeforeTheMoveInItCatchesUp() {
        node.catalogLags = true;
        node.point("live", "v2");
        assertThat(indexRead(session, QUERY)).isEqualTo("v2");
    }

    @Test
    void repeatableReadHoldsEvenAnAliasThatItHasNotUsedYet() {
        Session other = service.open(Map.of(), Caller.UNRESTRICTED);
        Prepared prepared = session.prepare(QUERY, List.of());
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        run(session, "SELECT status FROM orders");
        node.point("live", "v2");
        node.point("late", "v2");
        assertThat(indexRead(other, QUERY)).isEqualTo("v2");
        assertThat(indexRead(session, QUERY)).isEqualTo("v1");
        assertThat(indexRead(session, prepared)).isEqualTo("v1");
        assertThat(indexRead(other, QUERY)).isEqualTo("v2");
        assertThatThrownBy(() -> run(session, "SELECT k FROM late")).hasMessageContaining("does not exist");
        run(session, "ROLLBACK");
        assertThat(indexRead(session, prepared)).isEqualTo("v2");
    }

    @Test
    void repeatableReadRefusesAnAliasThatMovedBetweenItsCutAndItsFirstStatement() {
        node.afterAcquiring = () -> node.point("live", "v2");
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        run(session, "SELECT status FROM orders");
        assertThatThrownBy(() -> run(session, QUERY)).hasMessageContaining("alias");
    }

    @ParameterizedTest
    @ValueSource(strings = {QUERY, "SELECT k FROM v1"})
    void repeatableReadOutlastsASwitchAndIsToldToRetryOnceTheFormerIndexIsGone(String query) {
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        run(session, "SELECT status FROM orders");
        UUID former = node.state().requireIndex("v1").uuid();
        UUID later = switchToACopyOf("v1", node);
        run(session, query);
        assertThat(node.queries.getLast().indices().get("v1").uuid()).isEqualTo(former);

        node.reshape(new ReshapeChange.Discard("v1", later, Optional.empty(), false));

        assertThatThrownBy(() -> run(session, query))
                .isInstanceOfSatisfying(
                        CutlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CUT_DOES_NOT_COVER));
        run(session, "ROLLBACK");
        assertThat(indexRead(session, query)).isEqualTo("v1");
    }

    @Test
    void aTransactionPassesOverACutThatWasTakenDuringASwitch() {
        FakeNode ahead = new FakeNode();
        ahead.create("v1", "k long");
        switchToACopyOf("v1", ahead);
        node.catalogLags = true;
        node.assemblerLags = true;
        IndexInfo holder = ahead.state().requireIndex("v1");
        assertThat(holder.namedIn()).isGreaterThan(node.state().version());
        LongStream.range(node.state().version(), holder.namedIn()).forEach(_ -> node.replace(holder));
        run(session, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        run(session, "SELECT k FROM v2");

        assertThat(indexRead(session, "SELECT k FROM v1")).isEqualTo("v1");
    }

    private static UUID switchToACopyOf(String name, FakeNode node) {
        IndexInfo holder = node.state().requireIndex(name);
        var copy = new IndexInfo(name, new UUID(7, 7), 0, true, holder.settings(), holder.mapping(), List.of());
        node.reshape(new ReshapeChange.Begin(copy, new Reshape.Terms(holder.uuid(), 0, 1000), true));
        node.reshape(new ReshapeChange.Advance(name, turnOf(name, node), Stage.COPYING, Stage.READY, Progress.NONE));
        node.reshape(new ReshapeChange.Advance(name, turnOf(name, node), Stage.READY, Stage.SEALING, Progress.NONE));
        node.reshape(new ReshapeChange.Switch(name, turnOf(name, node), Progress.NONE));
        return copy.uuid();
    }

    private static long turnOf(String name, FakeNode node) {
        return node.state().requireIndex(name).reshape().orElseThrow().turn();
    }

    @Test
    void anAliasThatWentAwayAndCameBackSinceTheCutNeedsAnother() {
        node.whileAcquiring = () -> node.point("live", "v2");
        node.afterAcquiring = () -> {
            node.point("live", "v1");
            node.whileAcquiring = () -> {};
            node.afterAcquiring = () -> {};
        };
        assertThat(indexRead(session, QUERY)).isEqualTo("v1");
        assertThat(node.queries.getLast().cut().metadataVersion())
                .isEqualTo(node.state().version());
    }

    @Test
    void anAliasOfSeveralIndicesDoesNotPassForTheOneThatMayBeRead() {
        node.point("live", "v1", "v2");
        Session ana = service.open(
                Map.of(), new Caller("ana", () -> new Rights(Map.of("v1", Right.READ, "live", Right.READ))));
        assertThatThrownBy(() -> run(ana, QUERY)).hasMessageContaining("does not exist");
    }

    private String indexRead(Session reader, String query) {
        return indexRead(reader, reader.prepare(query, List.of()));
    }

    private String indexRead(Session reader, Prepared query) {
        reader.execute(query, List.of()).close();
        return String.join(",", node.queries.getLast().indices().keySet());
    }

    private static void run(Session session, String statement) {
        session.execute(session.prepare(statement, List.of()), List.of()).close();
    }
}
