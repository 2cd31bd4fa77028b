package io.cutline.server.reshape;

import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.metadata.Reshape;
import io.cutline.shard.document.DocumentParser;
import io.cutline.shard.document.ElementValues;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the values that fit a field's new definition, and would yet be NULL or another number, date or text by it. A NULL may become a
 * value, and a date may gain the microseconds that its source has.
 */
public final class ChangedValues {
    /** By their keys in a mapping, the options by which a source gives another value than it would without them. */
    public static final Map<String, FieldOption> DECISIVE = Map.of(
            "format", FieldOption.FORMAT,
            "null_value", FieldOption.NULL_VALUE,
            "scaling_factor", FieldOption.SCALING_FACTOR,
            "coerce", FieldOption.COERCE_WITH_LOSS);

    private static final Set<Type> WHOLE = Set.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT);

    private final List<Comparison> comparisons;

    public ChangedValues(Mapping from, Mapping to, Reshape.ChangedFields changed) {
        comparisons = changed.names().stream()
                .filter(name -> from.field(name).isPresent() && to.field(name).isPresent())
                .flatMap(name -> comparisonOf(
                        from.field(name).orElseThrow(),
                        to.field(name).orElseThrow(),
                        changed.keepingValues().contains(name))
                        .stream())
                .filter(Comparison::mayDiffer)
                .toList();
    }

    /** A request that changes an option asks for what that option does, and for no other change. Only {@code coerce} allows any. */
    private static Optional<Comparison> comparisonOf(Mapping.Field was, Mapping.Field now, boolean keepsValues) {
        if (keepsValues) {
            return Optional.of(new Comparison(new Reader(was), new Reader(now), BigDecimal.ZERO, dropped(was, now)));
        } else if (now.has(FieldOption.COERCE_WITH_LOSS)) {
            return Optional.empty();
        }
        Map<FieldOption, String> asked = new HashMap<>(was.options());
        asked.remove(FieldOption.COERCE_WITH_LOSS);
        if (differIn(FieldOption.NULL_VALUE, was, now)) {
            asked.remove(FieldOption.NULL_VALUE);
        }
        if (was.type().sqlType() == Type.TIMESTAMPTZ && now.type().sqlType() == Type.TIMESTAMPTZ) {
            asked.compute(FieldOption.FORMAT, (format, _) -> now.options().get(format));
        }
        BigDecimal rounding =
                differIn(FieldOption.SCALING_FACTOR, was, now) ? roundingOf(was).add(roundingOf(now)) : BigDecimal.ZERO;
        return Optional.of(new Comparison(
                new Reader(new Mapping.Field(was.name(), was.type(), asked)), new Reader(now), rounding, List.of()));
    }

    private static boolean differIn(FieldOption option, Mapping.Field was, Mapping.Field now) {
        return !Objects.equals(was.options().get(option), now.options().get(option));
    }

    /** The most by which its scaling factor moves a number, with a hundredth to spare for one that is rounded as a double. */
    private static BigDecimal roundingOf(Mapping.Field field) {
        return Optional.ofNullable(field.options().get(FieldOption.SCALING_FACTOR))
                .map(factor -> new BigDecimal("0.51").divide(new BigDecimal(factor), MathContext.DECIMAL64))
                .orElse(BigDecimal.ZERO);
    }

    /** The keys of the {@link #DECISIVE} options that a field has, and its new definition has not. */
    public static List<String> dropped(Mapping.Field was, Mapping.Field now) {
        return DECISIVE.keySet().stream()
                .filter(key -> was.has(DECISIVE.get(key)) && !now.has(DECISIVE.get(key)))
                .sorted()
                .toList();
    }

    /** Describes the first such value of a source. */
    public Optional<String> firstIn(byte[] source) {
        return comparisons.stream()
                .flatMap(comparison -> comparison.firstIn(source).stream())
                .findFirst();
    }

    private record Reader(Mapping.Field field, Function<byte[], ?> reading) {
        Reader(Mapping.Field field) {
            this(
                    field,
                    field.nesting().isEmpty()
                            ? DocumentParser.readerOf(field.column())
                            : ElementValues.readerOf(field));
        }

        Type type() {
            return field.type().sqlType();
        }

        /** In the order of the source, with its nulls. */
        List<Object> valuesOf(byte[] source) {
            return new ArrayList<>(
                    flat(reading.apply(source)).map(this::decoded).toList());
        }

        private static Stream<Object> flat(Object value) {
            return switch (value) {
                case SqlArray array -> array.stream();
                case Collection<?> elements -> elements.stream().flatMap(Reader::flat);
                case null, default -> Stream.of(value);
            };
        }

        private Object decoded(Object stored) {
            if (!(stored instanceof Long number)) {
                return stored;
            } else if (type() == Type.TIMESTAMPTZ) {
                return Instant.EPOCH.plus(number, ChronoUnit.MICROS);
            }
            return BigDecimal.valueOf(number, field.scale().orElse(0));
        }
    }

    /**
     * @param rounding by how much a number may move, since the request changes its scaling factor
     * @param dropped the keys of the options that the request drops in silence
     */
    private record Comparison(Reader was, Reader now, BigDecimal rounding, List<String> dropped) {
        /** A value that fits two such types is the same in both. */
        boolean mayDiffer() {
            boolean isOfOneKind = (was.type() == now.type() && now.field().type() != FieldType.DATE)
                    || (WHOLE.contains(was.type()) && WHOLE.contains(now.type()));
            return !isOfOneKind || !was.field().options().equals(now.field().options());
        }

        Optional<String> firstIn(byte[] source) {
            List<Object> before = was.valuesOf(source);
            List<Object> after = now.valuesOf(source);
            if (before.size() != after.size()) {
                // One of the two is an array, and keeps nulls that the other passes over.
                before.removeIf(Objects::isNull);
                after.removeIf(Objects::isNull);
            }
            for (int place = 0; place < before.size(); place++) {
                Object old = before.get(place);
                Object next = place < after.size() ? after.get(place) : null;
                if (old != null && !(next == null ? mayBeNull() : isSame(old, next))) {
                    return Optional.of("field [%s] would change. To allow that, %s. The value %s would be %s"
                            .formatted(now.field().name(), remedy(next), old, next == null ? "NULL" : next));
                }
            }
            return Optional.empty();
        }

        private boolean mayBeNull() {
            return (now.field().has(FieldOption.IGNORE_MALFORMED) || now.field().has(FieldOption.IGNORE_ABOVE))
                    && !dropped.contains("null_value");
        }

        /** A value of another kind, such as the text of a number, is what the new type was asked for. */
        private boolean isSame(Object old, Object next) {
            if (old instanceof Number one && next instanceof Number other) {
                return decimalsOf(one)
                        .anyMatch(a -> decimalsOf(other)
                                .anyMatch(b -> a.subtract(b).abs().compareTo(rounding) <= 0));
            } else if (old instanceof Instant one && next instanceof Instant other) {
                return one.equals(was.field().type() == FieldType.DATE ? other.truncatedTo(ChronoUnit.MILLIS) : other);
            }
            return old.getClass() != next.getClass() || old.equals(next);
        }

        /** A double stands both for its exact value and for the digits that it is shown with. */
        private static Stream<BigDecimal> decimalsOf(Number number) {
            return switch (number) {
                case BigDecimal decimal -> Stream.of(decimal);
                case Double fraction -> Stream.of(BigDecimal.valueOf(fraction), new BigDecimal(fraction));
                default -> Stream.of(BigDecimal.valueOf(number.longValue()));
            };
        }

        private String remedy(Object next) {
            if (!dropped.isEmpty()) {
                return "reshape with null for " + dropped + " in its definition";
            }
            return "reshape with " + (next == null ? "ignore_malformed" : "coerce") + " set to true for it";
        }
    }
}
