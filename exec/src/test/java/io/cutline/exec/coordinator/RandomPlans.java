package io.cutline.exec.coordinator;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes rows and plans over indices of one mapping. Values come from small sets, so that keys repeat and collide.
 *
 * @param onKeywords whether every scan gives its keyword, and joins prefer text as their key
 */
public record RandomPlans(RandomGenerator random, List<String> indices, boolean onKeywords) {
    public RandomPlans(RandomGenerator random, List<String> indices) {
        this(random, indices, false);
    }

    public static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("k", FieldType.KEYWORD),
            new Mapping.Field("i", FieldType.INTEGER),
            new Mapping.Field("l", FieldType.LONG),
            new Mapping.Field("d", FieldType.DOUBLE),
            new Mapping.Field("b", FieldType.BOOLEAN)));

    private static final List<Column> COLUMNS = Stream.concat(
                    MAPPING.fields().stream().map(Mapping.Field::column), Stream.of(Column.ID))
            .toList();
    /** The first two have the same hash code, and the last two sort differently by char and by code point. */
    private static final List<String> ODD_TEXT = List.of("Aa", "BB", "", "\uFFFD", "\uD83D\uDE00");

    /** Each row's last value is its id. */
    public List<List<Object>> rows(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> COLUMNS.stream()
                        .map(column -> column.equals(Column.ID)
                                ? "" + id
                                : random.nextInt(10) == 0 ? null : value(column.type()))
                        .toList())
                .toList();
    }

    Object value(Type type) {
        return switch (type) {
            case TEXT -> random.nextInt(6) == 0 ? any(ODD_TEXT) : "" + random.nextInt(120);
            case INTEGER -> random.nextLong(-5, 100);
            // Some are equal to an integer in their low 32 bits only.
            case BIGINT -> random.nextLong(-5, 100) + (random.nextInt(8) == 0 ? 1L << 32 : 0);
            case DOUBLE -> random.nextInt(12) == 0 ? -0.0 : random.nextInt(-2, 12) / 2.0;
            case BOOLEAN -> random.nextBoolean();
            default -> throw new IllegalArgumentException(type.toString());
        };
    }

    public Plan plan(int depth) {
        if (depth == 0) {
            return random.nextInt(15) == 0 ? values() : scan();
        }
        Plan input = plan(random.nextInt(3) == 0 ? random.nextInt(depth) : depth - 1);
        return switch (random.nextInt(16)) {
            case 0 -> new Plan.Filter(input, condition(input.types()));
            case 1, 2 -> project(input);
            case 3, 4, 5 -> aggregate(input);
            case 6, 7 -> new Plan.Sort(input, totalOrder(input), count(3), count(12));
            case 8 -> new Plan.GroupLimit(input, someColumns(input, 0, 2), totalOrder(input), count(2), count(3));
            case 9 -> union(input);
            default ->
                random.nextBoolean()
                        ? join(input, plan(random.nextInt(depth)))
                        : join(plan(random.nextInt(depth)), input);
        };
    }

    /** Sometimes joins a plan to rows that it reads twice. */
    public Plan whole(int depth) {
        if (random.nextInt(10) > 0) {
            return plan(depth);
        }
        Plan shared = plan(depth - 1);
        return new Plan.With(
                List.of(), List.of(shared), join(union(new Plan.Shared(0, shared.types())), plan(depth - 1)));
    }

    /** As {@link #shrunkJoins}, and sometimes as the input of a further join. */
    public Plan aroundShrunkJoins(int joins) {
        Plan shrunk = shrunkJoins(joins);
        return random.nextBoolean() ? shrunk : project(join(scan(), project(shrunk)));
    }

    /** Joins of scans under an aggregate or a limit: the shape that can be divided among nodes, if the kinds of join allow. */
    private Plan shrunkJoins(int joins) {
        Plan joined = joins(joins);
        return random.nextBoolean()
                ? aggregate(joined)
                : new Plan.Sort(joined, totalOrder(joined), count(3), count(12));
    }

    /** The shape that can be answered by top-N pushdown. */
    public Plan firstOfJoins(int joins) {
        Plan joined = random.nextBoolean() ? joins(joins) : project(joins(joins));
        return new Plan.Sort(
                joined, totalOrder(joined), count(3), new Expr.Literal(Type.BIGINT, random.nextLong(1, 12)));
    }

    private Plan joins(int joins) {
        Plan joined = scan();
        for (int i = 0; i < joins; i++) {
            Plan other = plan(random.nextInt(8) == 0 ? 1 : 0);
            joined = random.nextBoolean() ? join(joined, other) : join(other, joined);
        }
        return joined;
    }

    /** The first index is joined to the second by keyword, and to each of the others by a number, in any order and of any kind. */
    public Plan star() {
        List<Integer> all = IntStream.range(0, COLUMNS.size()).boxed().toList();
        Plan joined = new Plan.Scan(indices.getFirst(), COLUMNS, someFilter(), all);
        int factsAt = 0;
        for (int dimension : shuffled(3).subList(0, random.nextInt(2, 4))) {
            int column = dimension == 0 ? 0 : any(List.of(1, 1, 1, 2, 4));
            List<Integer> output = shuffled(COLUMNS.size()).subList(0, random.nextInt(1, 4));
            if (!output.contains(column)) {
                output.set(random.nextInt(output.size()), column);
            }
            Plan other = new Plan.Scan(indices.get(Math.max(1, dimension)), COLUMNS, someFilter(), output);
            var kind = random.nextBoolean() ? Plan.Join.Kind.INNER : any(List.of(Plan.Join.Kind.values()));
            boolean factsAreLeft = kind != Plan.Join.Kind.INNER || random.nextBoolean();
            Plan left = factsAreLeft ? joined : other;
            Plan right = factsAreLeft ? other : joined;
            var key = factsAreLeft
                    ? new Plan.Join.Key(factsAt + column, output.indexOf(column), false)
                    : new Plan.Join.Key(output.indexOf(column), factsAt + column, false);
            Expr residual =
                    random.nextInt(6) == 0 ? condition(Reference.concat(left.types(), right.types())) : Expr.TRUE;
            joined = new Plan.Join(kind, left, right, List.of(key), residual);
            factsAt += factsAreLeft ? 0 : output.size();
        }
        return random.nextInt(3) == 0 ? project(joined) : aggregate(joined);
    }

    /** As SQL gives them: joins of scans with few columns, whose keys are seldom read again. */
    public Plan narrowJoins(int joins) {
        Plan joined = scanOf(indices.getFirst(), random.nextInt(4) == 0 ? List.of(0) : List.of(0, 1, 2));
        for (int i = 0; i < joins; i++) {
            int column = random.nextInt(joined.types().size());
            Type type = joined.types().get(column);
            int key = any(IntStream.range(0, COLUMNS.size())
                    .filter(at -> COLUMNS.get(at).type() == type)
                    .boxed()
                    .toList());
            Plan other = scanOf(
                    any(indices.subList(1, indices.size())),
                    random.nextBoolean() ? List.of(key) : List.of(key, key == 4 ? 3 : 4));
            var kind = random.nextBoolean() ? Plan.Join.Kind.INNER : any(List.of(Plan.Join.Kind.values()));
            joined = random.nextBoolean()
                    ? new Plan.Join(kind, joined, other, List.of(new Plan.Join.Key(column, 0, false)), Expr.TRUE)
                    : new Plan.Join(kind, other, joined, List.of(new Plan.Join.Key(0, column, false)), Expr.TRUE);
        }
        int column = random.nextInt(joined.types().size());
        return random.nextBoolean()
                ? aggregate(joined)
                : new Plan.Project(
                        joined, List.of(new Expr.Ref(column, joined.types().get(column))));
    }

    /** A join that gives each pair at once, without its keys. So it can go by numbers, and cannot start over. */
    public Plan export(Plan.Join.Kind kind, int percent) {
        int key = onKeywords ? 0 : 1;
        Expr some = Exprs.compare(Op.LT, new Expr.Ref(2, Type.BIGINT), new Expr.Literal(Type.BIGINT, percent - 5L));
        Plan joined = new Plan.Join(
                kind,
                new Plan.Scan(indices.get(1), COLUMNS, some, List.of(key, 2)),
                scanOf(indices.getFirst(), List.of(key, 2, 3)),
                List.of(new Plan.Join.Key(0, 0, false)),
                Expr.TRUE);
        return new Plan.Project(
                joined,
                Stream.of(1, 3, 4)
                        .<Expr>map(column -> new Expr.Ref(column, joined.types().get(column)))
                        .toList());
    }

    public Plan sorted(Plan input) {
        Expr none = new Expr.Literal(Type.BIGINT, null);
        return new Plan.Sort(input, totalOrder(input), none, none);
    }

    private Plan scanOf(String index, List<Integer> output) {
        return new Plan.Scan(index, COLUMNS, someFilter(), output);
    }

    private Expr someFilter() {
        return random.nextBoolean()
                ? Expr.TRUE
                : condition(COLUMNS.stream().map(Column::type).toList());
    }

    private Plan scan() {
        Expr filter = someFilter();
        String index = any(indices);
        List<Integer> output = shuffled(COLUMNS.size()).subList(0, random.nextInt(2, 6));
        if (onKeywords && !output.contains(0)) {
            output.set(random.nextInt(output.size()), 0);
        }
        return new Plan.Scan(index, COLUMNS, filter, output);
    }

    private Plan values() {
        List<Type> types = List.of(Type.TEXT, Type.BIGINT);
        return new Plan.Values(
                types,
                Stream.generate(() -> types.stream().map(this::literal).toList())
                        .limit(random.nextInt(4))
                        .toList());
    }

    private Plan union(Plan input) {
        return new Plan.UnionAll(List.of(input, new Plan.Filter(input, condition(input.types()))));
    }

    private Plan project(Plan input) {
        List<Expr> columns = new ArrayList<>();
        for (int column : someColumns(input, 1, 5)) {
            Expr ref = new Expr.Ref(column, input.types().get(column));
            columns.add(
                    switch (random.nextInt(5)) {
                        case 0 -> Exprs.call(Op.COALESCE, ref.type(), ref, literal(ref.type()));
                        case 1, 2 -> ref.type() == Type.INTEGER ? Exprs.call(Op.CAST, Type.BIGINT, ref) : ref;
                        default -> ref;
                    });
        }
        return new Plan.Project(input, columns);
    }

    private Plan join(Plan left, Plan right) {
        List<Plan.Join.Key> keys = new ArrayList<>();
        int wanted = any(List.of(0, 1, 1, 1, 1, 1, 1, 2, 2));
        List<Integer> candidates = shuffled(left.types().size());
        if (onKeywords) {
            candidates.sort(Comparator.comparing(column -> left.types().get(column) != Type.TEXT));
        }
        for (int column : candidates) {
            shuffled(right.types().size()).stream()
                    .filter(other -> keys.size() < wanted
                            && right.types().get(other) == left.types().get(column))
                    .findFirst()
                    .ifPresent(other -> keys.add(new Plan.Join.Key(column, other, random.nextInt(6) == 0)));
        }
        Expr residual = random.nextInt(4) == 0 ? condition(Reference.concat(left.types(), right.types())) : Expr.TRUE;
        Plan.Join.Kind kind = random.nextInt(4) == 0 ? Plan.Join.Kind.INNER : any(List.of(Plan.Join.Kind.values()));
        return new Plan.Join(kind, left, right, keys, residual);
    }

    private Plan aggregate(Plan input) {
        List<Integer> groupBy = someColumns(input, 0, 2);
        List<AggregateCall> calls = new ArrayList<>();
        for (int column : someColumns(input, groupBy.isEmpty() ? 1 : 0, 3)) {
            Type type = input.types().get(column);
            int filter = random.nextBoolean() ? input.types().indexOf(Type.BOOLEAN) : -1;
            boolean distinct = random.nextInt(4) == 0;
            List<Integer> args = List.of(column);
            calls.add(
                    switch (random.nextInt(type == Type.BOOLEAN ? 2 : type == Type.INTEGER ? 6 : 4)) {
                        case 0 -> new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, filter);
                        case 1 -> new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, args, distinct, filter);
                        case 2 -> new AggregateCall(AggregateCall.Kind.MIN, type, args, distinct, filter);
                        case 3 -> new AggregateCall(AggregateCall.Kind.MAX, type, args, distinct, filter);
                        default -> new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, args, distinct, filter);
                    });
        }
        return new Plan.Aggregate(input, groupBy, calls);
    }

    private Expr condition(List<Type> types) {
        int column = random.nextInt(types.size());
        Type type = types.get(column);
        Expr ref = new Expr.Ref(column, type);
        if (random.nextInt(8) == 0) {
            return Exprs.call(Op.IS_NULL, Type.BOOLEAN, ref);
        }
        Expr other = types.lastIndexOf(type) == column ? literal(type) : new Expr.Ref(types.lastIndexOf(type), type);
        return Exprs.compare(any(List.of(Op.EQ, Op.NE, Op.LT, Op.LT, Op.GE, Op.GE)), ref, other);
    }

    /** Only with every column as a key does a limit have one right answer. */
    private List<SortKey> totalOrder(Plan input) {
        return shuffled(input.types().size()).stream()
                .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
                .toList();
    }

    private Expr count(int most) {
        return new Expr.Literal(Type.BIGINT, random.nextInt(4) == 0 ? null : Long.valueOf(random.nextInt(most + 1)));
    }

    private Expr literal(Type type) {
        return new Expr.Literal(type, value(type));
    }

    private List<Integer> someColumns(Plan input, int least, int most) {
        List<Integer> all = shuffled(input.types().size());
        return all.subList(0, Math.min(all.size(), random.nextInt(least, most + 1)));
    }

    private List<Integer> shuffled(int count) {
        List<Integer> all = new ArrayList<>(IntStream.range(0, count).boxed().toList());
        Collections.shuffle(all, random);
        return all;
    }

    public <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
