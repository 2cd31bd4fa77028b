package io.cutline.core.expr.typing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.SetFunctions;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.TextFormat;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives each type, cast, operator and function that the engine lists a megabyte of blanks, digits, exponents and brackets. Each must
 * end or reach a checkpoint soon. The time is the thread's own, so other work on the machine does not count.
 */
class EveryInputTest {
    private static final int MEGABYTE = 1 << 20;

    /** Work that grows with its input takes a few hundredths of this. Work that grows with the square takes many times as much. */
    private static final Duration LONGEST_WITHOUT_CHECKPOINT = Duration.ofSeconds(3);

    private static final long MOST_BYTES_WITHOUT_CHECKPOINT = 1000L * MEGABYTE;

    /** Enough for several passes over a megabyte. What takes more has shown that it can be stopped. */
    private static final int MOST_CHECKPOINTS = 500;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Batch ONE_ROW = new Batch(1, List.of());

    private static final ImmutableMap<String, String> LONG_TEXTS = ImmutableMap.<String, String>builder()
            .put("blanks", filled("1:1", " ", "x"))
            .put("blanks after a date", filled("2024-01-01 1:1", " ", "+1"))
            .put("digits", filled("", "1", ""))
            .put("zeros", filled("0.", "0", "1"))
            .put("the longest number", "7".repeat(130_000))
            .put("an exponent", filled("1e", "0", "1"))
            .put("exponents", filled("[", "1e9999,", "1]"))
            .put("exponents in braces", filled("{", "1e9999,", "1}"))
            .put("opening brackets", filled("", "[({", ""))
            .put("brackets", filled("[", "[[]],", "[]]"))
            .put("keys", filled("{\"" + "é".repeat(MEGABYTE / 2) + "\":1,", "\"a\":1,", "\"b\":1}"))
            .put("letters", filled("\"", "aé", "\""))
            .put("signs", filled("", "%_\\\\'", ""))
            .buildOrThrow();

    private static final Map<Type, Map<String, Expr>> LONG_VALUES = new EnumMap<>(Type.class);

    private static String filled(String start, String filler, String end) {
        return start + filler.repeat((MEGABYTE - start.length()) / filler.length()) + end;
    }

    @ParameterizedTest
    @EnumSource(names = "UNKNOWN", mode = EnumSource.Mode.EXCLUDE)
    void everyTypeAndCast(Type type) {
        LONG_TEXTS.forEach((name, text) -> {
            requireStoppable("reading " + name, () -> TextFormat.parse(type, text));
            requireStoppable("reading an array of " + name, () -> TextFormat.parse(type, "{" + text + "}"));
        });
        longValues(type)
                .forEach((name, value) -> Stream.of(Type.values())
                        .filter(to -> to != Type.UNKNOWN && Casts.exists(type, to))
                        .forEach(to -> requireStoppable(name + " as " + to, () -> run(Coercion.convert(value, to)))));
    }

    static Set<String> names() {
        Set<String> names = new TreeSet<>(Builtins.FUNCTIONS.all().keySet());
        names.addAll(Builtins.OPERATORS.all().keySet());
        // Only the aggregate calls it, with arrays of one length. It runs the code of array_to_string.
        names.remove("string_agg");
        return names;
    }

    /** Each argument in turn is long, and then all that can be. */
    @ParameterizedTest
    @MethodSource("names")
    void everyFunctionAndOperator(String name) {
        Overloads<Builtins.Form> kind = Builtins.FUNCTIONS.has(name) ? Builtins.FUNCTIONS : Builtins.OPERATORS;
        for (Signature<Builtins.Form> form : kind.all().get(name)) {
            List<Type> types = form.params();
            Map<String, List<Expr>> calls = new LinkedHashMap<>();
            for (int place = 0; place < types.size(); place++) {
                for (var input : longValues(types.get(place)).entrySet()) {
                    List<Expr> args = new ArrayList<>(Lists.transform(types, EveryInputTest::shortValue));
                    args.set(place, input.getValue());
                    calls.put(input.getKey() + " as argument " + (place + 1), args);
                    List<Expr> all = types.stream()
                            .map(type -> longValues(type).getOrDefault(input.getKey(), shortValue(type)))
                            .toList();
                    if (!all.equals(args)) {
                        calls.put(input.getKey() + " throughout", all);
                    }
                }
            }
            calls.forEach((input, args) -> requireStoppable(
                    name + types + " of " + input, () -> run(form.meaning().build(form.result(), args))));
        }
    }

    private static void run(Expr expr) {
        if (expr instanceof Expr.Call call && call.op().returnsSet()) {
            List<Object> args = Lists.transform(call.args(), EveryInputTest::valueOf);
            for (Iterator<?> rows = SetFunctions.of(call.op(), new ArrayList<>(args), _ -> {}); rows.hasNext(); ) {
                Effort.spend(1000);
                rows.next();
            }
        } else {
            valueOf(expr);
        }
    }

    private static Object valueOf(Expr expr) {
        return Evaluator.compile(expr).evaluate(ONE_ROW, _ -> {}).get(0);
    }

    private static Expr shortValue(Type type) {
        return new Expr.Literal(type, TextFormat.parse(type, type.isArray() ? "{" + sample(type) + "}" : sample(type)));
    }

    private static String sample(Type type) {
        return switch (type.scalar()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> "2024-01-01";
            case TIME -> "1:1";
            default -> "1";
        };
    }

    /** Those of the texts that are values of this type, if its values can be long. */
    private static synchronized Map<String, Expr> longValues(Type type) {
        return LONG_VALUES.computeIfAbsent(type, _ -> {
            Map<String, Expr> values = new LinkedHashMap<>();
            if (type.isArray()) {
                String elements = filled("{", sample(type) + ",    ", sample(type) + "}");
                values.put("elements", new Expr.Literal(type, TextFormat.parse(type, elements)));
            } else if (type.storage() == Type.Storage.OBJECT && type != Type.INTERVAL) {
                LONG_TEXTS.forEach((name, text) -> requireStoppable(
                        "reading " + name + " as " + type,
                        Integer.MAX_VALUE,
                        () -> values.put(name, new Expr.Literal(type, TextFormat.parse(type, text)))));
            }
            return values;
        });
    }

    private static void requireStoppable(String what, Runnable work) {
        requireStoppable(what, MOST_CHECKPOINTS, work);
    }

    private static void requireStoppable(String what, int mostCheckpoints, Runnable work) {
        Gaps gaps = new Gaps(mostCheckpoints);
        try {
            Effort.under(gaps::checkpoint, work);
        } catch (CutlineException refusal) {
            assertThat(refusal.code()).as(what).isNotEqualTo(ErrorCode.INTERNAL);
        }
        gaps.measure();
        assertThat(Duration.ofNanos(gaps.longestNanos)).as(what).isLessThan(LONGEST_WITHOUT_CHECKPOINT);
        assertThat(gaps.mostBytes).as(what).isLessThan(MOST_BYTES_WITHOUT_CHECKPOINT);
    }

    /** The most time, and the most allocation, between two checkpoints of one thread. */
    private static final class Gaps {
        private int left;
        private long nanos = THREADS.getCurrentThreadCpuTime();
        private long bytes = THREADS.getCurrentThreadAllocatedBytes();
        private long longestNanos;
        private long mostBytes;

        Gaps(int mostCheckpoints) {
            left = mostCheckpoints;
        }

        void measure() {
            long nanosBefore = nanos;
            long bytesBefore = bytes;
            nanos = THREADS.getCurrentThreadCpuTime();
            bytes = THREADS.getCurrentThreadAllocatedBytes();
            longestNanos = Math.max(longestNanos, nanos - nanosBefore);
            mostBytes = Math.max(mostBytes, bytes - bytesBefore);
        }

        void checkpoint() {
            measure();
            if (--left < 0) {
                throw ErrorCode.CANCELLED.error("stopped");
            }
        }
    }
}
