package io.cutline.plan.physical;

import io.cutline.plan.logical.Plan;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * A physical plan, with what a {@link Replanner} needs to go on from it. If its parameters are open, any number of runs may share it.
 *
 * @param bases for each table that is the build side of a join, the plans that its estimate rests on
 * @param counted the estimates of the scans, by identity
 * @param needsNumbers whether some table pays only as numbers
 * @param hasOpenSteps whether a parameter stands anywhere but in a scan's filter
 */
public record PreparedPlan(
        PhysicalPlan plan,
        Map<Integer, List<Plan>> bases,
        IdentityHashMap<Plan.Scan, Estimate> counted,
        boolean countsOnNumbers,
        boolean needsNumbers,
        boolean hasOpenSteps) {}
