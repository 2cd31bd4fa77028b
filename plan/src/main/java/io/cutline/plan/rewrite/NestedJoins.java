package io.cutline.plan.rewrite;

import io.cutline.core.data.Column;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Joins a nested table to its own documents inside the scan, so that no row or key leaves its shard for it. An inner join becomes a
 * scan of the elements that also has their documents' columns. A semi or anti join becomes a condition on the documents, and a left join
 * the union of the two.
 *
 * <p>One side, the <em>guest</em>, must be a bare scan. It moves into the scan of the other, the <em>host</em>, past any joins above that.
 */
final class NestedJoins {
    private final ScanSite host;
    private final Plan.Scan guest;

    /** Over the guest's scan. */
    private final List<Expr> guestValues;

    /** Those of the host's scan, and then those of the guest's. */
    private final List<Column> columns;

    /** Over {@link #columns}: the guest's filter, and the join's conditions that need no more, apart from its key. */
    private final List<Expr> inside = new ArrayList<>();

    /** The join's other conditions, over its own columns. */
    private final List<Expr> outside = new ArrayList<>();

    /** The names of the columns of a key that the conditions equate. */
    private final Set<String> equated = new HashSet<>();

    private NestedJoins(ScanSite host, Plan guestPlan, List<Expr> conditions) {
        this.host = host;
        guest = (Plan.Scan) (guestPlan instanceof Plan.Project project ? project.input() : guestPlan);
        guestValues = guestPlan instanceof Plan.Project project ? project.columns() : ScanSite.refs(guest.types(), 0);
        columns = Lists.concat(host.scan().columns(), guest.columns());
        inside.addAll(Exprs.conjuncts(ofGuest(guest.filter())));
        List<Expr> values = Lists.concat(host.values(), Lists.map(guestValues, this::ofGuest));
        List<String> key = Table.keyOf(sharedNesting());
        for (Expr condition : conditions) {
            // A join on the way may be all that keeps a row from a condition that fails on it.
            boolean sinks = Exprs.columns(condition).stream().allMatch(column -> values.get(column) != null)
                    && !(host.isBelowJoin() && Exprs.canFail(Exprs.substitute(condition, values)));
            Optional<String> name =
                    sinks ? equatedBy(Exprs.substitute(condition, values)).filter(key::contains) : Optional.empty();
            name.ifPresent(equated::add);
            if (!sinks) {
                outside.add(condition);
            } else if (name.isEmpty()) {
                inside.add(Exprs.substitute(condition, values));
            }
        }
    }

    /**
     * Empty unless it is such a join. The scans must not have been trimmed.
     *
     * @param condition over the left's columns and then the right's
     */
    static Optional<Plan> fuse(Kind kind, Plan left, Plan right, Expr condition) {
        Optional<Plan> fused = intoLeft(kind, left, right, Exprs.conjuncts(condition));
        if (fused.isPresent() || kind != Kind.INNER || !isBareScan(left) || isBareScan(right)) {
            return fused;
        }
        int leftWidth = left.types().size();
        int rightWidth = right.types().size();
        IntUnaryOperator swapped = column -> column < leftWidth ? column + rightWidth : column - leftWidth;
        return intoLeft(kind, /* left= */ right, /* right= */ left, Exprs.conjuncts(Exprs.remap(condition, swapped)))
                .map(plan -> Trimmer.pick(plan, Lists.map(Trimmer.first(leftWidth + rightWidth), swapped::applyAsInt)));
    }

    private static boolean isBareScan(Plan plan) {
        return (plan instanceof Plan.Project project ? project.input() : plan) instanceof Plan.Scan;
    }

    private static Optional<Plan> intoLeft(Kind kind, Plan left, Plan right, List<Expr> conditions) {
        if (!isBareScan(right)) {
            return Optional.empty();
        }
        int width = left.types().size();
        for (Expr condition : conditions) {
            if (isEquality(condition)) {
                BitSet both = Exprs.columns(condition);
                int own = both.nextSetBit(0);
                int other = both.length() - 1 - width;
                Optional<Plan> fused = own < width && other >= 0
                        ? ScanSite.ofId(right, other)
                                .flatMap(theirs ->
                                        ScanSite.ofId(left, own).filter(site -> areKin(site.scan(), theirs.scan())))
                                .flatMap(site -> new NestedJoins(site, right, conditions).plan(kind))
                        : Optional.empty();
                if (fused.isPresent()) {
                    return fused;
                }
            }
        }
        return Optional.empty();
    }

    private static boolean areKin(Plan.Scan one, Plan.Scan other) {
        return one.index().equals(other.index())
                && !(nestingOf(one).isEmpty() && nestingOf(other).isEmpty());
    }

    private static List<String> nestingOf(Plan.Scan scan) {
        return Column.nestingOf(scan.columns());
    }

    /** A key is never NULL. */
    private static boolean isEquality(Expr condition) {
        return condition instanceof Expr.Call call
                && (call.op() == Op.EQ || call.op() == Op.NOT_DISTINCT)
                && call.args().stream().allMatch(Ref.class::isInstance);
    }

    private Optional<String> equatedBy(Expr condition) {
        if (!isEquality(condition)) {
            return Optional.empty();
        }
        BitSet both = Exprs.columns(condition);
        int own = both.nextSetBit(0);
        int other = both.length() - 1;
        String name = columns.get(own).name();
        return own < hostWidth()
                        && other >= hostWidth()
                        && columns.get(other).name().equals(name)
                ? Optional.of(name)
                : Optional.empty();
    }

    private int hostWidth() {
        return host.scan().columns().size();
    }

    private Expr ofGuest(Expr expr) {
        return Exprs.remap(expr, column -> column + hostWidth());
    }

    /** That of the table whose rows hold the other's, or else that of the documents. */
    private List<String> sharedNesting() {
        return holds(host.scan(), guest)
                ? nestingOf(host.scan())
                : holds(guest, host.scan()) ? nestingOf(guest) : List.of();
    }

    private static boolean holds(Plan.Scan outer, Plan.Scan inner) {
        int depth = nestingOf(outer).size();
        return depth < nestingOf(inner).size()
                && nestingOf(inner).subList(0, depth).equals(nestingOf(outer));
    }

    private Optional<Plan> plan(Kind kind) {
        if (!equated.containsAll(Table.keyOf(sharedNesting())) || (kind != Kind.INNER && !outside.isEmpty())) {
            return Optional.empty();
        }
        boolean guestHolds = holds(guest, host.scan());
        boolean oneHolds = guestHolds || holds(host.scan(), guest);
        return switch (kind) {
            case INNER -> oneHolds ? Optional.of(filtered(host.replacedBy(pairs()))) : Optional.empty();
            case SEMI -> hostRows(true).map(host::replacedBy);
            case ANTI -> hostRows(false).map(host::replacedBy);
            case LEFT ->
                guestHolds && inside.isEmpty()
                        ? Optional.of(host.replacedBy(pairs()))
                        : hostRows(false)
                                .filter(_ -> oneHolds)
                                .map(unmatched ->
                                        host.replacedBy(new Plan.UnionAll(List.of(pairs(), padded(unmatched)))));
            case FULL -> Optional.empty();
        };
    }

    /** The guest has moved below joins that were made without it, and its conditions may be keys of those. */
    private Plan filtered(Plan plan) {
        List<Expr> harmless = Lists.filter(outside, condition -> !Terms.isFragile(condition));
        List<Expr> fragile = Lists.filter(outside, Terms::isFragile);
        Plan rows = plan;
        for (Expr condition : harmless) {
            rows = JoinKeys.narrowed(rows, condition);
        }
        return fragile.isEmpty() ? rows : new Plan.Filter(rows, Exprs.and(fragile));
    }

    /** The columns of the host's scan, and then the guest's values. */
    private Plan pairs() {
        List<String> nesting = nestingOf(holds(guest, host.scan()) ? host.scan() : guest);
        return scan(Lists.map(columns, column -> column.in(nesting)), inside, Lists.map(guestValues, this::ofGuest));
    }

    private Plan padded(Plan.Project rows) {
        return new Plan.Project(
                rows.input(),
                Lists.concat(rows.columns(), Lists.map(guestValues, value -> new Expr.Literal(value.type(), null))));
    }

    /** The rows of the host's scan that have a match, or those that have none. */
    private Optional<Plan.Project> hostRows(boolean matched) {
        List<String> nesting = nestingOf(host.scan());
        Expr condition = Exprs.and(inside);
        if (holds(guest, host.scan())) {
            Expr unmatched = Exprs.not(Exprs.call(Op.COALESCE, Type.BOOLEAN, condition, Expr.FALSE));
            return Optional.of(scan(
                    Lists.map(columns, column -> column.in(nesting)),
                    List.of(matched ? condition : unmatched),
                    List.of()));
        }
        IntPredicate ofElement =
                column -> column >= hostWidth() && columns.get(column).depth() > 0;
        if (nestingOf(guest).size() != 1
                || !sharedNesting().isEmpty()
                || Exprs.anyMatch(condition, node -> node instanceof Expr.Call call && call.op() == Op.ANY_ELEMENT)
                || Exprs.columns(condition).stream()
                        .filter(ofElement)
                        .anyMatch(column -> columns.get(column).type().isArray())) {
            return Optional.empty();
        }
        List<Column> gathered = Lists.map(Trimmer.first(columns.size()), position -> {
            Column column = columns.get(position);
            return (ofElement.test(position) && !column.type().isArray() ? column.gathered() : column).in(nesting);
        });
        Expr each = Exprs.rewrite(
                condition,
                node -> node instanceof Ref ref && ofElement.test(ref.index())
                        ? Exprs.call(
                                Op.EACH,
                                ref.type(),
                                new Ref(ref.index(), ref.type().array()))
                        : node);
        Ref places = new Ref(columns.lastIndexOf(Table.position(nestingOf(guest))), Type.INTEGER_ARRAY);
        Expr any = Exprs.call(Op.ANY_ELEMENT, Type.BOOLEAN, places, each);
        return Optional.of(scan(gathered, List.of(matched ? any : Exprs.not(any)), List.of()));
    }

    /**
     * The host's scan with more conditions, and more values after its columns.
     *
     * @param read what stands for each of {@link #columns}. The scan has each that is used, once
     */
    private Plan.Project scan(List<Column> read, List<Expr> conditions, List<Expr> more) {
        Map<Column, Integer> positions = new LinkedHashMap<>();
        IntUnaryOperator position = column -> positions.computeIfAbsent(read.get(column), _ -> positions.size());
        List<Expr> values = Lists.map(
                Lists.concat(ScanSite.refs(host.scan().types(), 0), more), value -> Exprs.remap(value, position));
        Expr filter = Exprs.remap(Exprs.and(Lists.concat(List.of(host.scan().filter()), conditions)), position);
        // A later join may be by the key of the guest, or test its elements.
        read.stream()
                .filter(column -> column.field().filter(Table::isPosition).isPresent())
                .forEach(column -> positions.putIfAbsent(column, positions.size()));
        return new Plan.Project(
                new Plan.Scan(guest.index(), List.copyOf(positions.keySet()), filter, Trimmer.first(positions.size())),
                values);
    }
}
