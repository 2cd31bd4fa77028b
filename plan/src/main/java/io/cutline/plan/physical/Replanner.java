package io.cutline.plan.physical;

import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Plans one run of a query, and plans it again when a table turns out to be far from its estimate. What it learns goes only into
 * the estimates, so the new plan is one that might have been chosen at first. For one thread.
 */
public final class Replanner {
    /** An estimate that is out by less than this factor stands. */
    private static final double FAR = 8;

    /** A new plan may run every stage again. So it takes this many rows at stake for each table, and for two more. */
    private static final double ROWS_PER_TABLE = 5_000;

    /** A table that is still filling is taken to end this many times as large. */
    private static final double GROWTH = 4;

    private static final int MOST_CHANGES = 3;

    private final Plan plan;
    private final Binding binding;
    private final PhysicalPlanner.Counts counts;
    private final boolean alwaysFilter;
    /** Null until it has to plan. */
    private Estimates estimates;

    private PhysicalPlan current;
    /** As {@link #current}, but with the estimates of the last planning. */
    private PreparedPlan corrected;

    /** What has been seen since then, and mattered too little to plan again for. */
    private final List<Estimates.Correction> noted = new ArrayList<>();

    private int changes;
    private boolean countsOnNumbers;

    /** @param alwaysFilter whether keys are to travel as filters, whatever that costs */
    public Replanner(Plan plan, Binding binding, PhysicalPlanner.Counts counts, boolean alwaysFilter) {
        this(plan, binding, counts, alwaysFilter, new IdentityHashMap<>());
    }

    /** @param counted what to take for some of the scans' sizes */
    public Replanner(
            Plan plan,
            Binding binding,
            PhysicalPlanner.Counts counts,
            boolean alwaysFilter,
            IdentityHashMap<Plan.Scan, Estimate> counted) {
        this.plan = plan;
        this.binding = binding;
        this.counts = counts;
        this.alwaysFilter = alwaysFilter;
        countsOnNumbers = counts.mayNumber();
        estimates = new Estimates(binding, counts, counted);
        current = planAfresh();
    }

    /** Begins with a plan that was made for an earlier run. */
    public Replanner(
            Plan plan, Binding binding, PhysicalPlanner.Counts counts, boolean alwaysFilter, PreparedPlan first) {
        this.plan = plan;
        this.binding = binding;
        this.counts = counts;
        this.alwaysFilter = alwaysFilter;
        countsOnNumbers = first.countsOnNumbers();
        corrected = first;
        current = completed();
    }

    private PhysicalPlan planAfresh() {
        PhysicalPlanner planner = new PhysicalPlanner(binding, counts, estimates(), alwaysFilter, countsOnNumbers);
        PhysicalPlan made = planner.plan(plan);
        if (!planner.getsItsNumbers(made)) {
            countsOnNumbers = false;
            return planAfresh();
        }
        corrected = planner.prepared(made);
        return completed();
    }

    private PhysicalPlan completed() {
        return corrected.hasOpenSteps() ? OpenParameters.completeSteps(corrected.plan(), binding) : corrected.plan();
    }

    private Estimates estimates() {
        if (estimates == null) {
            estimates = new Estimates(binding, counts, corrected.counted());
        }
        return estimates;
    }

    /** The plan that it made last. Once that is shared, this one must not be used again. */
    public PreparedPlan prepared() {
        return corrected;
    }

    /** Takes word that some node has declined a join by numbers, and says whether another plan has become the current one. */
    public boolean doWithoutNumbers() {
        if (!countsOnNumbers || !corrected.needsNumbers()) {
            return false;
        }
        countsOnNumbers = false;
        current = planAfresh();
        return true;
    }

    public PhysicalPlan current() {
        return current;
    }

    /**
     * Takes the size of one of the current plan's tables, and says whether another plan has become the current one.
     *
     * @param complete false if more rows may come
     */
    public boolean observe(int table, long rows, boolean complete) {
        Optional<List<Plan>> basis = Optional.ofNullable(corrected.bases().get(table));
        double ratio = Math.max(1, rows)
                / Math.max(1, corrected.plan().tables().get(table).expectedRows());
        double far = counts.isForced() ? 2 : FAR;
        if (basis.isEmpty() || changes == MOST_CHANGES || !(ratio > far || (complete && ratio < 1 / far))) {
            return false;
        }
        double atStake = complete ? rowsAfter(table) * Math.max(1, ratio) : rows;
        boolean matters = atStake > ROWS_PER_TABLE * (2 + current.tables().size()) || counts.isForced();
        if (complete || matters) {
            note(basis.get(), complete ? ratio : ratio * GROWTH);
        }
        if (!matters) {
            return false;
        }
        estimates = estimates().with(noted);
        noted.clear();
        PhysicalPlan other = planAfresh();
        if (Lists.map(current.tables(), Replanner::outline).equals(Lists.map(other.tables(), Replanner::outline))) {
            return false;
        }
        current = other;
        changes++;
        return true;
    }

    /** Leaves out the part of the error that the tables before this one have already explained. */
    private void note(List<Plan> basis, double ratio) {
        double factor = ratio;
        for (Estimates.Correction earlier : noted) {
            factor /= earlier.among(basis) == 0 ? 1 : earlier.factor();
        }
        noted.add(new Estimates.Correction(basis, factor));
    }

    private double rowsAfter(int table) {
        List<PhysicalPlan.Table> tables = corrected.plan().tables();
        double rows = 0;
        for (int later = table + 1; later < tables.size(); later++) {
            rows += tables.get(later).expectedRows();
        }
        return rows;
    }

    /** Equal for tables that differ only in their estimates. */
    private static List<Object> outline(PhysicalPlan.Table table) {
        Pipeline pipeline = table.pipeline();
        Object source = pipeline.source() instanceof Pipeline.Scan scan
                ? List.of(scan.index(), scan.spec(), scan.keys())
                : pipeline.source().getClass();
        return List.of(source, pipeline.steps().size(), table.keys());
    }
}
