package io.cutline.core.wire;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Builds the codecs that {@link Codec#of} describes. */
final class DerivedCodecs {
    private static final Map<Class<?>, Codec<Object>> KNOWN = new ConcurrentHashMap<>();

    static {
        define(WireOut::writeBoolean, WireIn::readBoolean, boolean.class, Boolean.class);
        define(WireOut::writeLong, WireIn::readLong, long.class, Long.class);
        define(WireOut::writeDouble, WireIn::readDouble, double.class, Double.class);
        define(
                (WireOut out, Integer value) -> out.writeLong(value),
                in -> (int) in.readLong(),
                int.class,
                Integer.class);
        define(WireOut::writeString, WireIn::readString, String.class);
        define(WireOut::writeBytes, WireIn::readBytes, byte[].class);
        define(DerivedCodecs::writeLongs, DerivedCodecs::readLongs, long[].class);
        define(DerivedCodecs::writeInts, DerivedCodecs::readInts, int[].class);
        define(
                (WireOut out, UUID id) -> {
                    out.writeLong(id.getMostSignificantBits());
                    out.writeLong(id.getLeastSignificantBits());
                },
                in -> new UUID(in.readLong(), in.readLong()),
                UUID.class);
    }

    private DerivedCodecs() {}

    static Codec<Object> of(Type type) {
        if (type instanceof ParameterizedType generic) {
            return container((Class<?>) generic.getRawType(), generic.getActualTypeArguments());
        }
        return KNOWN.computeIfAbsent((Class<?>) type, Deferred::new);
    }

    /** As {@link #of}, but derived at once. */
    static Codec<?> derived(Class<?> type) {
        Codec<Object> codec = of(type);
        return codec instanceof Deferred deferred ? deferred.derived() : codec;
    }

    /** Derives on first use, so that a type may contain itself. */
    private static final class Deferred implements Codec<Object> {
        private final Class<?> type;
        private final int since;
        private volatile Codec<Object> derived;

        Deferred(Class<?> type) {
            this.type = type;
            since = WireLevel.neededFor(type);
        }

        private Codec<Object> derived() {
            if (derived == null) {
                derived = derive(type);
            }
            return derived;
        }

        @Override
        public void write(WireOut out, Object value) {
            if (since > WireLevel.OLDEST) {
                WireLevel.require(since, type.getSimpleName());
            }
            derived().write(out, value);
        }

        @Override
        public Object read(WireIn in) {
            return derived().read(in);
        }
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    private static Codec<Object> derive(Class<?> type) {
        try {
            if (Arrays.stream(type.getFields())
                    .anyMatch(field -> field.getName().equals("CODEC"))) {
                Field own = type.getField("CODEC");
                own.setAccessible(true);
                return (Codec<Object>) own.get(null);
            }
            if (type.isEnum()) {
                return new EnumCodec(type);
            }
            if (type.isRecord()) {
                return new RecordCodec(type);
            }
            if (type.isSealed()) {
                return new SealedCodec(type);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot derive a codec for " + type, e);
        }
        throw new IllegalArgumentException("no codec for " + type);
    }

    private static Codec<Object> container(Class<?> raw, Type[] arguments) {
        Codec<Object> first = of(arguments[0]);
        if (raw == List.class) {
            return items(first, value -> (List<?>) value, Collections::unmodifiableList);
        }
        if (raw == Set.class) {
            return items(
                    first, value -> (Set<?>) value, items -> Collections.unmodifiableSet(new LinkedHashSet<>(items)));
        }
        if (raw == Optional.class) {
            return optional(first);
        }
        if (raw == Map.class) {
            return map(first, of(arguments[1]));
        }
        throw new IllegalArgumentException("no codec for " + raw);
    }

    /** As a list of one item or none. */
    private static Codec<Object> optional(Codec<Object> item) {
        return codec(
                (out, value) -> {
                    Optional<?> content = (Optional<?>) value;
                    out.writeCount(content.isPresent() ? 1 : 0);
                    if (content.isPresent()) {
                        item.write(out, content.get());
                    }
                },
                in -> switch (in.readLength()) {
                    case 0 -> Optional.empty();
                    case 1 -> Optional.of(item.read(in));
                    default -> throw new IllegalArgumentException("an optional value has several items");
                });
    }

    private static Codec<Object> items(
            Codec<Object> item, Function<Object, Collection<?>> open, Function<List<Object>, Object> wrap) {
        return codec(
                (out, value) -> {
                    Collection<?> items = open.apply(value);
                    out.writeCount(items.size());
                    items.forEach(each -> item.write(out, each));
                },
                in -> {
                    int size = in.readLength();
                    // Lists nest, and each could claim the whole rest of the message.
                    List<Object> items = new ArrayList<>(Math.min(size, 256));
                    for (int i = 0; i < size; i++) {
                        items.add(item.read(in));
                    }
                    return wrap.apply(items);
                });
    }

    private static Codec<Object> map(Codec<Object> keys, Codec<Object> values) {
        return codec(
                (WireOut out, Object value) -> {
                    Map<?, ?> map = (Map<?, ?>) value;
                    out.writeCount(map.size());
                    map.forEach((key, each) -> {
                        keys.write(out, key);
                        values.write(out, each);
                    });
                },
                in -> {
                    Map<Object, Object> map = new LinkedHashMap<>();
                    for (int left = in.readLength(); left > 0; left--) {
                        map.put(keys.read(in), values.read(in));
                    }
                    return Collections.unmodifiableMap(map);
                });
    }

    private static void writeInts(WireOut out, int[] values) {
        out.writeCount(values.length);
        for (int value : values) {
            out.writeLong(value);
        }
    }

    private static int[] readInts(WireIn in) {
        int[] values = new int[in.readLength()];
        for (int i = 0; i < values.length; i++) {
            values[i] = (int) in.readLong();
        }
        return values;
    }

    private static void writeLongs(WireOut out, long[] values) {
        out.writeCount(values.length);
        for (long value : values) {
            out.writeLong(value);
        }
    }

    private static long[] readLongs(WireIn in) {
        long[] values = new long[in.readLength()];
        Arrays.setAll(values, _ -> in.readLong());
        return values;
    }

    @SuppressWarnings("unchecked")
    private static <T> void define(BiConsumer<WireOut, T> write, Function<WireIn, T> read, Class<?>... types) {
        for (Class<?> type : types) {
            KNOWN.put(type, (Codec<Object>) codec(write, read));
        }
    }

    private static <T> Codec<T> codec(BiConsumer<WireOut, T> write, Function<WireIn, T> read) {
        return new Codec<>() {
            @Override
            public void write(WireOut out, T value) {
                write.accept(out, value);
            }

            @Override
            public T read(WireIn in) {
                return read.apply(in);
            }
        };
    }
}
