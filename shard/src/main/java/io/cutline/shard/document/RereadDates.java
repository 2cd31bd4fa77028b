package io.cutline.shard.document;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Reads the dates of sources again, to see whether other rules of time zones give them other instants. */
public final class RereadDates {
    /** An option that means nothing to a date makes a column that no row has stored and no cache has, so it is read from the sources. */
    private static final String AS_THE_SHARD_DOES = Integer.toString(Integer.MAX_VALUE);

    private static final String BY_SHIPPED_RULES = Integer.toString(Integer.MAX_VALUE - 1);

    private record Reader(String field, Function<byte[], ?> values) {}

    private final List<Reader> readers;

    public RereadDates(Mapping mapping) {
        readers = mapping.fields().stream()
                .filter(RereadDates::holdsDates)
                .map(field -> new Reader(
                        field.name(),
                        field.nesting().isEmpty()
                                ? DocumentParser.readerOf(field.column())
                                : ElementValues.readerOf(field)))
                .toList();
    }

    /** The first field that the source gives other dates if it was written below wire level 8 than if it was written since. */
    public Optional<String> firstThatMoves(byte[] source) {
        return readers.stream()
                .filter(reader -> {
                    Object later = reader.values().apply(source);
                    return !Objects.equals(
                                    later,
                                    ZoneEdition.JDK.call(() -> reader.values().apply(source)))
                            || !Objects.equals(
                                    later,
                                    PinnedZones.SHIPPED.call(() -> ZoneEdition.JDK.call(
                                            () -> reader.values().apply(source))));
                })
                .map(Reader::field)
                .findFirst();
    }

    public static boolean holdsDates(Mapping.Field field) {
        Type dates = FieldType.DATE.sqlType();
        return field.type().sqlType() == dates;
    }

    /** A field that has the dates of this one as its sources give them now, or else as they would by the shipped rules of the regions. */
    public static Mapping.Field of(Mapping.Field field, boolean byShippedRules) {
        Map<FieldOption, String> options = new TreeMap<>(field.options());
        options.put(FieldOption.IGNORE_ABOVE, byShippedRules ? BY_SHIPPED_RULES : AS_THE_SHARD_DOES);
        return new Mapping.Field(field.name(), field.type(), options);
    }

    /** Whether {@link #of} made it. Such a column is read once, and costs a parse of every source, so it is never built ahead of need. */
    public static boolean isReread(Column column) {
        return column.field()
                .filter(RereadDates::holdsDates)
                .map(field -> field.options().get(FieldOption.IGNORE_ABOVE))
                .filter(mark -> mark.equals(AS_THE_SHARD_DOES) || mark.equals(BY_SHIPPED_RULES))
                .isPresent();
    }

    static boolean goesByShippedRules(Mapping.Field field) {
        return BY_SHIPPED_RULES.equals(field.options().get(FieldOption.IGNORE_ABOVE));
    }
}
