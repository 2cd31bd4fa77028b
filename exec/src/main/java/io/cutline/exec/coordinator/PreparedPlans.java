package io.cutline.exec.coordinator;

import io.cutline.core.data.ObjectVector;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.PooledCache;
import io.cutline.core.wire.WireLevel;
import io.cutline.exec.Engine;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.PlanSize;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.OpenParameters;
import io.cutline.plan.physical.PreparedPlan;
import io.cutline.plan.physical.Replanner;
import io.micrometer.core.instrument.Counter;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the physical plans of the statements that a node runs again and again. Thread-safe.
 *
 * <p>A statement is known by the identity of its logical plan. The session makes another when a mapping, an alias, a view or a zone has
 * changed, and checks rights for each run, so nothing here outlives those.
 *
 * <p>Each run still samples the scans that have parameters, and rounds the share of each that matches to a power of two. A plan is made
 * from those rounded sizes with its parameters open. So it depends on no query's constants, and constants that call for another plan get
 * one. See {@code journal/prepared-programs.md}.
 */
final class PreparedPlans {

    /** Long arrays and texts can change a plan by more than its sizes. */
    private static final int MOST_PARAMETER_BYTES = 2 << 10;

    private static final int MOST_PLAN_BYTES = 64 << 10;
    private static final int ENTRY_BYTES = 1 << 10;

    /** The logical plan that it refers to, the physical one, and the choices that are made from that. */
    private static final int COPIES_OF_A_PLAN = 4;

    /** A statement's sizes are taken afresh when an index has had a write for one in so many documents. */
    private static final int DOCUMENTS_PER_WRITE = 4;

    private static final char NO_ROWS = 64;

    sealed interface Entry {}

    /** A plan for some sizes, and what has been chosen for its parts. */
    record Variant(PreparedPlan prepared, Choices choices) implements Entry {}

    /** @param sizes a character for each counted scan */
    private record Key(long statement, boolean mayNumber, boolean mayNumberAtPin, boolean alwaysFilter, String sizes) {}

    /** A scan whose size the planner asks for. */
    private record Counted(int scan, Estimate first, long seqNo) {}

    /** It does not keep its statement's plan alive. */
    private static final class Statement implements Entry {
        final long id;
        final WeakReference<Plan> plan;
        final Map<String, IndexInfo> indices;
        final List<Counted> counted;
        final RunHistory history;

        Statement(long id, Engine.Query query, List<Counted> counted, RunHistory history) {
            this.id = id;
            this.counted = counted;
            this.history = history;
            plan = new WeakReference<>(query.plan());
            indices = Map.copyOf(query.indices());
        }
    }

    private final PooledCache<Object, Entry> kept;
    private final AtomicLong lastId = new AtomicLong();
    private final Counter reused;
    private final Counter made;

    PreparedPlans(ChildPool pool, Coordinator.Counters counters) {
        kept = new PooledCache<>(pool, Math.min(pool.limitBytes() / 4, 32 << 20));
        reused = counters.plansReused();
        made = counters.plansMade();
    }

    /** Empty if this run is to be planned for its own constants. */
    Optional<Replanner> planner(Scans scans) {
        Engine.Query query = scans.query();
        // The tasks of a divided join may go to any node, and one of an earlier level would not fill in a scan.
        if (!WireLevel.allows(9) || !hasSmallParameters(query) || scans.totalsLate()) {
            return Optional.empty();
        }
        Statement statement = statementOf(query);
        if (!statement.history.countRun()) {
            return Optional.empty();
        }
        return OpenParameters.scansOf(query.plan()).filter(scans::fillIn).map(all -> planner(statement, all, scans));
    }

    RunHistory historyOf(Engine.Query query) {
        return statementOf(query).history;
    }

    private static boolean hasSmallParameters(Engine.Query query) {
        long bytes = 0;
        for (Expr.Literal param : query.params()) {
            bytes += ObjectVector.widthOf(param.value());
        }
        return bytes <= MOST_PARAMETER_BYTES;
    }

    @SuppressWarnings("ReferenceEquality")
    private Statement statementOf(Engine.Query query) {
        if (kept.get(System.identityHashCode(query.plan())).orElse(null) instanceof Statement known
                && known.plan.get() == query.plan()) {
            return known.indices.equals(query.indices()) ? known : begin(query, List.of(), known.history);
        }
        return begin(query, List.of(), new RunHistory());
    }

    /** No plan that was kept for the statement is used again. */
    private Statement begin(Engine.Query query, List<Counted> counted, RunHistory history) {
        Statement statement = new Statement(lastId.incrementAndGet(), query, counted, history);
        kept.put(System.identityHashCode(query.plan()), statement, ENTRY_BYTES);
        return statement;
    }

    private Replanner planner(Statement statement, List<Plan.Scan> all, Scans scans) {
        List<Counted> counted = areCurrent(statement.counted, all, scans) ? statement.counted : List.of();
        char[] sizes = new char[counted.size()];
        for (int i = 0; i < sizes.length; i++) {
            Plan.Scan scan = all.get(counted.get(i).scan);
            Estimate first = counted.get(i).first;
            scans.noteDocuments(scan.index(), first.documents());
            sizes[i] = sizeOf(scans.hasParameters(scan) ? scans.estimate(scan) : first);
        }
        Key key = new Key(
                statement.id, scans.mayNumber(), scans.mayNumberAtPin(), scans.alwaysFilters(), new String(sizes));
        if (sizes.length == statement.counted.size() && kept.get(key).orElse(null) instanceof Variant variant) {
            reused.increment();
            return scans.planner(variant);
        }
        var rounded = new IdentityHashMap<Plan.Scan, Estimate>();
        for (int i = 0; i < sizes.length; i++) {
            Estimate first = counted.get(i).first;
            rounded.put(all.get(counted.get(i).scan), first.withRows(rowsOf(sizes[i], first)));
        }
        made.increment();
        Replanner planner = scans.openPlanner(rounded);
        List<Counted> needed = countedBy(planner.prepared(), all, counted, scans);
        if (needed.size() > sizes.length || sizes.length != statement.counted.size()) {
            begin(scans.query(), needed, statement.history);
            return planner;
        }
        Variant variant =
                new Variant(planner.prepared(), new Choices(planner.prepared().plan()));
        long bytes = PlanSize.of(scans.query().plan(), List.of()).heapBytes();
        if (bytes <= MOST_PLAN_BYTES) {
            kept.put(key, variant, ENTRY_BYTES + COPIES_OF_A_PLAN * (int) bytes);
        }
        return scans.planner(variant);
    }

    private static boolean areCurrent(List<Counted> counted, List<Plan.Scan> all, Scans scans) {
        for (Counted each : counted) {
            double writes = Math.abs(seqNoOf(all.get(each.scan), scans) - each.seqNo);
            if (writes * each.first.shards() * DOCUMENTS_PER_WRITE > each.first.documents()) {
                return false;
            }
        }
        return true;
    }

    private static long seqNoOf(Plan.Scan scan, Scans scans) {
        return scans.query().cut().seqNos(scans.query().indices().get(scan.index()))[0];
    }

    /** The known scans, and any more that this plan has needed. */
    private static List<Counted> countedBy(PreparedPlan plan, List<Plan.Scan> all, List<Counted> known, Scans scans) {
        List<Counted> counted = new ArrayList<>(known);
        BitSet listed = new BitSet();
        known.forEach(each -> listed.set(each.scan));
        for (int at = listed.nextClearBit(0); at < all.size(); at = listed.nextClearBit(at + 1)) {
            Plan.Scan scan = all.get(at);
            Estimate size = plan.counted().get(scan);
            if (size != null) {
                counted.add(new Counted(at, scans.hasParameters(scan) ? size.withRows(0) : size, seqNoOf(scan, scans)));
            }
        }
        return counted;
    }

    /** How often the index must be halved to have about so many rows. */
    private static char sizeOf(Estimate size) {
        return size.rows() <= 0
                ? NO_ROWS
                : (char) Math.clamp(Math.round(Math.log(size.documents() / size.rows()) / Math.log(2)), 0, NO_ROWS - 1);
    }

    private static double rowsOf(char size, Estimate first) {
        return first.rows() > 0 ? first.rows() : size == NO_ROWS ? 0 : Math.scalb(first.documents(), -size);
    }
}
