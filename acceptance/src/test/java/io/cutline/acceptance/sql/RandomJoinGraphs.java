package io.cutline.acceptance.sql;

import java.util.ArrayList;
import java.util.List;

/**
 * Joins of three to nine of the {@link RandomTables}, in shapes that leave the planner many orders: chains, stars, cycles and
 * products, on plain, computed and composite keys, with outer, semi and anti joins among them.
 */
final class RandomJoinGraphs {
    /** A table is filtered until the join is expected to have no more rows than this. */
    private static final double MOST_ROWS = 3000;

    /** @param selectivity roughly, the share of pairs that match */
    private record Tie(String condition, double selectivity) {}

    private final Dice dice;
    private final List<String> aliases = new ArrayList<>();
    private final List<String> where = new ArrayList<>();
    private double rows = 1;

    private RandomJoinGraphs(Dice dice) {
        this.dice = dice;
    }

    static Query next(Dice dice) {
        return new RandomJoinGraphs(dice).query();
    }

    private Query query() {
        StringBuilder from = new StringBuilder(table(1));
        for (int more = 2 + dice.below(7); more > 0; more--) {
            String alias = "t" + aliases.size();
            List<Tie> ties = dice.several(dice.percent(25) ? 2 : 1, () -> tie(dice.pick(aliases), alias));
            String kind = dice.percent(82) ? "" : dice.pick("LEFT", "LEFT", "RIGHT", "FULL");
            from.append(" ")
                    .append(kind)
                    .append(" JOIN ")
                    .append(table(ties.getFirst().selectivity()));
            from.append(" ON ")
                    .append(String.join(
                            " AND ", ties.stream().map(Tie::condition).toList()));
        }
        if (dice.percent(20)) {
            String divisor = dice.pick(aliases) + ".j";
            where.add("CASE WHEN %s <> 0 THEN %s.id / %s < 40 END".formatted(divisor, dice.pick(aliases), divisor));
        }
        if (dice.percent(30)) {
            where.add("%s EXISTS (SELECT 1 FROM mid a, few b, big c WHERE a.k = b.k AND c.id = a.id AND %s)"
                    .formatted(
                            dice.pick("", "NOT"),
                            tie(dice.pick(aliases), dice.pick("a", "b", "c")).condition()));
        }
        String rest = " FROM " + from + (where.isEmpty() ? "" : " WHERE " + String.join(" AND ", where));
        String ids =
                String.join(", ", aliases.stream().map(alias -> alias + ".id").toList());
        String sums = String.join(
                ", ", aliases.stream().map(alias -> "sum(" + alias + ".id)").toList());
        return Query.of(
                switch (dice.below(4)) {
                    case 0 -> "SELECT " + ids + ", " + dice.pick(aliases) + ".s" + rest;
                    case 1 ->
                        "SELECT " + ids + rest + " ORDER BY " + dice.pick(aliases) + ".id DESC, " + ids + " LIMIT 9";
                    default -> "SELECT " + dice.pick(aliases) + ".s, count(*), " + sums + rest + " GROUP BY 1";
                });
    }

    private String table(double selectivity) {
        int table = dice.pick(List.of(0, 0, 0, 1, 1, 1, 2, 2, dice.percent(5) ? 4 : 3));
        double kept = Math.min(RandomTables.SIZES.get(table), Math.max(2, MOST_ROWS / (rows * selectivity)));
        kept = dice.percent(20) ? Math.min(kept, 4 + dice.below(30)) : kept;
        rows = Math.max(rows, rows * selectivity * kept);
        String some = " FROM " + RandomTables.NAMES.get(table) + " WHERE id < " + (int) kept;
        aliases.add("t" + aliases.size());
        return switch (dice.below(14)) {
                    case 0 -> "(SELECT min(id) AS id, j, k, x, s" + some + " GROUP BY j, k, x, s)";
                    case 1 -> "(SELECT *" + some + " ORDER BY id LIMIT 60)";
                    default -> "(SELECT *" + some + ")";
                }
                + " "
                + aliases.getLast();
    }

    private Tie tie(String old, String alias) {
        Tie tie = switch (dice.below(16)) {
            case 0 -> new Tie(dice.pick("A.j = B.j AND A.j = B.k", "A.j = B.j AND A.k = B.j"), 0.01);
            case 1, 2 -> new Tie("A.k = B.k", 0.03);
            case 3, 4 -> new Tie("A.s = B.s", 0.02);
            case 5, 6 -> new Tie("A.id = B.id", 0.01);
            case 7 -> new Tie(dice.pick("A.k = B.id", "A.id = B.k", "A.j = B.id"), 0.03);
            case 8 -> new Tie("A.j = B.j", 0.1);
            case 9 -> new Tie("A.x = B.x", 0.03);
            case 10, 11 -> new Tie(dice.pick("A.k IS NOT DISTINCT FROM B.k", "A.s IS NOT DISTINCT FROM B.s"), 0.05);
            case 12 -> new Tie(dice.pick("A.id + 1 = B.id", "coalesce(A.k, 3) = B.k", "lower(A.s) = B.s"), 0.04);
            case 13 -> new Tie("A.j + " + dice.pick(aliases) + ".j = B.id", 0.03);
            case 14 -> new Tie("A.k = B.k AND A.id " + dice.pick("<", "<>", ">=") + " B.id", 0.03);
            default -> new Tie(dice.pick("A.id < B.j", "true", "(A.id = B.id OR A.k = B.id)"), 1);
        };
        return new Tie(tie.condition().replace("A.", old + ".").replace("B.", alias + "."), tie.selectivity());
    }
}
