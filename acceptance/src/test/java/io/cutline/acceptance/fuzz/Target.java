package io.cutline.acceptance.fuzz;

import com.sun.management.ThreadMXBean;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Something to feed bytes to. It throws if they show a bug. */
interface Target {
    Pattern ESCAPE = Pattern.compile("\\\\(n|r|x[0-9a-f]{2})");
    ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    void feed(byte[] input) throws IOException;

    /** The most that one input may allocate. By default it leaves room for what an idle node does meanwhile. */
    default long allowanceBytes(int inputBytes) {
        return 64 << 20;
    }

    default long allocatedBytes() {
        return THREADS.getTotalThreadAllocatedBytes();
    }

    /** Loading classes and background work allocate too, but they do not follow an input each time that it is fed. */
    default void check(byte[] input) throws IOException {
        long usedBytes = 0;
        for (int attempt = 0; attempt < 3; attempt++) {
            long before = allocatedBytes();
            feed(input);
            usedBytes = allocatedBytes() - before;
            if (usedBytes <= allowanceBytes(input.length)) {
                return;
            }
        }
        AssertionError find = new AssertionError(input.length + " bytes of input allocated " + usedBytes);
        // The fuzzer tells finds apart by their stacks, and would take all of these for one.
        find.setStackTrace(new StackTraceElement[] {
            new StackTraceElement(getClass().getName(), "input" + Integer.toHexString(Arrays.hashCode(input)), null, -1)
        });
        throw find;
    }

    /** Any failure but one with a code, other than INTERNAL, is a bug. */
    static void mayRefuse(Runnable reading) {
        try {
            reading.run();
        } catch (CutlineException e) {
            if (e.code() == ErrorCode.INTERNAL) {
                throw e;
            }
        }
    }

    static Target named(String name, Supplier<Victim> victim) {
        return switch (name) {
            case "pg" -> new PgTarget(victim.get());
            case "sql" -> new SqlTarget();
            case "values" -> new ValuesTarget();
            case "http" -> new HttpTarget(victim.get());
            case "ports" -> new PortsTarget(victim.get());
            case "codecs" -> new CodecsTarget();
            default -> throw new IllegalArgumentException("no target is called " + name);
        };
    }

    /** A target's seeds and past finds: one a line, with \n, \r and \xHH for the bytes that a line cannot hold. */
    static List<String> corpus(String name) throws IOException {
        try (InputStream in = Target.class.getResourceAsStream("/fuzz/" + name + ".txt")) {
            return new String(in.readAllBytes(), StandardCharsets.ISO_8859_1)
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .toList();
        }
    }

    static byte[] unescape(String line) {
        return ESCAPE.matcher(line)
                .replaceAll(escape -> Matcher.quoteReplacement(
                        switch (escape.group(1)) {
                            case "n" -> "\n";
                            case "r" -> "\r";
                            default -> Character.toString(HexFormat.fromHexDigits(escape.group(1), 1, 3));
                        }))
                .getBytes(StandardCharsets.ISO_8859_1);
    }
}
