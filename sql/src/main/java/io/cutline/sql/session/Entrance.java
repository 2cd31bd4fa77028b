package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Team;
import io.cutline.exec.admission.Admission;
import io.cutline.exec.admission.OpenQueries;
import io.cutline.exec.admission.Ticket;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Token;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;

/**
 * Takes a session's requests through the node's door, each once, before its first statement is planned or run.
 *
 * <p>A request that has passed keeps one place, which its queries take in turn, and they are not refused. They take more places only
 * while those are free. The one exception is a request that passed as a light one and then comes to a heavy query. It passes again, or
 * any flood could get in behind a {@code SELECT 1}.
 */
final class Entrance implements AutoCloseable {
    private record Pass(Team team, Ticket first) {}

    private final SqlService.Host host;
    private final Settings settings;
    private final Admission admission;

    /** By which the request in hand came in, or the last one if that has left a {@link #spare}. */
    private Optional<Pass> pass = Optional.empty();

    /** A place that no query has taken yet. */
    private Optional<Ticket> spare = Optional.empty();

    /** Present if the spare is left of an earlier request: when that ended. Many clients prepare in one and run in the next. */
    private Optional<Long> endedNanos = Optional.empty();

    /** A request whose statements fail one by one must not wait at the door for each. */
    private Optional<CutlineException> refusal = Optional.empty();

    private boolean isHanded;

    Entrance(SqlService.Host host, Settings settings) {
        this.host = host;
        this.settings = settings;
        admission = host.engine().admission();
    }

    /** Waits until these statements may be planned or begun, and gives the place that is kept for them meanwhile. */
    Ticket admit(List<List<Token>> statements, CancellationToken watch) {
        Ticket ticket = placeFor(admission.heaviestOf(Lists.map(statements, this::shapeOf)));
        if (ticket.admitted().state() != Future.State.SUCCESS) {
            try (OpenQueries.Counted _ = admission.openQueries().countQuery(host.caller())) {
                await(ticket, watch);
            } catch (RuntimeException e) {
                forgetPass();
                throw e;
            }
        }
        return ticket;
    }

    /** Waits until a query may begin. Its place goes with the watch. */
    void admitToRun(List<Token> query, CancellationToken watch) {
        OpenQueries.Counted counted = admission.openQueries().countQuery(host.caller());
        watch.onClose(_ -> counted.close());
        int shape = shapeOf(query);
        Ticket ticket = isHanded ? spare.orElseThrow() : placeFor(shape);
        spare = Optional.empty();
        ticket.assignTo(shape);
        watch.hold(ticket);
        await(ticket, watch);
    }

    private void await(Ticket ticket, CancellationToken watch) {
        try {
            watch.awaitQueue(ticket.admitted());
        } catch (CutlineException e) {
            throw turnedAway(e);
        }
    }

    private CutlineException turnedAway(CutlineException failure) {
        pass = Optional.empty();
        refusal = Optional.of(failure).filter(_ -> failure.code() == ErrorCode.OVERLOADED);
        return failure;
    }

    /** Leaves it as the spare. It may have yet to be admitted. */
    private Ticket placeFor(int shape) {
        if (refusal.isPresent()) {
            throw refusal.get();
        }
        Team team = host.caller().team(settings.get(Setting.APPLICATION_NAME));
        if (pass.filter(held -> held.team.equals(team) && covers(held.first, shape))
                .isEmpty()) {
            forgetPass();
            try {
                spare = Optional.of(admission.enter(team, shape, settings.duration(Setting.MAX_QUEUE_WAIT)));
            } catch (CutlineException e) {
                throw turnedAway(e);
            }
            pass = Optional.of(new Pass(team, spare.get()));
        } else if (spare.isEmpty()) {
            spare = Optional.of(admission.follow(pass.get().first, shape));
        }
        endedNanos = Optional.empty();
        spare.get().resume();
        return spare.get();
    }

    private boolean covers(Ticket first, int shape) {
        if (endedNanos.isPresent()) {
            return spare.orElseThrow().shape() == shape
                    && host.scheduler().nanoTime() - endedNanos.get() < PreparedQuery.AT_ONCE.toNanos();
        }
        return admission.covers(first, shape);
    }

    /**
     * A place for one of several queries that were admitted together. Empty if it must wait for another of them to end.
     *
     * @param isAlone whether none of the others is under way
     */
    Optional<Ticket> placeAmongOthers(List<Token> query, boolean isAlone) {
        Pass own = pass.orElseThrow();
        int shape = shapeOf(query);
        Optional<Ticket> place = spare.or(() ->
                isAlone ? Optional.of(admission.follow(own.first, shape)) : admission.takeFreePlace(own.team, shape));
        spare = Optional.empty();
        return place;
    }

    /** For a session that runs one query of another's request, in this place. */
    void runIn(Ticket place) {
        spare = Optional.of(place);
        isHanded = true;
    }

    /** Says that the client has the next word. Unless that comes soon, a place that was kept takes no more room. */
    void pause() {
        spare.ifPresent(Ticket::pause);
    }

    /** The next statement is of another request. */
    void endRequest() {
        refusal = Optional.empty();
        if (spare.isEmpty()) {
            pass = Optional.empty();
        } else if (endedNanos.isEmpty()) {
            endedNanos = Optional.of(host.scheduler().nanoTime());
        }
    }

    private int shapeOf(List<Token> statement) {
        return Shape.hash(statement) + (host.aliases().isAtNamedCut() ? 1 : 0);
    }

    private void forgetPass() {
        spare.ifPresent(Ticket::withdraw);
        spare = Optional.empty();
        pass = Optional.empty();
        endedNanos = Optional.empty();
    }

    @Override
    public void close() {
        forgetPass();
    }
}
