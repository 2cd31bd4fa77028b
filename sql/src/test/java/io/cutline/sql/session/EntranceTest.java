package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.access.Caller;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.exec.admission.Ticket;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A request passes the node's door once, before it is planned, and is not refused halfway. */
class EntranceTest extends OneSession {
    private static final String REFUSED = "cutline.max_queue_wait";

    private final List<Ticket> others = new CopyOnWriteArrayList<>();

    @AfterEach
    void endTheOthers() {
        others.forEach(Ticket::close);
        node.pass(Duration.ofSeconds(2));
    }

    private Ticket other(int shape) {
        Ticket ticket = node.admission.enter(Caller.UNRESTRICTED.team(""), shape, Duration.ZERO);
        others.add(ticket);
        return ticket;
    }

    /** Others take all the free places, and one more waits for the next. */
    private void crowd() {
        while (node.admission.waiting() == 0) {
            other(0);
        }
    }

    /** Whatever waits at the door meanwhile waits in vain. */
    private void impatiently(Runnable work) {
        var done = CompletableFuture.runAsync(work, Thread::startVirtualThread);
        while (!done.isDone()) {
            node.pass(Duration.ofSeconds(2));
        }
        done.join();
    }

    private void execute(Prepared query) {
        try (Result result = session.execute(query, List.of())) {
            assertThat(result.next()).isEmpty();
        }
    }

    private List<Session.Call> panels(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> new Session.Call(session.prepareUndescribed(QUERY, List.of()), List.of()))
                .toList();
    }

    @Test
    void aStatementThatIsRefusedIsNotPlanned() {
        crowd();
        assertThatThrownBy(() -> impatiently(() -> session.prepare("SELECT missing FROM orders", List.of())))
                .hasMessageContaining(REFUSED);
    }

    @Test
    void oneWhosePlanIsCachedIsPreparedWithoutAPlace() {
        run(QUERY);
        session.endRequest();
        crowd();
        impatiently(
                () -> assertThat(session.prepare(QUERY, List.of()).columns()).isPresent());
    }

    @Test
    void oneThatHasBeenPlannedIsRunAlsoByTheNextRequestButOnlyOnce() {
        Prepared query = session.prepare(QUERY, List.of());
        session.endRequest();
        crowd();
        impatiently(() -> execute(query));
        session.endRequest();
        crowd();
        assertThatThrownBy(() -> impatiently(() -> execute(query))).hasMessageContaining(REFUSED);
    }

    @Test
    void itsPlaceIsNoGoodToAnotherStatementOfALaterRequest() {
        session.prepare("SELECT count(*) FROM buyers", List.of());
        session.endRequest();
        crowd();
        assertThatThrownBy(() -> impatiently(() -> run(QUERY))).hasMessageContaining(REFUSED);
    }

    @Test
    void theQueriesOfADashboardAreAllRunOnceTheFirstHasBegun() {
        node.whileRunning = this::crowd;
        impatiently(() -> {
            for (int round = 0; round < 2; round++) {
                session.executeTogether(panels(12)).forEachRemaining(Result::close);
            }
        });
        assertThat(node.queries).hasSize(24);
    }

    @Test
    void atAFullDoorTheyRunOneAtATime() {
        List<Session.Call> calls = panels(12);
        crowd();
        session.executeTogether(calls).next();
        assertThat(node.queries).hasSize(1);
        others.forEach(Ticket::close);
    }

    @Test
    void aDashboardThatIsRefusedTakesNoCut() {
        run(QUERY);
        session.endRequest();
        node.wanted.clear();
        crowd();
        assertThatThrownBy(() ->
                        impatiently(() -> session.executeTogether(panels(2)).next()))
                .hasMessageContaining(REFUSED);
        assertThat(node.wanted).isEmpty();
    }

    @Test
    void theStatementsOfOneTextPassTogether() {
        node.whileRunning = this::crowd;
        impatiently(() -> run(QUERY + "; SELECT count(*) FROM buyers;" + QUERY));
        assertThat(node.queries).hasSize(3);
        assertThatThrownBy(() -> impatiently(() -> run(QUERY))).hasMessageContaining(REFUSED);
    }

    @Test
    void anExecuteAndItsArgumentsPassTogether() {
        run("PREPARE one(bigint) AS " + QUERY + " WHERE buyer_id = $1");
        node.firstRows = new Batch(1, List.of(Vector.of(Type.BIGINT, List.of(7L))));
        node.whileRunning = this::crowd;
        impatiently(() -> assertThat(run("EXECUTE one(7)")).containsExactly(7L));
    }

    @Test
    void aHeavyQueryDoesNotGetInBehindALightOne() {
        node.cpuOfAQuery = Duration.ofSeconds(1);
        run(QUERY);
        node.cpuOfAQuery = Duration.ZERO;
        try (Ticket heavy = other(1)) {
            heavy.used(Duration.ofSeconds(1).toNanos());
        }
        while (node.admission.waiting() == 0) {
            other(1);
        }
        assertThatThrownBy(() -> impatiently(() -> run("SELECT count(*) FROM buyers;" + QUERY)))
                .hasMessageContaining(REFUSED);
        assertThat(node.queries).hasSize(2);
    }
}
