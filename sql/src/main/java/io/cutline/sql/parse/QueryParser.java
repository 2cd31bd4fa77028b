package io.cutline.sql.parse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.ErrorCode;
import io.cutline.sql.parse.Query.Alias;
import io.cutline.sql.parse.Query.Body;
import io.cutline.sql.parse.Query.From;
import io.cutline.sql.parse.Query.JoinOn;
import io.cutline.sql.parse.Query.JoinType;
import io.cutline.sql.parse.Query.SetOperator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Parses queries and their clauses. */
final class QueryParser {
    private static final Set<String> ENDS_SELECT_LIST =
            Tokens.words("from where group having window order limit offset fetch for union intersect except into )");

    private final Tokens tokens;
    private final TermParser terms;
    private final Map<Spelling, Query> subqueries = new HashMap<>();
    private final List<String> tablesNamed = new ArrayList<>();

    QueryParser(Tokens tokens) {
        this.tokens = tokens;
        this.terms = new TermParser(tokens, this::subquery);
    }

    Query query() {
        int level = tokens.descend();
        int namedBefore = tablesNamed.size();
        List<Query.With> with = List.of();
        if (tokens.accept("with")) {
            boolean recursive = tokens.accept("recursive");
            with = tokens.list(() -> with(recursive, namedBefore));
        }
        Body body = unions();
        int at = tokens.at();
        List<Query.Order> orderBy = terms.orderBy();
        Term offset = offset();
        Term limit = limit();
        boolean withTies = limit != null
                && tokens.takenSince(tokens.mark() - 2).getFirst().is("with")
                && tokens.takenSince(tokens.mark() - 1).getFirst().is("ties");
        if (withTies
                && orderBy.isEmpty()
                && !(body instanceof Query.Nested(Query inner)
                        && !inner.orderBy().isEmpty())) {
            throw new SqlException(ErrorCode.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause", at);
        }
        offset = offset == null ? offset() : offset;
        tokens.refuse("FOR UPDATE or FOR SHARE", "for");
        tokens.ascendTo(level);
        // Parentheses change nothing: the clauses outside join those inside, so (SELECT a FROM t LIMIT 2) ORDER BY b
        // sorts first.
        if (body instanceof Query.Nested(Query inner)) {
            return new Query(
                    counted(either("WITH", with, inner.with(), List.of(), at), namedBefore),
                    inner.body(),
                    either("ORDER BY", orderBy, inner.orderBy(), List.of(), at),
                    either("OFFSET", offset, inner.offset(), null, at),
                    either("LIMIT", limit, inner.limit(), null, at),
                    withTies || inner.withTies());
        }
        return new Query(counted(with, namedBefore), body, orderBy, offset, limit, withTies);
    }

    private static <T> T either(String clause, T outer, T inner, T absent, int at) {
        if (Objects.equals(outer, absent)) {
            return inner;
        } else if (Objects.equals(inner, absent)) {
            return outer;
        }
        throw new SqlException(ErrorCode.SYNTAX_ERROR, "multiple " + clause + " clauses not allowed", at);
    }

    /** Subqueries that are spelled alike are one object, which is how GROUP BY recognises one from the select list. */
    private Query subquery() {
        int start = tokens.mark();
        Query query = tokens.inParentheses(this::query);
        return subqueries.computeIfAbsent(new Spelling(tokens.takenSince(start)), _ -> query);
    }

    private Query.With with(boolean recursive, int namedBefore) {
        Alias name = alias();
        if (recursive && tablesNamed.subList(namedBefore, tablesNamed.size()).contains(name.table())) {
            // It would be taken for an index or an outer query of that name.
            throw SqlException.unsupported(
                    "the use of \"" + name.table() + "\" before its place in WITH RECURSIVE", name.at());
        }
        tokens.expect("as");
        if (!tokens.accept("not", "materialized")) {
            tokens.accept("materialized");
        }
        Query query = tokens.inParentheses(this::query);
        tokens.refuse("SEARCH in a recursive query", "search");
        tokens.refuse("CYCLE in a recursive query", "cycle");
        return new Query.With(name, query, recursive, 0);
    }

    private List<Query.With> counted(List<Query.With> definitions, int namedBefore) {
        if (definitions.isEmpty()) {
            return definitions;
        }
        Multiset<String> named = HashMultiset.create(tablesNamed.subList(namedBefore, tablesNamed.size()));
        return definitions.stream()
                .map(with -> new Query.With(
                        with.name(),
                        with.query(),
                        with.recursive(),
                        named.count(with.name().table())))
                .toList();
    }

    private Term offset() {
        if (!tokens.accept("offset")) {
            return null;
        }
        Term offset = terms.term();
        tokens.acceptAny("row", "rows");
        return offset;
    }

    private Term limit() {
        if (tokens.accept("limit")) {
            return tokens.accept("all") ? null : terms.term();
        } else if (!tokens.accept("fetch", "first") && !tokens.accept("fetch", "next")) {
            return null;
        }
        Term count = tokens.sees("row") || tokens.sees("rows") ? new Term.Numeral("1", tokens.at()) : terms.term();
        if (!tokens.accept("row")) {
            tokens.expect("rows");
        }
        if (!tokens.accept("with", "ties")) {
            tokens.expect("only");
        }
        return count;
    }

    private Body unions() {
        Body first = intersections();
        List<Query.Step> steps = new ArrayList<>();
        while (tokens.sees("union") || tokens.sees("except")) {
            int at = tokens.at();
            steps.add(new Query.Step(setOperator(), intersections(), at));
        }
        return steps.isEmpty() ? first : new Query.Compound(first, steps);
    }

    private Body intersections() {
        Body first = operand();
        List<Query.Step> steps = new ArrayList<>();
        while (tokens.sees("intersect")) {
            int at = tokens.at();
            steps.add(new Query.Step(setOperator(), operand(), at));
        }
        return steps.isEmpty() ? first : new Query.Compound(first, steps);
    }

    private SetOperator setOperator() {

        String word = tokens.take().text().toUpperCase(Locale.ROOT);
        if (tokens.accept("all")) {
            return SetOperator.valueOf(word + "_ALL");
        }
        tokens.accept("distinct");
        return SetOperator.valueOf(word);
    }

    private Body operand() {
        Parser.refuseOtherCommands(tokens);
        if (tokens.sees("(")) {
            return new Query.Nested(tokens.inParentheses(this::query));
        } else if (tokens.accept("values")) {
            return new Query.Values(tokens.list(this::row));
        } else if (tokens.accept("table")) {
            List<Query.Item> all = List.of(new Query.Item(new Term.Star(List.of(), tokens.at()), null));
            return new Query.Select(false, List.of(), all, List.of(table()), null, List.of(), null, List.of());
        }
        tokens.expect("select");
        return select();
    }

    private Term.Row row() {
        int at = tokens.at();
        return new Term.Row(terms.termsInParentheses(), at);
    }

    private Body select() {
        List<Term> distinctOn = tokens.accept("distinct", "on") ? terms.termsInParentheses() : List.of();
        boolean distinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
        List<Query.Item> items = endsSelectList() && !distinct ? List.of() : tokens.list(this::item);
        tokens.refuse("SELECT INTO", "into");
        List<From> from = tokens.accept("from") ? tokens.list(this::joins) : List.of();
        Term where = tokens.accept("where") ? terms.term() : null;
        List<Term> groupBy = tokens.accept("group", "by", "all") || tokens.accept("group", "by")
                ? tokens.list(this::groupKey)
                : List.of();
        Term having = tokens.accept("having") ? terms.term() : null;
        List<Query.NamedWindow> windows =
                tokens.accept("window") ? tokens.list(new WindowParser(tokens, terms)::definition) : List.of();
        return new Query.Select(distinct, distinctOn, items, from, where, groupBy, having, windows);
    }

    private boolean endsSelectList() {
        return tokens.atEnd() || tokens.peek().isIn(ENDS_SELECT_LIST);
    }

    private Query.Item item() {
        if (tokens.sees("*")) {
            return new Query.Item(new Term.Star(List.of(), tokens.take().at()), null);
        }
        Term term = terms.term();
        boolean aliased = tokens.accept("as") || (tokens.peek().isWord() && !endsSelectList());
        return new Query.Item(term, aliased ? tokens.label() : null);
    }

    private Term groupKey() {
        tokens.refuse("GROUP BY DISTINCT", "distinct");
        int at = tokens.at();
        if (tokens.accept("grouping", "sets")) {
            int level = tokens.descend();
            List<Term> sets = tokens.inParentheses(() -> tokens.list(this::groupKey));
            tokens.ascendTo(level);
            return new Term.GroupingSets(Term.GroupingSets.Form.LISTED, sets, at);
        } else if (tokens.sees("rollup", "(") || tokens.sees("cube", "(")) {
            var form = Term.GroupingSets.Form.valueOf(tokens.take().text().toUpperCase(Locale.ROOT));
            return new Term.GroupingSets(form, terms.termsInParentheses(), at);
        }
        return tokens.accept("(", ")") ? new Term.Row(List.of(), at) : terms.term();
    }

    private From joins() {
        int level = tokens.descend();
        From from = fromItem();
        while (true) {
            int at = tokens.at();
            boolean cross = tokens.accept("cross");
            boolean natural = !cross && tokens.accept("natural");
            JoinType type = joinType();
            if (type == null && !cross && !natural) {
                tokens.ascendTo(level);
                return from;
            } else if (type == null || (cross && type != JoinType.INNER)) {
                throw tokens.unexpected("\"JOIN\"");
            }
            tokens.descend();
            from = cross || natural
                    ? new Query.Join(
                            type, from, fromItem(), cross ? new Query.Using(List.of()) : new Query.Natural(), at)
                    : new Query.Join(type, from, joins(), joinOn(), at);
        }
    }

    /** Null if no join follows. */
    private JoinType joinType() {
        if (tokens.accept("join") || tokens.accept("inner", "join")) {
            return JoinType.INNER;
        } else if (!tokens.sees("left") && !tokens.sees("right") && !tokens.sees("full")) {
            return null;
        }
        JoinType type = JoinType.valueOf(tokens.take().text().toUpperCase(Locale.ROOT));
        tokens.accept("outer");
        tokens.expect("join");
        return type;
    }

    private JoinOn joinOn() {
        if (tokens.accept("using")) {
            List<String> columns = names();
            tokens.refuse("an alias for USING", "as");
            return new Query.Using(columns);
        }
        tokens.expect("on");
        return new Query.On(terms.term());
    }

    private From fromItem() {
        boolean lateral = tokens.accept("lateral");
        From from;
        if (tokens.seesSubquery()) {
            from = new Query.Derived(tokens.inParentheses(this::query), lateral);
        } else if (seesCall()) {
            from = tableFunction();
        } else {
            from = tokens.sees("(") ? tokens.inParentheses(this::joins) : table();
        }
        from = tokens.accept("as") || tokens.seesName() ? new Query.Aliased(from, alias()) : from;
        tokens.refuse("TABLESAMPLE", "tablesample");
        return from;
    }

    private boolean seesCall() {
        tokens.refuse("ROWS FROM", "rows", "from");
        return tokens.peek().isWord()
                && !tokens.sees("only")
                && tokens.peek(tokens.peek(1).is(".") ? 3 : 1).is("(");
    }

    private From tableFunction() {
        Term term = terms.term();
        if (!(term instanceof Term.Call call)) {
            throw SqlException.unsupported("this expression in FROM", term.at());
        }
        return new Query.TableFunction(call, tokens.accept("with", "ordinality"));
    }

    private From table() {
        tokens.refuse("ONLY with parentheses", "only", "(");
        tokens.accept("only");
        int at = tokens.at();
        boolean isKeywordCall = tokens.peek().isIn(OperandParser.NEED_NO_PARENTHESES);
        List<String> name = new ArrayList<>(List.of(isKeywordCall ? tokens.label() : tokens.name()));
        while (tokens.accept(".")) {
            name.add(tokens.label());
        }
        if (isKeywordCall || tokens.sees("(")) {
            throw SqlException.unsupported("the table function " + name.getLast(), at);
        } else if (tokens.sees("-")) {
            throw tokens.unexpected("double quotes around an index's name that has a dash in it");
        }
        tokens.accept("*");
        tablesNamed.add(name.getLast());
        return new Query.Table(name, at);
    }

    private Alias alias() {
        int at = tokens.at();
        return new Alias(tokens.name(), tokens.sees("(") ? names() : List.of(), at);
    }

    private List<String> names() {
        return tokens.inParentheses(() -> tokens.list(tokens::name));
    }
}
