package io.cutline.core.wire;

import java.lang.reflect.Field;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;

/** An enum constant is its {@link Tag}. */
final class EnumCodec<E extends Enum<E>> implements Codec<E> {
    private final Class<E> type;
    private final Map<E, Integer> tags;
    private final Object[] byTag;
    private final int[] sinceByTag;

    EnumCodec(Class<E> type) {
        this.type = type;
        SortedMap<Integer, Field> constants = Tags.constants(type);
        tags = new EnumMap<>(type);
        constants.forEach((tag, field) -> tags.put(Enum.valueOf(type, field.getName()), tag));
        byTag = new Object[Collections.max(tags.values()) + 1];
        tags.forEach((constant, tag) -> byTag[tag] = constant);
        sinceByTag = new int[byTag.length];
        constants.forEach((tag, field) -> sinceByTag[tag] = WireLevel.neededFor(field));
    }

    @Override
    public void write(WireOut out, E value) {
        int tag = tags.get(value);
        WireLevel.require(sinceByTag[tag], value.name());
        out.writeCount(tag);
    }

    @Override
    public E read(WireIn in) {
        return constant(in.readCount());
    }

    int tag(Enum<?> constant) {
        return tags.get(type.cast(constant));
    }

    E constant(int tag) {
        return type.cast(Tags.lookUp(tag, byTag, type));
    }
}
