package io.cutline.exec;

import io.cutline.core.access.Limit;
import io.cutline.core.cpu.Team;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.cut.Cut;
import io.cutline.exec.admission.Admission;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.logical.Plan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Runs plans. Its calls block. */
public interface Engine {
    /**
     * One run of a plan.
     *
     * @param params values for the plan's {@code Expr.Param}s
     * @param indices those that the plan scans, by name. The caller holds a lease on the cut, which covers them
     * @param memoryLimit what the caller's role lets it hold on each node
     * @param holdsBack whether it gives no row until it has ended, or has many, because it is run again if it fails
     * @param patienceMillis for how long from its start it may wait for a join index or numbering that is being built
     * @param ignoresMalformed whether a value that does not fit its field is NULL, and no error
     * @param team whose share of the cores it counts against
     */
    record Query(
            Plan plan,
            List<Expr.Literal> params,
            Map<String, IndexInfo> indices,
            Cut cut,

            DynamicFilterMode dynamicFilterMode,
            @Added(tag = 0, skippable = true) Optional<Limit> memoryLimit,
            @Added(tag = 1, skippable = true) boolean holdsBack,
            @Since(8) @Added(tag = 2, skippable = true) long patienceMillis,

            @Since(value = 9, early = true) @Added(tag = 3, skippable = true)
            boolean ignoresMalformed,

            @Since(9) @Added(tag = 4, skippable = true) Optional<Team> team) {
        private static final long MOST_PATIENCE_MILLIS = 30_000;

        /** The rest of its time is for joining by the keys themselves. */
        private static final int TIME_PER_PATIENCE = 4;

        /** @param timeLeft until the statement times out, if it ever does */
        public static long patienceMillisFor(Optional<Duration> timeLeft) {
            return timeLeft.map(left -> Math.clamp(left.toMillis() / TIME_PER_PATIENCE, 0, MOST_PATIENCE_MILLIS))
                    .orElse(MOST_PATIENCE_MILLIS);
        }

        public Query(
                Plan plan,
                List<Expr.Literal> params,
                Map<String, IndexInfo> indices,
                Cut cut,
                DynamicFilterMode dynamicFilterMode) {
            this(
                    plan,
                    params,
                    indices,
                    cut,
                    dynamicFilterMode,
                    Optional.empty(),
                    false,
                    MOST_PATIENCE_MILLIS,
                    false,
                    Optional.empty());
        }

        /** The second run, by another plan, of a query that has failed. */
        public Query again(Plan other) {
            return new Query(
                    other,
                    params,
                    indices,
                    cut,
                    dynamicFilterMode,
                    memoryLimit,
                    false,
                    patienceMillis,
                    ignoresMalformed,
                    team);
        }

        /** Does work as its team. */
        public <T> T asTeam(Supplier<T> work) {
            return team.orElse(Team.NOBODY).call(work);
        }

        public Query withPatience(long millis) {
            return new Query(
                    plan,
                    params,
                    indices,
                    cut,
                    dynamicFilterMode,
                    memoryLimit,
                    holdsBack,
                    millis,
                    ignoresMalformed,
                    team);
        }
    }

    /** How a join's keys go to the other side's shards. The answer is the same either way. */
    enum DynamicFilterMode {
        /** Whichever should cost less. */
        @Tag(0)
        AUTO,
        /** As lists of terms, in batches under the index's cap. */
        @Tag(1)
        EXACT,
        /** As a Bloom filter, whose false positives the join removes. */
        @Tag(2)
        FILTER
    }

    /** The door at which a client's statement waits, before it is planned or takes a cut. */
    Admission admission();

    /** Returns at once. The work begins with the first {@link Execution#next}. */
    Execution start(Query query);

    /** The lines of EXPLAIN: which side of each join would be built now, and how its keys would travel. */
    List<String> explain(Query query);

    /** An account with one query's limit on this node, for what a statement holds outside the engine. The caller closes it. */
    Memory newAccount();

    /** The pool that those accounts draw on. */
    MemoryPool pool();

    /** While it is idle, running queries may take its memory as they would an idle cursor's. By default none does. */
    default void setIdle(IdleHolder holder, boolean isIdle) {}
}
