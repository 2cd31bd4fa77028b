package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.admission.Place;
import io.cutline.exec.operator.Gathering;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.physical.Cursor;
import io.cutline.plan.physical.Strategy;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One query. It runs on a thread of its own, so that operators can push rows to a caller that pulls them.
 *
 * <p>Until it has given a row, a query that finds memory short may drop all that it holds, queue, and start over at the same cut.
 */
final class QueryRun implements Execution {
    private final Coordinator coordinator;
    private final Engine.Query query;
    private final Place place;
    private final Function<Subqueries, Strategy> planner;
    private final Control control = new Control();
    private final Handoff handoff;
    private volatile Attempt attempt;
    private boolean started;
    private boolean answering;
    /** Whether workers are to be sent no table, because an attempt was refused memory. */
    private boolean frugal;

    QueryRun(Coordinator coordinator, Engine.Query query, Place place, Function<Subqueries, Strategy> planner) {
        this.coordinator = coordinator;
        this.query = query;
        this.place = place;
        this.planner = planner;
        handoff = new Handoff(coordinator.accounts().get());
        attempt = new Attempt(Stats.NONE);
    }

    @Override
    public Optional<Batch> next() {
        if (!started) {
            started = true;
            queue();
        }
        return handoff.take();
    }

    private void queue() {
        try {
            control.watch(place.queue()).whenCompleteAsync((_, _) -> run(), coordinator.threads());
        } catch (CutlineException e) {
            handoff.fail(e);
        }
    }

    private void run() {
        try {
            attempt.run();
            handoff.end();
        } catch (Place.Crowded _) {
            startOver();
        } catch (StackOverflowError _) {
            handoff.fail(ErrorCode.TOO_LARGE.error("the query is nested too deeply"));
        } catch (RuntimeException | Error e) {
            failOrStartOver(CutlineException.of(e));
        }
    }

    private void failOrStartOver(CutlineException failure) {
        boolean refused = failure.code() == ErrorCode.OUT_OF_MEMORY || failure.code() == ErrorCode.OVERLOADED;
        if (refused && !answering && !frugal) {
            frugal = true;
            startOver();
        } else {
            handoff.fail(failure);
        }
    }

    private void startOver() {
        coordinator.restarts().increment();
        attempt = new Attempt(attempt.stats());
        place.markBig();
        queue();
    }

    @Override
    public void cancel(CutlineException reason) {
        handoff.fail(reason);
        control.cancel(reason);
    }

    /** Once it has given rows: see {@link Scans#windDown}. */
    void windDown() {
        attempt.scans.windDown();
    }

    /** Once its rows have ended: see {@link Scans#unread}. */
    List<Cursor> unread() {
        return attempt.scans.unread();
    }

    @Override
    public Stats stats() {
        return attempt.stats();
    }

    @Override
    public List<String> analysis() {
        return attempt.analysis.get();
    }

    @Override
    public void close() {
        cancel(ErrorCode.CANCELLED.error("the query was closed"));
    }

    private final class Attempt {
        private final Memory memory = coordinator.accounts().get();
        private final Spill spill =
                coordinator.spillFolder().forQuery(coordinator.settings().spill());
        private final Scans scans = new Scans(coordinator, query, control, memory, frugal);
        private final Shares shares = new Shares(coordinator, query, control, this::moveAmongBig);
        private final Stats earlier;
        private volatile Supplier<List<String>> analysis = List::of;

        Attempt(Stats earlier) {
            this.earlier = earlier;
        }

        void run() {
            try (memory;
                    spill) {
                control.checkpoint();
                Subqueries subqueries = new Subqueries(query, scans, this::rowOf);
                Strategy strategy = planner.apply(subqueries);
                analysis = () -> Stream.of(
                                subqueries.analysis(),
                                new Explanation(strategy, query, Optional.of(scans.reports())).lines(),
                                shares.analysis())
                        .flatMap(List::stream)
                        .toList();
                run(strategy, this::answer);
            } finally {
                place.leave();
            }
        }

        private void run(Strategy strategy, Sink out) {
            new Flows(strategy, scans, shares, memory, spill, this::checkpoint).run(strategy.answer(), out);
        }

        private Batch rowOf(Strategy subquery) {
            Gathering rows = new Gathering(memory);
            run(subquery, rows);
            return rows.batches().getFirst();
        }

        private void checkpoint() {
            control.checkpoint();
            if (!answering) {
                place.check(memory);
            }
        }

        private void moveAmongBig() {
            if (!answering) {
                place.moveAmongBig();
            }
        }

        private boolean answer(Batch rows) {
            answering = true;
            // A query that goes at its reader's pace gives up its place, or open cursors could stop all others.
            handoff.put(rows, place::leave);
            return true;
        }

        Stats stats() {
            return earlier.plus(scans.stats(spill.writtenBytes())).plus(shares.stats());
        }
    }
}
