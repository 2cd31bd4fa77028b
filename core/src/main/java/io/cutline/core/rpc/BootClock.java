package io.cutline.core.rpc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A monotonic clock that, on Linux, goes on while the machine is suspended. {@link System#nanoTime} stands still then, so by it a
 * node that wakes would take an old cut for a fresh one, and a lapsed lease for one that it holds. Never compare the two.
 */
@SuppressWarnings("restricted")
public final class BootClock {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final Path BOOT = Path.of("/proc/sys/kernel/random/boot_id");
    private static final int CLOCK_BOOTTIME = 7;
    private static final AtomicLong LAST = new AtomicLong(Long.MIN_VALUE);

    private BootClock() {}

    /** Linked when first used. */
    private static final class Libc {
        static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                        FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS),
                        Linker.Option.critical(true));
    }

    /**
     * Each reading is above all earlier ones of this process, even while the machine's clock stands still. Callers tell which of two events
     * came first by their readings, and with equal ones an old reply would pass for a new one.
     */
    public static long nanoTime() {
        return LAST.accumulateAndGet(read(), (last, read) -> Math.max(last + 1, read));
    }

    /** Names a node's clock. It lasts through restarts of the process where Linux names its boots, since the clock goes on through those. */
    public static long idOf(String node) {
        try {
            byte[] name = (Files.readString(BOOT) + node).getBytes(StandardCharsets.UTF_8);
            return UUID.nameUUIDFromBytes(name).getLeastSignificantBits();
        } catch (IOException notLinux) {
            return new SecureRandom().nextLong();
        }
    }

    private static long read() {
        if (!LINUX) {
            return System.nanoTime();
        }
        long[] secondsAndNanos = new long[2];
        try {
            Libc.CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(secondsAndNanos));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot read the system's clock", e);
        }
        return TimeUnit.SECONDS.toNanos(secondsAndNanos[0]) + secondsAndNanos[1];
    }
}
