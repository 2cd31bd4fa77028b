package io.cutline.core.wire;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Looks up {@link Tag}s. Each method throws IllegalArgumentException if a tag of the type is missing or used twice. */
public final class Tags {
    private static final int MAX_TAG = (1 << 14) - 1;

    private Tags() {}

    /** The tag of one constant, for keys and for formats that are not derived. */
    public static int of(Enum<?> constant) {
        return codec(constant.getDeclaringClass()).tag(constant);
    }

    /** The constant for which {@link #of} gave this tag. */
    public static <E extends Enum<E>> E constant(Class<E> type, int tag) {
        return type.cast(codec(type).constant(tag));
    }

    private static EnumCodec<?> codec(Class<?> type) {
        return (EnumCodec<?>) DerivedCodecs.derived(type);
    }

    /** The fields that hold an enum's constants, by tag. */
    public static SortedMap<Integer, Field> constants(Class<?> type) {
        List<Field> constants = Arrays.stream(type.getDeclaredFields())
                .filter(Field::isEnumConstant)
                .toList();
        return byTag(type, constants, Field::getName);
    }

    /** The cases of a sealed type, by tag. */
    public static SortedMap<Integer, Class<?>> cases(Class<?> type) {
        return byTag(type, List.of(type.getPermittedSubclasses()), Class::getName);
    }

    private static <M extends AnnotatedElement> SortedMap<Integer, M> byTag(
            Class<?> type, List<M> members, Function<M, String> name) {
        SortedMap<Integer, M> byTag = new TreeMap<>();
        for (M member : members) {
            Tag tag = member.getAnnotation(Tag.class);
            if (tag == null || tag.value() < 0 || tag.value() > MAX_TAG) {
                throw new IllegalArgumentException("%s is encoded, so %s needs a @Tag from 0 to %d"
                        .formatted(type.getName(), name.apply(member), MAX_TAG));
            }
            M other = byTag.put(tag.value(), member);
            if (other != null) {
                throw new IllegalArgumentException("%s and %s of %s both have tag %d"
                        .formatted(name.apply(other), name.apply(member), type.getName(), tag.value()));
            }
        }
        return byTag;
    }

    /** The tag's entry of {@code byTag}, which is null where there is no such tag. */
    static <T> T lookUp(int tag, T[] byTag, Class<?> type) {
        if (tag < 0 || tag >= byTag.length || byTag[tag] == null) {
            throw new IllegalArgumentException("this build knows no %s with tag %d: another build may have written it"
                    .formatted(type.getSimpleName(), tag));
        }
        return byTag[tag];
    }
}
