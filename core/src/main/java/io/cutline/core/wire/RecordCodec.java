package io.cutline.core.wire;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A record is a header, its original fields in the order of their declaration, then any {@link Added} fields.
 *
 * <pre>
 * header        the number of original fields, times two, plus one if added fields follow
 * added fields  how many; then for each, by rising tag: the tag, whether it is skippable, its length, its value
 * </pre>
 *
 * Equal records have equal bytes, since an empty added field is always left out. A record without added fields pays one
 * byte for being able to gain them.
 */
final class RecordCodec implements Codec<Object> {
    /** Each of these is a single zero when empty. */
    private static final Set<Class<?>> CAN_BE_EMPTY = Set.of(
            boolean.class,
            int.class,
            long.class,
            String.class,
            byte[].class,
            int[].class,
            long[].class,
            List.class,
            Set.class,
            Map.class,
            Optional.class);

    /** {@code position} is among the constructor's parameters. */
    private record Field(int position, Method accessor, Codec<Object> codec) {}

    private record AddedField(int tag, boolean skippable, int since, Field field, Object empty) {
        boolean isWritten(Object content, int level) {
            return !isEmpty(content) && !(skippable && since > level);
        }
    }

    private final Class<?> type;
    private final Field[] original;
    private final AddedField[] added;
    private final Constructor<?> constructor;

    RecordCodec(Class<?> type) throws NoSuchMethodException {
        this.type = type;
        RecordComponent[] components = type.getRecordComponents();
        List<Field> inOrder = new ArrayList<>();
        SortedMap<Integer, AddedField> byTag = new TreeMap<>();
        for (int position = 0; position < components.length; position++) {
            RecordComponent component = components[position];
            Field field = new Field(position, component.getAccessor(), DerivedCodecs.of(component.getGenericType()));
            field.accessor().setAccessible(true);
            Added mark = component.getAnnotation(Added.class);
            if (mark == null) {
                inOrder.add(field);
            } else if (mark.tag() < 0 || byTag.containsKey(mark.tag()) || !CAN_BE_EMPTY.contains(component.getType())) {
                throw new IllegalArgumentException(
                        "the added field %s of %s needs a tag of its own, and a type that can be empty, such as Optional"
                                .formatted(component.getName(), type.getName()));
            } else {
                Object empty = field.codec().decode(new byte[1]);
                byTag.put(
                        mark.tag(),
                        new AddedField(mark.tag(), mark.skippable(), WireLevel.neededFor(component), field, empty));
            }
        }
        original = inOrder.toArray(Field[]::new);
        added = byTag.values().toArray(AddedField[]::new);
        constructor = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
    }

    @Override
    public void write(WireOut out, Object value) {
        try {
            // Read once, since it may rise between counting the fields and writing them.
            int level = WireLevel.ofProcess().inForce();
            Object[] contents = new Object[added.length];
            int present = 0;
            for (int i = 0; i < added.length; i++) {
                Object content = added[i].field().accessor().invoke(value);
                if (added[i].isWritten(content, level)) {
                    contents[i] = content;
                    present++;
                }
            }
            out.writeCount(2 * original.length + (present > 0 ? 1 : 0));
            for (Field field : original) {
                field.codec().write(out, field.accessor().invoke(value));
            }
            if (present > 0) {
                out.writeCount(present);
                writeAdded(out, contents);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** @param contents null for each that is left out */
    private void writeAdded(WireOut out, Object[] contents) {
        for (int i = 0; i < added.length; i++) {
            AddedField each = added[i];
            Object content = contents[i];
            if (content != null) {
                WireLevel.require(each.since(), each.field().accessor().getName());
                out.writeCount(each.tag());
                out.writeBoolean(each.skippable());
                out.writeBytes(each.field().codec().encode(content));
            }
        }
    }

    private static boolean isEmpty(Object content) {
        return switch (content) {
            case Boolean flag -> !flag;
            case Number number -> number.longValue() == 0;
            case String text -> text.isEmpty();
            case Optional<?> optional -> optional.isEmpty();
            case Collection<?> items -> items.isEmpty();
            case Map<?, ?> map -> map.isEmpty();
            default -> Array.getLength(content) == 0;
        };
    }

    @Override
    public Object read(WireIn in) {
        int header = in.readCount();
        if (header >> 1 != original.length) {
            throw refusal("has %d fields, not %d".formatted(header >> 1, original.length));
        }
        in.descend();
        Object[] values = new Object[original.length + added.length];
        for (Field field : original) {
            values[field.position()] = field.codec().read(in);
        }
        for (AddedField each : added) {
            values[each.field().position()] = each.empty();
        }
        for (int left = (header & 1) == 0 ? 0 : in.readLength(); left > 0; left--) {
            readAdded(in, values);
        }
        in.ascend();
        try {
            return constructor.newInstance(values);
        } catch (InvocationTargetException e) {
            throw e.getCause() instanceof RuntimeException refusal ? refusal : new IllegalStateException(e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private void readAdded(WireIn in, Object[] values) {
        int tag = in.readCount();
        boolean skippable = in.readBoolean();
        int length = in.readLength();
        for (AddedField each : added) {
            if (each.tag() == tag) {
                int start = in.position();
                values[each.field().position()] = each.field().codec().read(in);
                if (in.position() != start + length) {
                    throw refusal("has something else in the field with tag " + tag);
                }
                return;
            }
        }
        if (!skippable) {
            throw refusal("has a field with tag " + tag + ", which this build does not know and may not ignore");
        }
        in.skip(length);
    }

    private IllegalArgumentException refusal(String why) {
        return new IllegalArgumentException(
                "this %s %s: another build may have written it".formatted(type.getSimpleName(), why));
    }
}
