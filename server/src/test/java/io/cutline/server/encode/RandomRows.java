package io.cutline.server.encode;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Interval;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Batches of mostly plain values, with NULLs, runs of one value, and each kind that an encoder must leave to the general code. */
public final class RandomRows {
    private static final List<Type> TYPES = List.of(
            Type.BOOLEAN,
            Type.SMALLINT,
            Type.INTEGER,
            Type.BIGINT,
            Type.DOUBLE,
            Type.NUMERIC,
            Type.DATE,
            Type.TIMESTAMP,
            Type.TIMESTAMPTZ,
            Type.INTERVAL,
            Type.TIME,
            Type.JSONB,
            Type.TEXT,
            Type.TEXT,
            Type.TEXT);

    private static final List<String> ODD_TEXTS =
            List.of("", "\\.", "\\N", "NULL", "a\"b", "a,b", "a\tb", "two\nlines", "\r", "\0", "é😀", "\037", "a|b");

    private final Random random;

    public RandomRows(long seed) {
        random = new Random(seed);
    }

    public Zone zone() {
        return Zones.ofSetting(any(List.of("UTC", "Europe/Berlin", "America/St_Johns", "120")));
    }

    public Batch batch() {
        int rows = random.nextInt(1, random.nextInt(10) == 0 ? 3000 : 40);
        return new Batch(
                rows,
                Stream.generate(() -> column(any(TYPES), rows))
                        .limit(random.nextInt(5))
                        .toList());
    }

    public <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private Vector column(Type type, int rows) {
        List<Object> values = new ArrayList<>();
        while (values.size() < rows) {
            int kind = random.nextInt(10);
            values.add(kind == 0 ? null : kind < 4 && !values.isEmpty() ? values.getLast() : value(type));
        }
        Vector column = Vector.of(type, values);
        Utf8Text text = type == Type.TEXT && random.nextBoolean() ? ObjectVector.encoded(column) : null;
        return text == null ? column : new ObjectVector(text);
    }

    private Object value(Type type) {
        long any = random.nextLong() >> random.nextInt(64);
        boolean odd = random.nextInt(8) == 0;
        return switch (type) {
            case BOOLEAN -> any > 0;
            case SMALLINT -> (long) (short) any;
            case INTEGER -> (long) (int) any;
            case BIGINT ->
                odd ? any(List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L, 99_999_999L, 100_000_000L, -10L)) : any;
            case DOUBLE ->
                odd
                        ? any(List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, 1e-4, 1e15, -Double.MIN_NORMAL))
                        : any / Math.pow(10, random.nextInt(7));
            case NUMERIC -> BigDecimal.valueOf(any, odd ? 300 : random.nextInt(5));
            case DATE -> random.nextLong(-900_000, 3_100_000);
            case TIMESTAMP, TIMESTAMPTZ -> {
                long unit = any(List.of(1L, 1000L, 10_000L, 1_000_000L));
                yield random.nextLong(-70_000_000_000_000_000L, 260_000_000_000_000_000L) / unit * unit;
            }
            case TIME -> random.nextLong(86_400_000_001L);
            case JSONB -> "{\"n\": " + any + "}";
            case INTERVAL -> new Interval(1, (int) (any % 100), any % 1_000_000);
            default -> odd ? any(ODD_TEXTS) : random.nextInt(500) == 0 ? "wide".repeat(100) : "text " + any;
        };
    }
}
