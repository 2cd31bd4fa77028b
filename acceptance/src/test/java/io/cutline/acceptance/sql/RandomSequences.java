package io.cutline.acceptance.sql;

import java.util.List;

/** Statements over {@code tables.sql} whose answers depend on the order of an input, which passes through several forms that keep it. */
final class RandomSequences {
    /** Each gives a column {@code a}, in an order that leaves PostgreSQL no choice. */
    private static final List<String> SOURCES = List.of(
            "SELECT id AS a FROM sales ORDER BY price DESC, id",
            "SELECT id % 3 AS a FROM makers ORDER BY 1 DESC",
            "SELECT id AS a FROM sales ORDER BY id DESC LIMIT 8",
            "SELECT s.id + m.id AS a FROM sales s JOIN makers m USING (country) ORDER BY s.id DESC, m.id",
            "SELECT * FROM (VALUES (4), (0), (NULL), (4), (7), (1)) v (a)",
            "SELECT a FROM generate_series(9, 0, -1) a",
            "WITH RECURSIVE r (a) AS (SELECT 12 UNION SELECT a - 1 FROM r WHERE a > 1) SELECT a FROM r");

    /** Each does the same with the rows of a query, which take the place of {@code @}. */
    private static final List<String> FORMS = List.of(
            "SELECT a FROM (@) q WHERE a % 4 <> 1",
            "SELECT a FROM (@) q LIMIT 7",
            "SELECT a FROM (@) q OFFSET 2",
            "SELECT coalesce((SELECT max(part) FROM parts WHERE id = a), a) AS a FROM (@) q",
            "SELECT (SELECT count(*)::int FROM sales WHERE qty > a) AS a FROM (@) q",
            "SELECT coalesce((SELECT max(id) FROM makers WHERE a % 2 = 0), a) AS a FROM (@) q",
            "SELECT a + (SELECT min(part) FROM parts) AS a FROM (@) q",
            "SELECT a FROM (@) q WHERE a % 3 = 0 OR EXISTS (SELECT FROM parts WHERE part = a)",
            "SELECT a FROM (@) q WHERE a NOT IN (SELECT id FROM makers WHERE active)",
            "SELECT e AS a FROM (@) q, unnest(ARRAY[a, 9 - a]) e",
            "SELECT unnest(ARRAY[a + 1, a]) AS a FROM (@) q",
            "SELECT coalesce(g, a) AS a FROM (@) q LEFT JOIN generate_series(a % 3, 1, -1) g ON true",
            "SELECT id AS a FROM (@) q, LATERAL (SELECT id FROM sales WHERE id < a ORDER BY id DESC LIMIT 2) s",
            "SELECT coalesce(id, a) AS a FROM (@) q LEFT JOIN LATERAL (SELECT id FROM parts WHERE parent = a ORDER BY id DESC) s ON true",
            "SELECT (a + row_number() OVER ())::int % 10 AS a FROM (@) q",
            "SELECT lag(a, 1, 5) OVER () AS a FROM (@) q",
            "(@) UNION ALL (SELECT id FROM parts ORDER BY label)",
            "SELECT 3 AS a UNION ALL (@)",
            "WITH w AS (@) SELECT a FROM w UNION ALL SELECT a + 1 FROM w",
            "WITH w AS (@) SELECT a + (SELECT count(*)::int FROM w o WHERE o.a = w.a + 2) AS a FROM w");

    private static final List<String> ENDS = List.of(
            "SELECT array_agg(a) FROM (@) q",
            "SELECT string_agg(a::text, ' '), count(DISTINCT a) FROM (@) q",
            "SELECT a, row_number() OVER () FROM (@) q",
            "SELECT a FROM (@) q LIMIT 3");

    private RandomSequences() {}

    static Query next(Dice dice) {
        String rows = dice.pick(SOURCES);
        for (String form : dice.several(3, () -> dice.pick(FORMS))) {
            rows = form.replace("@", rows);
        }
        return new Query(dice.pick(ENDS).replace("@", rows), false);
    }
}
