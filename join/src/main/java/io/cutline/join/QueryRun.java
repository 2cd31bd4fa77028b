package io.cutline.join;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.join.operator.Memory;
import io.cutline.join.spill.Spill;
import io.cutline.join.strategy.Strategy;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** One query. It runs on a virtual thread of its own, so that operators can push rows to a caller that pulls them. */
final class QueryRun implements Execution {
    private final Coordinator coordinator;
    private final Engine.Query query;
    private final Control control = new Control();
    private final Handoff handoff = new Handoff();
    private final Memory memory;
    private final Spill spill;
    private final Scans scans;
    private boolean started;
    private volatile Supplier<List<String>> analysis = List::of;

    QueryRun(Coordinator coordinator, Engine.Query query) {
        this.coordinator = coordinator;
        this.query = query;
        memory = coordinator.accounts().get();
        spill = coordinator.spillFolder().forQuery(coordinator.settings().spill());
        scans = new Scans(coordinator, query, control, memory);
    }

    @Override
    public Optional<Batch> next() {
        if (!started) {
            started = true;
            Thread.ofVirtual().name("query").start(this::run);
        }
        return handoff.take();
    }

    private void run() {
        try {
            runAdmitted();
            handoff.end();
        } catch (StackOverflowError _) {
            handoff.fail(ErrorCode.TOO_LARGE.error("the query is nested too deeply"));
        } catch (RuntimeException | Error e) {
            handoff.fail(CutlineException.of(e));
        }
    }

    private void runAdmitted() {
        Admission.Ticket ticket = coordinator.admission().enter();
        try (memory;
                spill) {
            control.await(ticket.admitted);
            Strategy strategy = scans.plan();
            analysis = () -> new Explanation(strategy, query, Optional.of(scans.reports())).lines();
            new Flows(strategy, scans, memory, spill, control).run(strategy.answer(), rows -> {
                // A query that goes at its reader's pace gives up its place, or open cursors could stop all others.
                handoff.put(rows, ticket::leave);
                return true;
            });
        } finally {
            ticket.leave();
        }
    }

    @Override
    public void cancel(CutlineException reason) {
        handoff.fail(reason);
        control.cancel(reason);
    }

    @Override
    public Stats stats() {
        return scans.stats(spill.writtenBytes());
    }

    @Override
    public List<String> analysis() {
        return analysis.get();
    }

    @Override
    public void close() {
        cancel(ErrorCode.CANCELLED.error("the query was closed"));
    }
}
