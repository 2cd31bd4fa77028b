package io.cutline.acceptance.memory;

import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Random statements over the indices of {@link HungryTest}, which all have a number {@code n} and texts {@code k} and {@code body}. */
record HungryStatements(RandomGenerator random) {
    String next() {
        String table = pick("tiny", "tiny", "wide", "huge", "changing");
        String from = " FROM " + table + " a";
        String joined = from
                + pick(" CROSS JOIN ", ", ")
                + "(SELECT body AS other FROM " + pick("wide", "huge", "tiny") + " WHERE n < " + pick(1, 3, 100)
                + ") b";
        String text = text(random.nextInt(4));
        return switch (random.nextInt(23)) {
            case 0 -> "SELECT " + text + from + pick("", " LIMIT 3");
            case 1 -> "SELECT max(length(" + text + "))" + from;
            case 2 -> "SELECT count(*)" + from + " WHERE " + condition();
            case 3 ->
                "SELECT " + text + from + " ORDER BY " + pick("1", "n DESC", "md5(k)")
                        + pick("", " LIMIT 1", " LIMIT 1000");
            case 4 -> "SELECT DISTINCT " + text + " || n" + from;
            case 5 -> "SELECT count(DISTINCT " + text + " || n)" + from;
            case 6 -> "SELECT n, max(" + text + "), min(" + number() + ")" + from + " GROUP BY n";
            case 7 -> "SELECT " + list(pick(30, 1600), _ -> pick("body", "n + 1", "k || n", "_source")) + from;
            case 8 ->
                "SELECT " + list(pick(30, 800), i -> pick("sum(n + ", "count(DISTINCT n + ", "max(k || ") + i + ")")
                        + from + " GROUP BY n";
            case 9 ->
                "SELECT " + pick("other, n", "other || k", "max(length(other || k))", "DISTINCT other, k") + joined;
            case 10 -> "SELECT count(*)" + joined + " WHERE strpos(lower(other), " + text + ") > 0";
            case 11 -> "SELECT other, k" + joined + " ORDER BY n" + pick("", " LIMIT 1");
            case 12 ->
                "SELECT count(*)" + from + " JOIN (SELECT " + text(2) + " AS t FROM " + table + ") b ON b.t = " + text;
            case 13 -> "SELECT " + list(pick(1, 40, 1600), _ -> constant()) + pick("", from);
            case 14 -> "SELECT max(t) FROM (VALUES " + list(pick(10, 3000), _ -> "(" + constant() + ")") + ") v(t)";
            case 15 -> "SELECT count(*)" + from + " WHERE body IN (" + list(pick(10, 3000), _ -> constant()) + ")";
            case 16 ->
                "SELECT " + pick("", "DISTINCT ") + list(pick(1, 200), _ -> number()) + from + pick("", " ORDER BY 1");
            case 17 -> "SELECT length(concat(" + repeated(pick(20, 90), pick("body", "k", "k || n")) + "))" + from;
            case 18 ->
                "SELECT "
                        + list(
                                pick(2, 60),
                                i -> "(SELECT max(body) FROM " + pick("wide", "huge") + " WHERE n > -" + i + ")")
                        + from;
            case 19 -> doubled(pick(10, 16), from);
            case 20 ->
                "SELECT a.k, b.k, c.body FROM tiny a, tiny b, " + table + " c"
                        + pick(" ORDER BY 2, 1", " GROUP BY 1, 2, 3");
            case 21 ->
                "SELECT count(*)" + from + " WHERE n IN (" + list(pick(100_000, 900_000), Integer::toString) + ")";
            default ->
                "SELECT count(*)" + from + " WHERE n IN ("
                        + list(pick(10, 20_000), i -> (i + 1) + pick("e131000", "e-16000")) + ")";
        };
    }

    /** What keeps the documents of {@code changing} after their flush: a slow scan, or the projection that look-ups bring about. */
    String nextOnChanges() {
        return pick(
                "SELECT count(*) FROM changing WHERE repeat('x', 2000000 + n::int) ~ '(x?x?x?){300}y'",
                "SELECT " + pick("n", "length(body)") + " FROM changing WHERE k = 'k" + random.nextInt(60) + "'",
                "SELECT count(*) FROM changing a JOIN tiny b ON a.k = b.k WHERE b.n < " + random.nextInt(60),
                "SELECT count(*) FROM changing WHERE match(body, 'w" + random.nextInt(60) + "')");
    }

    /** One statement for each loop whose length a client chooses. Unless it is stopped, most would run for minutes or hours. */
    List<String> endless() {
        String count = "SELECT count(*) FROM " + pick("tiny", "wide") + " WHERE ";
        String xs = "repeat('x', " + pick(2_000_000, 5_000_000) + " + n::int)";
        return List.of(
                count + xs + " LIKE '%' || repeat('x_', 500000) || 'y%xx'",
                count + xs + " ~ '(x?x?x?){300}y'",
                count + "translate(" + xs + ", repeat('y', 1000000), '') = k",
                count + "k ~ ('(' || repeat('a', 900) || n || '){1000}')",
                count + "n IN (" + list(2000, i -> "power(9.99, " + (130_000 - i) + ")") + ")",
                "EXPLAIN " + count + "n IN (" + list(2000, i -> "power(9.99, " + (130_000 - i) + ")") + ")",
                "SELECT sum(" + pick("ln(n + 2 + 1e-1000)", "exp(5999 + n * 1e-1000)") + ") FROM tiny",
                "SELECT count(DISTINCT (n + 1) * 1e131000) FROM tiny",
                "SELECT n FROM tiny ORDER BY " + list(90_000, i -> "n + " + i),
                "SELECT " + "(".repeat(45) + "(n > 0)" + " IN (SELECT true))".repeat(45) + " FROM tiny");
    }

    /** One that is costly to read, to compile or to match, or that reads for long what is being written. */
    String nextSlow() {
        String from = " FROM " + pick("tiny", "wide", "huge", "changing", "changing0", "changing1");
        String literal = "'" + pick("x", "€", "x_").repeat(pick(100_000, 4_000_000)) + "'";
        return switch (random.nextInt(7)) {
            case 0 -> "SELECT count(*)" + from + " WHERE body LIKE '%' || repeat('x_', " + size() + ") || 'x'";
            case 1 -> "SELECT count(*)" + from + " WHERE _source ~ '" + pick("(.{90}){90}!", "(x| |y)*!") + "'";
            case 2 -> "SELECT " + list(pick(10, 1600), i -> "k ~ '(x{90}){90}" + i + "'") + from;
            case 3 -> "SELECT max(length(translate(" + text(1) + ", " + constant() + ", '😀')))" + from;
            case 4 -> "SELECT count(*)" + from + " WHERE body " + pick("=", "LIKE", "ILIKE") + " " + literal;
            case 5 ->
                "SELECT count(*)" + from + " WHERE match(body, '" + list(pick(1000, 800_000), i -> "w" + i) + "')";
            default -> "SELECT max(md5(" + text(2) + "))" + from;
        };
    }

    /** One of arrays, sets of rows, windows, grouping sets, recursion, or the functions that match and format. */
    String nextAnalytic() {
        String from = " FROM " + pick("tiny", "tiny", "wide", "huge") + " a";
        String many = pick(
                from,
                from,
                " FROM (SELECT i AS n, 'k' || i % 1000 AS k, 'x' AS body, '1' AS _source FROM generate_series(1, "
                        + size() + ") i) a");
        String text = text(random.nextInt(2));
        String value = pick(text, text, "n", "n::float8", number());
        String array = pick(
                "string_to_array(" + text + ", " + pick("NULL", "'x'", "' '") + ")",
                "regexp_split_to_array(" + text + ", '')",
                "('{' || repeat('1,', " + size() + ") || n || '}')::" + pick("int[]", "text[]", "numeric[]"),
                "ARRAY[" + repeated(pick(3, 1000), text) + "]",
                "ARRAY(SELECT " + value + many + ")");
        String frame = " OVER (" + pick("", "PARTITION BY n % 3 ") + "ORDER BY n "
                + pick("", "ROWS 3 PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING EXCLUDE TIES") + ")";
        return switch (random.nextInt(17)) {
            case 0 ->
                "SELECT " + pick("", "DISTINCT ") + "(" + array + ")"
                        + pick("", "::text", "::text[]", " || " + array, "[2:]") + from;
            case 1 ->
                "SELECT " + pick("count(*)", "e, k", "max(e::text || k)", "count(DISTINCT (e, n))", "DISTINCT x")
                        + " FROM (SELECT *, " + array + " AS x" + from + ") t, unnest(x) e";
            case 2 ->
                "SELECT count(*)" + from + " WHERE "
                        + (random.nextInt(4) == 0
                                ? "k !~ ALL (string_to_array(body, NULL))"
                                : pick("k = ANY", "body LIKE ANY", "ARRAY[k] <@") + " (" + array + "::text[])");
            case 3 ->
                "SELECT " + list(pick(1, 60), i -> "array_agg(" + value + pick("", " ORDER BY n + " + i) + ")") + many
                        + pick("", " GROUP BY k", " GROUP BY n");
            case 4 ->
                "SELECT string_agg(" + text + ", " + pick("','", "body", constant()) + ")" + many
                        + pick("", " GROUP BY n % 7");
            case 5 ->
                "SELECT " + pick("mode()", "percentile_disc(0.5)") + " WITHIN GROUP (ORDER BY " + value + ")" + many;
            case 6 ->
                "SELECT " + list(pick(1, 300), i -> "stddev(" + pick("n", number()) + " + " + i + ")") + many
                        + pick("", " GROUP BY n");
            case 7 ->
                "SELECT "
                        + pick(
                                "array_agg(" + value + ")",
                                "string_agg(" + text + ", ',')",
                                "max(" + value + ")",
                                "lag(" + value + ")")
                        + pick(frame, " OVER ()") + many;
            case 8 ->
                "SELECT "
                        + list(
                                pick(1, 400),
                                i -> pick("sum(", "variance(") + pick("n", number()) + " + " + i + ")" + frame)
                        + many;
            case 9 ->
                "SELECT * FROM (SELECT body, "
                        + list(pick(1, 100), i -> "rank() OVER (PARTITION BY k ORDER BY n + " + i + ") AS r" + i) + many
                        + ") t WHERE r0 < 3";
            case 10 ->
                "SELECT max(" + value + ")" + many + " GROUP BY " + pick("CUBE (", "ROLLUP (")
                        + list(pick(3, 12, 300, 4000), i -> pick("n + ", "k || ") + i) + ", body)";
            case 11 ->
                "WITH RECURSIVE r(t, d) AS (SELECT " + text + ", 0" + from + pick(" UNION ", " UNION ALL ") + "SELECT "
                        + pick("t", "t || t", "t || d") + ", d + 1 FROM r"
                        + pick("", ", tiny", " JOIN tiny ON n = d % 9") + ") SELECT " + pick("count(*)", "t", "max(t)")
                        + " FROM r";
            case 12 ->
                "SELECT regexp_replace(" + text + ", " + pattern() + ", " + pick("'\\&\\&\\1'", "body", constant())
                        + ", 'g')" + from;
            case 13 ->
                "SELECT "
                        + list(
                                pick(1, 200),
                                _ -> pick("regexp_count(", "regexp_match(", "regexp_matches(", "regexp_split_to_table(")
                                        + text + ", " + pattern() + ")")
                        + from;
            case 14 ->
                "SELECT "
                        + pick(
                                "to_char(now(), " + text,
                                "to_char(now(), repeat('Month', " + size() + ")",
                                "to_char(" + number() + ", repeat('9', " + size() + ")",
                                "to_date(body, repeat('x', " + size() + ")")
                        + ")" + from;
            case 15 ->
                "SELECT "
                        + list(
                                pick(1, 200),
                                _ -> pick(
                                        "_source ->> 'body'",
                                        "_source -> 'n'",
                                        "('[' || repeat('1,', " + size() + ") || '1]') ->> -1"))
                        + from;
            default -> "SELECT " + text + from + pick(" INTERSECT ALL ", " EXCEPT ALL ") + "SELECT body" + many;
        };
    }

    private String pattern() {
        return pick("''", "'x'", "'(x*)'", "'x*y|x'", "'(x{90}){90}'", "repeat('(x*)', 240)");
    }

    private String text(int depth) {
        if (depth == 0) {
            return pick("k", "body", "body", "_source");
        }
        String inner = text(depth - 1);
        return switch (random.nextInt(9)) {
            case 0 -> "repeat(" + inner + ", " + size() + ")";
            case 1 -> pick("lpad(", "rpad(") + inner + ", " + size() + ", " + pick("'x'", "'😀'", "k") + ")";
            case 2 ->
                "replace(" + inner + ", " + pick("'x'", "' '", "'1'") + ", "
                        + pick("''", "'xxxxxxxx'", "body", constant()) + ")";
            case 3 -> "(" + inner + " || " + pick(constant(), text(depth - 1)) + ")";
            case 4 -> pick("upper(", "reverse(", "initcap(", "md5(") + inner + ")";
            case 5 -> "concat_ws(" + inner + ", " + repeated(pick(3, 80), "n") + ")";
            case 6 -> "split_part(" + inner + ", " + pick("'x'", "' '") + ", -2)";
            case 7 -> "CASE WHEN n % 1000 = 999 THEN " + constant() + " || k ELSE " + inner + " END";
            default -> "(" + number() + ")::text";
        };
    }

    private String condition() {
        String text = text(random.nextInt(3));
        return pick(
                text + " LIKE '%needle%'",
                "k ILIKE " + text,
                text + " = " + constant(),
                text + " IS NULL",
                "match(body, 'needle w7')",
                text + " IN (SELECT body FROM wide)",
                "(" + text + ")::bigint > 0");
    }

    private String number() {
        return pick("n * 1e131000", "(n + 1e60000) * 1e60000", "n + 1e-16000", "power(10::numeric, 20000) + n");
    }

    private String constant() {
        return "repeat(" + pick("'x'", "'é€'") + ", " + size() + ")";
    }

    /** Each level doubles the text. */
    private static String doubled(int levels, String from) {
        String query = "SELECT body AS t" + from;
        for (int level = 0; level < levels; level++) {
            query = "SELECT t || t AS t FROM (" + query + ") d";
        }
        return query;
    }

    private int size() {
        return pick(3, 200, 5_000, 100_000, 1_000_000, 10_000_000, 30_000_000, 2_000_000_000);
    }

    private static String repeated(int count, String item) {
        return String.join(", ", Collections.nCopies(count, item));
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(", "));
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
