package io.cutline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ObjectArrays;
import io.cutline.core.ErrorCode;
import io.cutline.core.expr.value.Words;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.http.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes a condition on one scope of one query. Where a document does not match, the condition is false or NULL. */
final class QueryDsl {
    private static final int MAX_CLAUSES = 1024;
    private static final int MAX_DEPTH = 30;
    private static final String KINDS =
            "bool, constant_score, exists, ids, match, match_all, match_none, nested, prefix, range, term, terms and wildcard";
    private static final Set<String> NEVER_NULL = Set.of("exists", "ids", "nested");
    private static final Set<String> ABOUT_RELEVANCE = Set.of(
            "boosting",
            "dis_max",
            "distance_feature",
            "function_score",
            "more_like_this",
            "rank_feature",
            "script_score");
    private static final Pattern LEAST = Pattern.compile("(-?)(\\d{1,6})(%?)");

    /** @param ranks whether OpenSearch would score its matches differently */
    record Condition(Sql sql, boolean ranks) {}

    private final Instant now;
    private int clauses;
    private int depth;

    private QueryDsl(Instant now) {
        this.now = now;
    }

    /** For each of the targets, in their order. No query at all matches everything. */
    static List<Condition> compile(JsonNode query, Targets targets, Reading reading) {
        List<Condition> conditions = new ArrayList<>();
        long size = 0;
        for (Scope scope : targets.scopes().toList()) {
            conditions.add(
                    query.isMissingNode() ? unranked(Sql.TRUE) : new QueryDsl(reading.now()).query(query, scope));
            size = Sql.checkedSize(size + conditions.getLast().sql().size());
        }
        return conditions;
    }

    private static Condition unranked(Sql sql) {
        return new Condition(sql, false);
    }

    /** A boost changes only scores. */
    private static Options options(JsonNode body, String kind, String... keys) {
        return Options.of(body, "[" + kind + "]", ObjectArrays.concat(keys, "boost"));
    }

    private void count(int more) {
        clauses += more;
        if (clauses > MAX_CLAUSES) {
            throw ErrorCode.TOO_COMPLEX.error("a query may have ", MAX_CLAUSES, " clauses and words");
        }
    }

    private Condition query(JsonNode query, Scope scope) {
        count(1);
        if (++depth > MAX_DEPTH) {
            throw ErrorCode.TOO_COMPLEX.error("a query may nest ", MAX_DEPTH, " levels deep");
        }
        var only = Options.single(query, "a query");
        Condition condition = query(only.getKey(), only.getValue(), scope);
        depth--;
        return condition;
    }

    private Condition query(String kind, JsonNode body, Scope scope) {
        return switch (kind) {
            case "match_all", "match_none" -> {
                options(body, kind);
                yield unranked(kind.equals("match_all") ? Sql.TRUE : Sql.FALSE);
            }
            case "bool" ->
                bool(
                        options(
                                body,
                                kind,
                                "must",
                                "filter",
                                "should",
                                "must_not",
                                "minimum_should_match",
                                "adjust_pure_negative"),
                        scope);
            case "constant_score" ->
                unranked(query(options(body, kind, "filter").get("filter"), scope)
                        .sql());
            case "exists" ->
                unranked(Sql.any(Lists.map(
                        scope.fieldsAt(options(body, kind, "field").required("field")), Comparisons::exists)));
            case "nested" -> nested(options(body, kind, "path", "query", "score_mode", "ignore_unmapped"), scope);
            case "ids" -> terms("_id", options(body, kind, "values").get("values"), scope);
            case "terms" -> {
                ObjectNode rest = Json.object().setAll(Json.asObject(body, "[terms]"));
                var field = Options.single(rest.path("boost").isNumber() ? rest.without("boost") : rest, "[terms]");
                yield terms(field.getKey(), field.getValue(), scope);
            }
            case "term" -> onField(kind, body, scope, this::term, "value", "case_insensitive");
            case "prefix" ->
                onField(
                        kind,
                        body,
                        scope,
                        (field, given) -> unranked(Comparisons.prefix(field, given)),
                        "value",
                        "case_insensitive",
                        "rewrite");
            case "wildcard" ->
                onField(
                        kind,
                        body,
                        scope,
                        (field, given) -> unranked(Comparisons.wildcard(field, given)),
                        "value",
                        "wildcard",
                        "case_insensitive",
                        "rewrite");
            case "range" ->
                onField(
                        kind,
                        body,
                        scope,
                        (field, given) -> unranked(Comparisons.range(field, given, now)),
                        "gte",
                        "gt",
                        "lte",
                        "lt",
                        "from",
                        "to",
                        "include_lower",
                        "include_upper",
                        "format",
                        "time_zone");
            case "match" ->
                onField(
                        kind,
                        body,
                        scope,
                        this::match,
                        "query",
                        "operator",
                        "minimum_should_match",
                        "zero_terms_query",
                        "lenient",
                        "prefix_length",
                        "max_expansions",
                        "fuzzy_transpositions",
                        "auto_generate_synonyms_phrase_query");
            default ->
                throw Options.unsupported(
                        "the query [" + kind + "]",
                        ABOUT_RELEVANCE.contains(kind)
                                ? "it needs relevance, and hits have no scores"
                                : "there are " + KINDS);
        };
    }

    /** @param keys a value that stands in place of the options is that of the first, except in a range */
    private static Condition onField(
            String kind, JsonNode body, Scope scope, BiFunction<Field, Options, Condition> condition, String... keys) {
        var only = Options.single(body, "[" + kind + "]");
        JsonNode given = only.getValue();
        Options options = options(
                given.isObject() || kind.equals("range") ? given : Json.object().set(keys[0], given), kind, keys);
        // The others keep only some of the terms that fit, or rank by them.
        options.oneOf("rewrite", "constant_score", "constant_score_boolean");
        return scope.queried(only.getKey())
                .map(field -> condition.apply(field, options))
                .orElse(unranked(Sql.FALSE));
    }

    private Condition bool(Options bool, Scope scope) {
        bool.oneOf("adjust_pure_negative", "true");
        List<Condition> must = queries(bool.get("must"), scope);
        List<Condition> should = queries(bool.get("should"), scope);
        List<Sql> all =
                new ArrayList<>(Lists.map(Lists.concat(must, queries(bool.get("filter"), scope)), Condition::sql));
        int least = Math.max(least(bool, should.size()), all.isEmpty() && !should.isEmpty() ? 1 : 0);
        all.add(all.isEmpty() && should.isEmpty() ? Sql.TRUE : atLeast(least, Lists.map(should, Condition::sql)));
        for (JsonNode excluded : Json.oneOrMany(bool.get("must_not"))) {
            Sql sql = query(excluded, scope).sql();
            all.add(Sql.of(NEVER_NULL.contains(excluded.fieldNames().next()) ? "NOT (?)" : "(?) IS NOT TRUE", sql));
        }
        return new Condition(
                Sql.all(all),
                least < should.size() || Lists.concat(must, should).stream().anyMatch(Condition::ranks));
    }

    private Condition nested(Options nested, Scope outer) {
        String path = nested.required("path");
        String scoring = nested.oneOf("score_mode", "avg", "max", "min", "sum", "none");
        Optional<Scope> elements = outer.inside(path);
        if (elements.isEmpty() && nested.flag("ignore_unmapped", false)) {
            return unranked(Sql.FALSE);
        } else if (elements.isEmpty()) {
            throw ErrorCode.UNDEFINED_COLUMN.error(
                    "index [", outer.index().name(), "] has no nested field [", path, "] in this place");
        }
        Condition each = query(nested.get("query"), elements.get());
        return new Condition(
                elements.get().anyIn(outer, each.sql()),
                scoring.equals("sum") || (each.ranks() && !scoring.equals("none")));
    }

    private List<Condition> queries(JsonNode some, Scope scope) {
        return Lists.map(Json.oneOrMany(some), query -> query(query, scope));
    }

    /** What {@code minimum_should_match} makes of so many clauses. */
    private static int least(Options options, int optional) {
        String given = options.text("minimum_should_match").orElse("0");
        Matcher parts = LEAST.matcher(given.strip());
        if (!parts.matches()) {
            throw Options.unsupported("[minimum_should_match: " + given + "]", "give a number or a percentage");
        }
        int number = Integer.parseInt(parts.group(2));
        int count = parts.group(3).isEmpty() ? number : optional * number / 100;
        return parts.group(1).isEmpty() || number == 0 ? count : Math.max(0, optional - count);
    }

    private static Sql atLeast(int least, List<Sql> conditions) {
        if (least == 0 || least > conditions.size()) {
            return least == 0 ? Sql.TRUE : Sql.FALSE;
        } else if (least == 1 || least == conditions.size()) {
            return least == 1 ? Sql.any(conditions) : Sql.all(conditions);
        }
        // The first lets the shards look the candidates up.
        return Sql.all(List.of(Sql.any(conditions), Sql.of("? >= ?", countOf(conditions), Sql.number(least))));
    }

    /** By halves, since a chain of sums would nest too deeply. */
    private static Sql countOf(List<Sql> conditions) {
        int half = conditions.size() / 2;
        return half == 0
                ? Sql.of("CASE WHEN ? THEN 1 ELSE 0 END", conditions.getFirst())
                : Sql.of(
                        "(? + ?)",
                        countOf(conditions.subList(0, half)),
                        countOf(conditions.subList(half, conditions.size())));
    }

    private Condition terms(String name, JsonNode values, Scope scope) {
        if (!values.isArray()) {
            throw Options.unsupported(
                    "a look-up of the terms of [" + name + "], or anything but an array of them,", "join in SQL");
        }
        int most = scope.index().settings().maxTermsCount();
        if (values.size() > most) {
            throw ErrorCode.TOO_MANY_TERMS.error(
                    "[", name, "] has ", values.size(), " terms, and max_terms_count is ", most);
        }
        values.forEach(value -> Options.scalar(value, name));
        return unranked(scope.queried(name)
                .map(field -> Comparisons.isAnyOf(
                        field, values.valueStream().map(field::spelling).toList(), now))
                .orElse(Sql.FALSE));
    }

    private Condition term(Field field, Options term) {
        String value = field.spelling(term.get("value"));
        return term.flag("case_insensitive", false)
                ? unranked(Comparisons.equalsInAnyCase(field, value))
                : new Condition(Comparisons.isAnyOf(field, List.of(value), now), field.kind() == Field.Kind.WORDS);
    }

    private Condition match(Field field, Options match) {
        String text = field.spelling(match.get("query"));
        boolean needsAll = match.oneOf("operator", "or", "and").equals("and");
        boolean allIfEmpty = match.oneOf("zero_terms_query", "none", "all").equals("all");
        match.oneOf("lenient", "false");
        if (field.kind() != Field.Kind.WORDS) {
            return unranked(Comparisons.isAnyOf(field, List.of(text), now));
        }
        List<Sql> words = new ArrayList<>();
        Words.anyMatch(text, word -> {
            count(1);
            return !words.add(Comparisons.hasAnyWord(field, word));
        });
        if (words.isEmpty()) {
            return unranked(allIfEmpty ? Sql.TRUE : Sql.FALSE);
        } else if (needsAll && words.size() > 1 && least(match, 0) > 0) {
            throw Options.unsupported(
                    "[minimum_should_match] beside [operator: and]", "in OpenSearch that matches nothing");
        }
        int least = needsAll || words.size() == 1 ? words.size() : least(match, words.size());
        return new Condition(least <= 1 ? Comparisons.hasAnyWord(field, text) : atLeast(least, words), true);
    }
}
