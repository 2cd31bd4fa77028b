package io.cutline.plan.physical;

import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Whether a {@link TopNPushdown} pays, and how long to make it. See {@code journal/top-k.md}. */
final class TopNPushdownCosts {
    private static final int MOST_ROWS = 100_000;
    private static final int MOST_SKETCHED_KEYS = 2_000_000;
    private static final int SPARE_ROWS = 8;
    private static final int GROWTH = 8;

    /** A scan that gives every value with which {@code output} of the sorted scan can be joined, and perhaps others. */
    record Keys(int output, Plan.Scan scan, double rows, double possible, boolean numbered) {}

    /** @param reach how many rows of the sorted scan its candidates are drawn from */
    private record Priced(TopNPushdown.Try attempt, double cost, double reach) {}

    private final long wanted;
    private final List<Keys> keys = new ArrayList<>();
    private final double sortedRows;
    private final double shards;
    private final KeySet.Receivers receivers;

    /** The share of the sorted scan's rows that survive the joins. */
    private final double surviving;

    /** Whether one side would sift the rows, and send its many keys as classes. */
    private final boolean byClasses;

    private double wholeCost;

    /** @param lineage of the first sort key in {@code input} */
    TopNPushdownCosts(Plan input, ColumnLineage lineage, long wanted, Estimates estimates) {
        this.wanted = wanted;
        Estimate sorted = estimates.of(lineage.scan(), List.of());
        receivers = new KeySet.Receivers(
                sorted.documents(), estimates.counts().workers(lineage.scan().index()));
        shards = (double) sorted.shards() * receivers.felt().workers() / receivers.workers();

        sortedRows = Math.max(1, sorted.rows());
        surviving = Math.min(1, estimates.of(input, List.of()).rows() / sortedRows);
        for (ColumnLineage.Partner partner : lineage.partners()) {
            double rows =
                    Math.min(sortedRows, estimates.of(partner.plan(), List.of()).rows());
            int earlier = keys.size();
            partner.required()
                    .forEach((output, column) -> ColumnLineage.of(partner.plan(), column)
                            .ifPresent(source -> {
                                Estimate size = estimates.of(source.scan(), List.of());
                                double possible = Math.min(size.documents(), sorted.documents());
                                if (size.rows() < Math.min(possible / 2, MOST_SKETCHED_KEYS)) {
                                    keys.add(new Keys(
                                            output,
                                            estimates.narrowed(
                                                    source.scan(),
                                                    source.columns().get(column)),
                                            size.rows(),
                                            possible,
                                            estimates.counts().mayNumber() && receivers.suit(size.documents())));
                                }
                            }));
            wholeCost += Costs.PER_TABLE_ROW * rows;
            if (keys.stream().skip(earlier).anyMatch(some -> !some.numbered())) {
                wholeCost += ofMeeting(partner.plan(), (long) rows);
            }
        }
        byClasses = keys.size() == 1 && goAsClasses(keys.getFirst(), estimates.counts());
    }

    private static boolean goAsClasses(Keys some, PhysicalPlanner.Counts counts) {
        return some.numbered()
                && some.rows() >= Costs.MANY_MEMBERS
                && ClassFilter.isLikely(some.scan(), some.possible(), counts);
    }

    /** Without numbers, either the table goes to every worker, or a filter does and all the rows that pass it come back. */
    private double ofMeeting(Plan table, long rows) {
        return Math.min(
                Costs.ofFurtherCopies(
                        KeySet.Listed.bytesOf(table.types(), rows),
                        receivers.felt().workers()),
                KeySet.Hashed.of(NumberedSide.NO_TABLE, rows).cost(receivers)
                        + Costs.PER_RETURNED_ROW * surviving * sortedRows);
    }

    /** Those that are worth a sketch. */
    List<Keys> keys() {
        return keys;
    }

    /** The number of keys at which sending them exactly costs as much as sifting does. */
    long leastKeys(Keys some) {
        return (long) Math.sqrt(Costs.PER_BLOOM_FILTERED_ROW * (double) wanted * some.possible() / Costs.PER_TABLE_ROW);
    }

    /** The cheapest first. Together they cost no more than the whole join, so wrong guesses at most double its cost. */
    List<TopNPushdown.Try> tries() {
        List<Priced> all = new ArrayList<>(List.of(price(false, 1), price(false, GROWTH)));
        if (!keys.isEmpty()) {
            all.addAll(List.of(price(true, 1), price(true, GROWTH)));
        }
        all.sort(Comparator.comparingDouble(Priced::cost));
        List<TopNPushdown.Try> tries = new ArrayList<>();
        double spent = 0;
        double reach = 0;
        for (Priced next : all) {
            // Such a try is of use only in the place of one by numbers that was declined.
            if (!next.attempt().bloomFiltered() && next.reach() <= reach && !isNumbered()) {
                continue;
            }
            reach = Math.max(reach, next.reach());
            spent += next.cost();
            if (spent < wholeCost) {
                tries.add(next.attempt());
            }
        }
        return tries;
    }

    /** A sifted try, whatever it costs. */
    TopNPushdown.Try bloomFiltered() {
        return price(true, 1).attempt();
    }

    private boolean isNumbered() {
        return keys.stream().allMatch(Keys::numbered);
    }

    private double ofSending(Keys some, boolean numbered) {
        if (byClasses) {
            return Costs.PER_CLASS_MEMBER_ON_WORKER * some.rows() * receivers.workers();
        }
        return numbered
                ? KeySet.Numbered.of((long) some.rows()).cost(receivers)
                : KeySet.Hashed.of(NumberedSide.NO_TABLE, (long) some.rows()).costAsSketch(receivers)
                        + Costs.ofFurtherCalls(receivers.felt().workers());
    }

    private Priced price(boolean bloomFiltered, int growth) {
        double passing = 1;
        boolean numbered = isNumbered();
        double cost = bloomFiltered && numbered ? 0 : Costs.PER_SHARD * shards;
        for (Keys some : bloomFiltered ? keys : List.<Keys>of()) {
            passing *= some.rows() / some.possible();
            cost += Costs.PER_STAGE + ofSending(some, numbered);
        }
        // The less of the selecting that sketches do, the more depends on estimates and on an even spread of keys.
        double share = Math.min(1, surviving / passing);
        double rows = growth * ((double) wanted + SPARE_ROWS) * ((bloomFiltered ? 3.05 : 3.25) - 2 * share) / share;
        cost += Costs.ofCandidates(rows - (double) wanted)
                + (!bloomFiltered
                        ? 0
                        : numbered
                                ? (byClasses ? Costs.PER_SIFTED_CLASS_ROW : Costs.PER_MASKED_ROW) * sortedRows * passing
                                : Costs.PER_BLOOM_FILTERED_ROW * rows / passing);
        boolean useful = rows <= Math.min(MOST_ROWS, sortedRows * passing);
        return new Priced(
                new TopNPushdown.Try(Math.clamp((long) rows, 1, MOST_ROWS), bloomFiltered),
                useful ? cost : Double.POSITIVE_INFINITY,
                rows / passing);
    }
}
