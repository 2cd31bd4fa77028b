package io.cutline.shard.store;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random writes and scans over one schema, with values from small pools so that they meet. */
final class Draws {
    static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("long", FieldType.LONG),
            new Mapping.Field("key", FieldType.KEYWORD),
            new Mapping.Field("time", FieldType.DATE),
            new Mapping.Field("text", FieldType.TEXT),
            new Mapping.Field("in.int", FieldType.INTEGER),
            new Mapping.Field("in.double", FieldType.DOUBLE),
            new Mapping.Field("flag", FieldType.BOOLEAN),
            new Mapping.Field("unique", FieldType.KEYWORD)));
    static final List<Column> COLUMNS = Stream.concat(
                    Stream.of(Column.ID, Column.SHARD, Column.SEQ_NO),
                    MAPPING.fields().stream().map(Mapping.Field::column))
            .toList();

    static final String TOO_LONG_FOR_A_KEYWORD = "red ".repeat(8192);

    /** Each fits some types and not others. */
    private static final List<Object> STRAYS = List.of("bad", 1L << 40, 0.5, true, List.of(1), Map.of("x", 1));

    private static final List<Long> EDGES = List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L, -1L, 1L << 31, 1L << 40);
    /** The last two have the same hash. */
    private static final List<String> WORDS = List.of("Red", "green", "blue", "naïve", "😀", "x-ray", "", "Aa", "BB");

    private static final List<Op> COMPARISONS = List.of(Op.EQ, Op.NE, Op.LT, Op.LE, Op.GT, Op.GE);

    private final RandomGenerator random;
    private final int ids;
    private int written;

    Draws(RandomGenerator random, int ids) {
        this.random = random;
        this.ids = ids;
    }

    String id() {
        return "id" + random.nextInt(ids);
    }

    Write write(Model model) {
        String id = id();
        Optional<Write.Expected> expected = random.nextInt(8) > 0
                ? Optional.empty()
                : Optional.of(model.version(id)
                        .map(version -> new Write.Expected(
                                version.seqNo() - random.nextInt(4) / 3, version.term() + random.nextInt(4) / 3))
                        .orElse(new Write.Expected(0, 1)));
        return switch (random.nextInt(8)) {
            case 0 -> new Write.Create(id, source(6));
            case 1, 2 ->
                new Write.Update(id, source(2), Optional.of(source(6)).filter(_ -> random.nextBoolean()), expected);
            case 3, 4 -> new Write.Delete(id, expected);
            default -> new Write.Index(id, source(7), expected);
        };
    }

    /** A write with an external version just below, at or above the one that the document has. */
    Write versionedWrite(Model model) {
        String id = id();
        long version = Math.max(0, model.version(id).map(Version::number).orElse(5L) + random.nextInt(-1, 3));
        Optional<Write.External> external = Optional.of(new Write.External(version, random.nextBoolean()));
        return switch (random.nextInt(3)) {
            case 0 -> new Write.Create(id, source(6), external);
            case 1 -> new Write.Delete(id, Optional.empty(), external);
            default -> new Write.Index(id, source(7), Optional.empty(), external);
        };
    }

    /** A spec whose output is every column. */
    ScanSpec spec() {
        List<Expr> conjuncts =
                Stream.generate(this::condition).limit(random.nextInt(3)).toList();
        List<ScanSpec.Terms> terms =
                Stream.generate(this::terms).limit(random.nextInt(5) / 2).toList();
        return new ScanSpec(
                COLUMNS,
                Exprs.and(conjuncts),
                terms,
                Stream.generate(this::bloomPredicate)
                        .limit(random.nextInt(4) / 3)
                        .toList(),
                IntStream.range(0, COLUMNS.size()).boxed().toList(),
                Optional.empty());
    }

    /** As {@link #spec}, with one more list, on a column of many values. */
    ScanSpec keyedSpec() {
        ScanSpec spec = spec();
        int position = pick(List.of(2, 3, 4, 4, 5, 8, 10));
        List<ScanSpec.Terms> terms = Stream.concat(
                        Stream.of(terms(position)), spec.terms().stream().skip(1))
                .toList();
        return spec.withTerms(terms);
    }

    SortKey sortKey() {
        return new SortKey(random.nextInt(COLUMNS.size()), random.nextBoolean(), random.nextBoolean());
    }

    private byte[] source(int eighthsOfFields) {
        written++;
        ObjectNode source = Model.JSON.createObjectNode();
        for (Mapping.Field field : MAPPING.fields()) {
            if (random.nextInt(8) < eighthsOfFields) {
                Object value = random.nextInt(20) == 0 ? null : value(field.column());
                ObjectNode parent = field.name().startsWith("in.") ? source.withObjectProperty("in") : source;
                parent.putPOJO(
                        field.name().replace("in.", ""),
                        value instanceof Long micros && field.type() == FieldType.DATE
                                ? (Object) (micros / 1000)
                                : value);
            }
        }
        if (random.nextInt(8) == 0) {
            String name = pick(MAPPING.fields()).name();
            Object stray = random.nextInt(30) == 0 ? TOO_LONG_FOR_A_KEYWORD : pick(STRAYS);
            boolean nested = name.startsWith("in.") && random.nextInt(4) > 0;
            ObjectNode parent = nested ? source.withObjectProperty("in") : source;
            parent.putPOJO(nested ? name.replace("in.", "") : name.replaceAll("\\..*", ""), stray);
        }
        return source.toString().getBytes(StandardCharsets.UTF_8);
    }

    Object value(Column column) {
        return switch (column.name()) {
            case "_id" -> id();
            case "_seq_no" -> random.nextLong(written + 1);
            case "long" -> random.nextInt(300) == 0 ? pick(EDGES) : (Long) (random.nextLong(-20, 20) * 1_000_003);
            case "key" -> random.nextInt(50) == 0 ? pick(WORDS) : "k" + random.nextInt(1 + random.nextInt(200));
            case "unique" -> "u" + random.nextInt(written + 1);
            case "time" -> 1000L * (written - random.nextInt(1 + random.nextInt(1 + written)) / 4);
            case "text" -> pick(WORDS) + " " + pick(WORDS);
            case "in.double" -> random.nextInt(-4, 5) / (random.nextBoolean() ? 2.0 : -2.0);
            case "flag" -> random.nextBoolean();
            default -> random.nextLong(-2, 6);
        };
    }

    private ScanSpec.BloomPredicate bloomPredicate() {
        ScanSpec.Terms terms = terms();
        BloomFilter filter = new BloomFilter(terms.values().size());
        filter.addAll(terms.values());
        return new ScanSpec.BloomPredicate(terms.column(), filter);
    }

    private ScanSpec.Terms terms() {
        return terms(random.nextInt(COLUMNS.size()));
    }

    private ScanSpec.Terms terms(int position) {
        Column column = COLUMNS.get(position);
        List<Object> values = Stream.generate(() -> value(column))
                .limit(random.nextInt(1 << random.nextInt(1, 9)))
                .distinct()
                .toList();
        return new ScanSpec.Terms(position, Vector.of(column.type(), values));
    }

    private Expr condition() {
        int position = random.nextInt(COLUMNS.size());
        Column column = COLUMNS.get(position);
        Expr plain = new Expr.Ref(position, column.type());
        Expr ref =
                column.type() == Type.INTEGER && random.nextBoolean() ? Exprs.call(Op.CAST, Type.BIGINT, plain) : plain;
        Supplier<Expr> literal = () -> new Expr.Literal(ref.type(), random.nextInt(30) == 0 ? null : value(column));
        return switch (random.nextInt(10)) {
            case 0 -> Exprs.call(Op.NOT, Type.BOOLEAN, condition());
            case 1 -> Exprs.or(List.of(condition(), condition()));
            case 2 -> Exprs.call(random.nextBoolean() ? Op.IS_NULL : Op.IS_NOT_NULL, Type.BOOLEAN, ref);
            case 3 -> Exprs.call(Op.IN, Type.BOOLEAN, ref, literal.get(), literal.get(), literal.get());
            case 4 -> Exprs.compare(pick(COMPARISONS), literal.get(), ref);
            case 5, 6 ->
                switch (column.type()) {
                    case BOOLEAN -> ref;
                    case TEXT -> Exprs.call(Op.MATCH, Type.BOOLEAN, ref, literal.get());
                    default -> Exprs.compare(Op.GE, ref, literal.get());
                };
            default -> Exprs.compare(pick(COMPARISONS), ref, literal.get());
        };
    }

    private <T> T pick(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
