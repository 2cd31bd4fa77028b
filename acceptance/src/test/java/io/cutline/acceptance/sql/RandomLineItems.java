package io.cutline.acceptance.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Queries over {@link RandomOrders}, and a table {@code goods} beside them. */
final class RandomLineItems {
    private enum Kind {
        ORDERS("po", "@.vendor", "@.n", "@.total", "@.vendor IN ('v1', 'v2', 'v3')", "match(@.note, 'rush')"),
        LINES(
                "\"po.lines\"",
                "@.sku",
                "@.qty",
                "@.price",
                "@.sku = 's1'",
                "@.sku IN ('s2', 's3', 's4')",
                "@.sku > 's5'",
                "match(@.label, 'red')",
                "'a' = ANY (@.tags)",
                "@._position = 2",
                "@.gift",
                "@.weight > 1"),
        TAXES("\"po.lines.taxes\"", "@.code", "@.\"lines._position\"", "@.rate", "@.code <> 't1'", "@._position < 3"),
        PAID("\"po.paid\"", "@._id", "@._position", "@.amount", "@._position = 1");

        final String table;
        final String text;
        final String whole;
        final String money;
        final String conditions;

        Kind(String table, String text, String whole, String money, String... conditions) {
            this.table = table;
            this.text = text;
            this.whole = whole;
            this.money = money;
            this.conditions = String.join(";", conditions);
        }
    }

    private record Item(Kind kind, String alias) {
        String with(String template) {
            return template.replace("@", alias);
        }

        String from() {
            return kind.table + " " + alias;
        }
    }

    private final Dice dice;
    private final List<Item> items = new ArrayList<>();
    private int aliases;

    private RandomLineItems(Dice dice) {
        this.dice = dice;
    }

    static Query next(Dice dice) {
        return Query.of(new RandomLineItems(dice).query());
    }

    private String query() {
        items.add(fresh());
        StringBuilder from = new StringBuilder(" FROM " + items.getFirst().from());
        for (int joins = dice.below(4); joins > 0; joins--) {
            from.append(dice.pick(
                    " JOIN ",
                    " JOIN ",
                    " JOIN ",
                    " JOIN ",
                    " LEFT JOIN ",
                    " LEFT JOIN ",
                    " RIGHT JOIN ",
                    " FULL JOIN "));
            if (dice.percent(25)) {
                from.append("goods g%d ON g%<d.name = %s".formatted(aliases++, text(any())));
            } else {
                Item item = fresh();
                from.append(item.from()).append(" ON ").append(link(item));
                items.add(item);
            }
        }
        from.append(" WHERE true");
        for (int conditions = dice.below(3); conditions > 0; conditions--) {
            from.append(" AND ").append(dice.percent(50) ? subquery() : condition(any()));
        }
        return select(from.toString());
    }

    private String select(String from) {
        Item one = any();
        return switch (dice.below(8)) {
            case 0 -> "SELECT count(*)" + from;
            case 1 -> "SELECT %s, %s, %s%s GROUP BY 1".formatted(value(), measure(), measure(), from);
            case 2 -> "SELECT " + measure() + from;
            case 3 ->
                "SELECT %s, sum(%s)%s GROUP BY 1 HAVING max(%s) > 1 ORDER BY 2 DESC, 1 LIMIT 4"
                        .formatted(value(), amount(), from, money(one));
            case 4 ->
                "SELECT %s, %s%s ORDER BY 1 %s, 2 LIMIT 7 OFFSET %d"
                        .formatted(value(), value(), from, dice.pick("", "DESC", "DESC NULLS LAST"), dice.below(3));
            // An error, unless the id is the table's whole key.
            case 5 -> "SELECT %s, count(*)%s GROUP BY %s._id".formatted(money(one), from, one.alias);
            default ->
                "SELECT %s._id, %s, %s, %s%s"
                        .formatted(
                                one.alias,
                                value(),
                                value(),
                                one.kind == Kind.LINES
                                        ? one.with("@.tags, @.label, @._position, @.gift, @.weight")
                                        : one.kind == Kind.ORDERS ? one.with("@.note") : value(),
                                from);
        };
    }

    private Item fresh() {
        Kind kind = dice.percent(70) ? Kind.values()[dice.below(2)] : Kind.values()[dice.below(4)];
        return new Item(kind, "t" + aliases++);
    }

    private Item any() {
        return items.get(dice.below(items.size()));
    }

    private String link(Item item) {
        Item other = any();
        String link = "%s._id = %s._id".formatted(item.alias, other.alias);
        if (Stream.of(item, other).allMatch(each -> each.kind == Kind.LINES || each.kind == Kind.TAXES)
                && dice.percent(70)) {
            link += " AND %s = %s".formatted(line(item), line(other));
        }
        if (dice.percent(20)) {
            link += " AND "
                    + (dice.percent(50)
                            ? money(item) + dice.pick(" = ", " < ") + money(any())
                            : whole(item) + " >= " + whole(any()));
        }
        return dice.percent(40) ? link + " AND " + condition(dice.percent(85) ? item : other) : link;
    }

    private static String line(Item item) {
        return item.with(item.kind == Kind.LINES ? "@._position" : "@.\"lines._position\"");
    }

    private String subquery() {
        Item item = fresh();
        String rows = " FROM " + item.from() + " WHERE ";
        return switch (dice.below(6)) {
            case 0 ->
                "%s._id %sIN (SELECT %s._id%s)"
                        .formatted(any().alias, dice.pick("", "NOT "), item.alias, rows + condition(item));
            case 1 -> "%s < (SELECT sum(%s)%s)".formatted(money(any()), money(item), rows + link(item));
            case 2 -> "(%s OR EXISTS (SELECT%s))".formatted(condition(any()), rows + link(item));
            default -> "%sEXISTS (SELECT%s)".formatted(dice.pick("", "NOT "), rows + link(item));
        };
    }

    private String condition(Item item) {
        String comparison = dice.pick(" = ", " <> ", " < ", " <= ", " > ", " >= ");
        return switch (dice.below(9)) {
            case 0, 1 ->
                money(item)
                        + comparison
                        + dice.pick(
                                "1",
                                "0.1",
                                "1.995",
                                "-0.001",
                                "0.1::float8",
                                "2.99::float8",
                                "1e30",
                                "92233720368547758.07");
            case 2 ->
                money(item) + dice.pick(" IN (0.1, 2.5, 1)", " IN (0.1, 0.1001)", " IS NULL", " BETWEEN 0.15 AND 2.5");
            case 3 -> money(item) + " * " + whole(item) + comparison + "3";
            case 4 ->
                "%s._id IN ('%d', '%d', '%d')"
                        .formatted(
                                item.alias,
                                dice.below(RandomOrders.IDS),
                                dice.below(RandomOrders.IDS),
                                dice.below(RandomOrders.IDS));
            default -> item.with(dice.pick(item.kind.conditions.split(";", -1)));
        };
    }

    private String measure() {
        return dice.pick("sum(", "sum(", "avg(", "min(", "max(", "count(", "count(DISTINCT ", "sum(DISTINCT ")
                + amount() + ")";
    }

    private String amount() {
        String money = money(any());
        return dice.percent(55)
                ? money
                : dice.pick(
                        money + " * " + whole(any()),
                        money + " * (1 + " + money(any()) + ")",
                        money + " - " + money(any()),
                        // No amount is -7. A 0 would tie with 0.00, and a LIMIT may then keep either.
                        "coalesce(" + money + ", -7)",
                        money + " * 1.190");
    }

    private String value() {
        return dice.pick(text(any()), whole(any()), amount());
    }

    private static String text(Item item) {
        return item.with(item.kind.text);
    }

    private static String whole(Item item) {
        return item.with(item.kind.whole);
    }

    private static String money(Item item) {
        return item.with(item.kind.money);
    }
}
