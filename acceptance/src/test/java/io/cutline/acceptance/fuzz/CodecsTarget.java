package io.cutline.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The same bytes to the codec of every request and reply between nodes. A codec may refuse them with any runtime
 * exception, which fails that call only. What it accepts, it must be able to write and read again.
 */
final class CodecsTarget implements Target {
    private final Set<Codec<?>> codecs = new LinkedHashSet<>();

    /** Finds the codecs in static fields, so that a new call is fuzzed without being listed. */
    CodecsTarget() {
        try {
            for (ClassPath.ClassInfo type :
                    ClassPath.from(getClass().getClassLoader()).getTopLevelClassesRecursive("io.cutline")) {
                if (!type.getName().matches("io.cutline.(acceptance|harness).*")) {
                    collect(type.load());
                }
            }
            codecs.add(Codec.of(Class.forName("io.cutline.net.transport.Frame")));
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
        assertThat(codecs).hasSizeGreaterThan(40);
    }

    private void collect(Class<?> type) throws IllegalAccessException {
        for (Field field : type.getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())
                    && (field.getType() == Rpc.class || field.getType() == Codec.class)) {
                field.setAccessible(true);
                Object value = field.get(null);
                codecs.addAll(
                        value instanceof Rpc<?, ?> rpc
                                ? List.of(rpc.request(), rpc.reply())
                                : List.of((Codec<?>) value));
            }
        }
    }

    @Override
    public void feed(byte[] input) {
        codecs.forEach(codec -> read(codec, input));
    }

    private static <T> void read(Codec<T> codec, byte[] input) {
        T message;
        try {
            message = codec.decode(input);
        } catch (RuntimeException _) {
            return;
        }
        codec.decode(codec.encode(message));
    }

    @Override
    public long allowanceBytes(int inputBytes) {
        return (1 << 20) + 2_000L * inputBytes;
    }

    @Override
    public long allocatedBytes() {
        return THREADS.getCurrentThreadAllocatedBytes();
    }
}
