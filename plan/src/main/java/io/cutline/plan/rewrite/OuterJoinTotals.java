package io.cutline.plan.rewrite;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Folding;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Aggregates over a left or anti join without looking for the rows that have no partner, which no join index can find. Those rows are
 * all the left side's, less those of a semi join. So counts and sums of whole numbers are taken of each of those <i>terms</i>, and of
 * the inner join, and then added up. Each term is a plain scan or a join by numbers. See {@code journal/totals-by-subtraction.md}.
 */
public final class OuterJoinTotals {
    /** Each of a chain's joins adds terms that repeat the joins below it. */
    private static final int MOST_JOINS = 4;

    private static final Expr ZERO = new Expr.Literal(Type.BIGINT, 0L);

    private final Plan.Aggregate aggregate;
    private final List<Type> types;
    private final List<Term> terms;

    /** For each column that follows the groups in a term's totals, its value in each term, and the call that adds those up. */
    private final List<List<Total>> totals = new ArrayList<>();

    private final List<AggregateCall> sums = new ArrayList<>();

    /** Some rows, and the columns over them that stand for those of the plan that was split. */
    private record Term(Plan rows, List<Expr> values, boolean negative) {
        static Term of(Plan rows, boolean negative) {
            return new Term(rows, ScanSite.refs(rows.types(), 0), negative);
        }

        Term padded(List<Type> types) {
            return new Term(
                    rows, Lists.concat(values, Lists.map(types, type -> new Expr.Literal(type, null))), negative);
        }

        Expr read(Expr expr) {
            return Folding.fold(Exprs.substitute(expr, values));
        }

        boolean isNull(int column) {
            return values.get(column) instanceof Expr.Literal literal && literal.value() == null;
        }

        Plan plan() {
            return new Plan.Project(rows, values);
        }
    }

    /** What a term gives for a call, or else its result over no rows. */
    private record Total(Optional<AggregateCall> call, Expr ofNone) {}

    private OuterJoinTotals(Plan.Aggregate aggregate, List<Term> terms) {
        this.aggregate = aggregate;
        this.terms = terms;
        types = aggregate.input().types();
    }

    /**
     * A plan that gives the aggregate's rows, and no longer has the topmost of its outer joins that pays. Empty if there is none, or if a
     * call cannot be made of terms.
     *
     * @param copied is told each scan, and then one of the new plan that has the same rows
     */
    public static Optional<Plan> of(
            Plan.Aggregate aggregate, Predicate<Plan.Join> pays, BiConsumer<Plan.Scan, Plan.Scan> copied) {
        List<Type> types = aggregate.input().types();
        // A row that is taken away again must not be the one that spells its group.
        boolean spelled = aggregate.groupBy().stream()
                .anyMatch(column -> types.get(column).hasSpellings());
        return spelled || !isChain(aggregate.input(), MOST_JOINS)
                ? Optional.empty()
                : split(aggregate.input(), pays)
                        .flatMap(terms -> new OuterJoinTotals(aggregate, terms).plan())
                        .map(new Trimmer(new HashSet<>(), copied)::trim);
    }

    /** Whether it is a scan, and scans that are left or anti joined to it. Those give the same rows each time they are read. */
    private static boolean isChain(Plan plan, int mostJoins) {
        return switch (plan) {
            case Plan.Scan _ -> true;
            case Plan.Project project -> isChain(project.input(), mostJoins);
            case Plan.Filter filter -> isChain(filter.input(), mostJoins);
            case Plan.Join join ->
                (join.kind() == Kind.LEFT || join.kind() == Kind.ANTI)
                        && mostJoins > 0
                        && isChain(join.right(), 0)
                        && isChain(join.left(), mostJoins - 1);
            default -> false;
        };
    }

    /** What lies above the join will also meet rows that are taken away again, and so must not be able to fail on them. */
    private static Optional<List<Term>> split(Plan plan, Predicate<Plan.Join> pays) {
        return switch (plan) {
            case Plan.Project project
            when project.columns().stream()
                    .allMatch(value -> !Exprs.canFail(value) || meetsEveryRow(value, project.input())) ->
                each(
                        split(project.input(), pays),
                        term -> new Term(term.rows, Lists.map(project.columns(), term::read), term.negative));
            case Plan.Filter filter
            when !Exprs.canFail(filter.condition()) ->
                each(
                        split(filter.input(), pays),
                        term -> new Term(
                                new Plan.Filter(term.rows, term.read(filter.condition())), term.values, term.negative));
            case Plan.Join join
            when join.keys().size() == 1 && join.residual().equals(Expr.TRUE) && pays.test(join) ->
                Optional.of(termsOf(join));
            case Plan.Join join
            when !Exprs.canFail(join.residual()) ->
                each(
                        split(join.left(), pays),
                        term -> Term.of(
                                new Plan.Join(join.kind(), term.plan(), join.right(), join.keys(), join.residual()),
                                term.negative));
            default -> Optional.empty();
        };
    }

    /** Whether the value reads only the first scan's columns, and every row of that scan gets as far as the plan's output. */
    private static boolean meetsEveryRow(Expr value, Plan plan) {
        return switch (plan) {
            case Plan.Scan _ -> true;
            case Plan.Project project -> meetsEveryRow(Exprs.substitute(value, project.columns()), project.input());
            case Plan.Join join ->
                join.kind() == Kind.LEFT
                        && Exprs.columns(value).length() <= join.left().types().size()
                        && meetsEveryRow(value, join.left());
            default -> false;
        };
    }

    private static Optional<List<Term>> each(Optional<List<Term>> terms, Function<Term, Term> change) {
        return terms.map(all -> Lists.map(all, change));
    }

    private static List<Term> termsOf(Plan.Join join) {
        Function<Kind, Plan> as = kind -> new Plan.Join(kind, join.left(), join.right(), join.keys(), Expr.TRUE);
        Term all = Term.of(join.left(), false);
        Term matched = Term.of(as.apply(Kind.SEMI), true);
        List<Type> padding = join.right().types();
        // The joins come first, so that little is wasted if a node declines their numbers.
        return join.kind() == Kind.ANTI
                ? List.of(matched, all)
                : List.of(Term.of(as.apply(Kind.INNER), false), matched.padded(padding), all.padded(padding));
    }

    private Optional<Plan> plan() {
        int groups = aggregate.groupBy().size();
        Ref rows = addUp(new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1));
        List<Expr> results = new ArrayList<>(ScanSite.refs(aggregate.types().subList(0, groups), 0));
        for (AggregateCall call : aggregate.calls()) {
            Optional<Expr> result = isOfOneTerm(call) ? Optional.of(addUp(call)) : subtracted(call);
            if (result.isEmpty()) {
                return Optional.empty();
            }
            results.add(result.get());
        }
        Plan union = new Plan.UnionAll(Lists.map(Trimmer.first(terms.size()), this::totalsOf));
        Plan added = new Plan.Aggregate(union, Trimmer.first(groups), sums);
        Plan present = groups == 0 ? added : new Plan.Filter(added, Exprs.compare(Op.GT, rows, ZERO));
        return Optional.of(new Plan.Project(present, results));
    }

    /** Whether it skips all the rows but one term's, as a call on a column of the right side does. It may then be of any kind. */
    private boolean isOfOneTerm(AggregateCall call) {
        List<Term> meeting = Lists.filter(terms, term -> !skips(call, term));
        return meeting.size() == 1 && !meeting.getFirst().negative;
    }

    private static boolean skips(AggregateCall call, Term term) {
        return call.args().size() == 1
                && call.kind() != AggregateCall.Kind.ARRAY_AGG
                && term.isNull(call.args().getFirst());
    }

    /** Doubles would lose a small difference of large sums, and a numeric sum's scale is that of all its rows. */
    private Optional<Expr> subtracted(AggregateCall call) {
        if (call.distinct() || call.merges()) {
            return Optional.empty();
        } else if (call.kind() == AggregateCall.Kind.COUNT) {
            return Optional.of(addUp(call));
        } else if ((call.kind() != AggregateCall.Kind.SUM && call.kind() != AggregateCall.Kind.AVG)
                || !types.get(call.args().getFirst()).isInteger()) {
            return Optional.empty();
        }
        Ref count = addUp(new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, call.args(), false, call.filter()));
        Ref sum = addUp(new AggregateCall(AggregateCall.Kind.SUM, Type.NUMERIC, call.args(), false, call.filter()));
        Expr result = call.kind() == AggregateCall.Kind.AVG
                ? Exprs.call(Op.DIVIDE, Type.NUMERIC, sum, Exprs.call(Op.CAST, Type.NUMERIC, count))
                : call.type() == Type.NUMERIC ? sum : Exprs.call(Op.CAST, call.type(), sum);
        return Optional.of(Terms.onlyIf(Exprs.compare(Op.GT, count, ZERO), result));
    }

    /** Has each term give this call's result, and gives the column in which those come together. */
    private Ref addUp(AggregateCall call) {
        boolean counts = call.kind() == AggregateCall.Kind.COUNT;
        Expr ofNone = counts ? ZERO : new Expr.Literal(call.type(), null);
        List<Total> each =
                Lists.map(terms, term -> new Total(skips(call, term) ? Optional.empty() : Optional.of(call), ofNone));
        if (!totals.contains(each)) {
            var kind = counts || !isOfOneTerm(call) ? AggregateCall.Kind.SUM : AggregateCall.Kind.ANY_VALUE;
            sums.add(new AggregateCall(
                    kind, call.type(), List.of(aggregate.groupBy().size() + totals.size()), false, -1));
            totals.add(each);
        }
        return new Ref(aggregate.groupBy().size() + totals.indexOf(each), call.type());
    }

    /** A term does not group by what is constant in it, such as the columns of the right side that it lacks. */
    private Plan totalsOf(int position) {
        Term term = terms.get(position);
        List<Integer> varying = Lists.filter(aggregate.groupBy(), column -> !Terms.isConstant(term.values.get(column)));
        List<Expr> columns = new ArrayList<>(Lists.map(
                aggregate.groupBy(),
                column -> varying.contains(column)
                        ? new Ref(varying.indexOf(column), types.get(column))
                        : term.values.get(column)));
        List<AggregateCall> calls = new ArrayList<>();
        for (List<Total> column : totals) {
            Total total = column.get(position);
            if (total.call.isEmpty()) {
                columns.add(total.ofNone);
                continue;
            }
            Ref result = new Ref(varying.size() + calls.size(), total.ofNone.type());
            calls.add(total.call.get());
            columns.add(term.negative ? Exprs.call(Op.NEGATE, result.type(), result) : result);
        }
        return new Plan.Project(new Plan.Aggregate(term.plan(), varying, calls), columns);
    }
}
