package io.cutline.server.search;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.Session;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** A piece of a statement. Its text is of constants, numbers and quoted names only: every value is a parameter. */
final class Sql {
    private static final ScopedValue<LongConsumer> PAYER = ScopedValue.newInstance();

    static final Sql TRUE = of("TRUE");
    static final Sql FALSE = of("FALSE");
    static final Sql NOTHING = of("");

    /** A condition is repeated for each index, so a short request can make a long statement. */
    private static final long MAX_SIZE = 4 << 20;

    /** The parameters that a statement can have. */
    private static final int MAX_VALUES = 65_535;

    private static final int SIZE_OF_A_VALUE = 16;

    static final long BYTES_PER_CHARACTER = 4;

    /** With its share of the piece that holds it. */
    private static final long BYTES_PER_PART = 80;

    /** Each is text, an {@link Expr.Literal} or another piece. */
    private final List<Object> parts = new ArrayList<>();

    private long size;

    private Sql() {}

    /** A short request can stand for many pieces, so the bytes of those that the work makes are charged as it makes them. */
    static <T> T chargingTo(LongConsumer payer, ScopedValue.CallableOp<T, IOException> work) throws IOException {
        return ScopedValue.where(PAYER, payer).call(work);
    }

    /** @param template a constant, with a question mark for each of the pieces */
    static Sql of(String template, Sql... pieces) {
        Effort.step();
        Sql sql = new Sql();
        int from = 0;
        for (Sql piece : pieces) {
            int mark = template.indexOf('?', from);
            sql.add(template.substring(from, mark), mark - from).add(piece, piece.size);
            from = mark + 1;
        }
        return sql.add(template.substring(from), template.length() - from);
    }

    static Sql name(String name) {
        return new Sql().add('"' + name.replace("\"", "\"\"") + '"', name.length());
    }

    static Sql number(long number) {
        return of(Long.toString(number));
    }

    /** @param value boxed as its type describes */
    static Sql value(Type type, Object value) {
        return new Sql().add(new Expr.Literal(type, value), sizeOf(value));
    }

    static Sql text(String text) {
        return value(Type.TEXT, text);
    }

    static Sql array(Type element, List<?> values) {
        return new Sql()
                .add(
                        new Expr.Literal(element.array(), new SqlArray(Vector.of(element, values))),
                        values.stream().mapToLong(Sql::sizeOf).sum());
    }

    private static long sizeOf(Object value) {
        return SIZE_OF_A_VALUE + (value instanceof String text ? text.length() : 0L);
    }

    /** It fails as soon as the whole is too large, so the pieces should be made as the stream is read. */
    static Sql join(String separator, Stream<Sql> pieces) {
        Sql sql = new Sql();
        pieces.forEachOrdered(piece -> sql.add(sql.parts.isEmpty() ? "" : separator, separator.length())
                .add(piece, piece.size));
        return sql;
    }

    static Sql list(List<Sql> pieces) {
        return join(", ", pieces.stream());
    }

    static Sql all(List<Sql> conditions) {
        return connected(" AND ", conditions, TRUE);
    }

    static Sql any(List<Sql> conditions) {
        return connected(" OR ", conditions, FALSE);
    }

    private static Sql connected(String connective, List<Sql> conditions, Sql neutral) {
        List<Sql> others = conditions.stream()
                .filter(condition -> !condition.equals(neutral))
                .toList();
        return switch (others.size()) {
            case 0 -> neutral;
            case 1 -> others.getFirst();
            default -> of("(?)", join(connective, others.stream()));
        };
    }

    /** Its characters, and those of its values. */
    long size() {
        return size;
    }

    private Sql add(Object part, long itsSize) {
        parts.add(part);
        size = checkedSize(size + itsSize);
        if (PAYER.isBound()) {
            PAYER.get().accept(BYTES_PER_PART + (part instanceof Sql ? 0 : BYTES_PER_CHARACTER * itsSize));
        }
        return this;
    }

    static long checkedSize(long size) {
        if (size > MAX_SIZE) {
            throw tooLarge();
        }
        return size;
    }

    private static RuntimeException tooLarge() {
        return ErrorCode.TOO_COMPLEX.error("the search is too large: use fewer clauses, terms or indices");
    }

    Session.Call prepareIn(Session session) {
        StringBuilder text = new StringBuilder();
        List<Expr.Literal> values = new ArrayList<>();
        render(text, values);
        if (values.size() > MAX_VALUES) {
            throw tooLarge();
        }
        return new Session.Call(
                session.prepareUndescribed(text.toString(), Lists.map(values, Expr.Literal::type)),
                values.stream().map(Expr.Literal::value).toList());
    }

    private void render(StringBuilder text, List<Expr.Literal> values) {
        for (Object part : parts) {
            switch (part) {
                case Sql piece -> piece.render(text, values);
                case Expr.Literal value -> {
                    values.add(value);
                    text.append('$').append(values.size());
                }
                default -> text.append(part);
            }
        }
    }
}
