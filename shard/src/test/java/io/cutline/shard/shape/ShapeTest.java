package io.cutline.shard.shape;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.shard.column.Coding;
import io.cutline.simulation.Seeds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ShapeTest {
    /** 2024-01-06T10:20:30.120Z. */
    private static final long MICROS = 1_704_536_430_120_000L;

    static Stream<Arguments> spellings() {
        return Stream.of(
                Arguments.of("\"é b\"", "é b", "\"<T  >\""),
                Arguments.of("\"a\\n\\\"é/\\u0001\"", "a\n\"é/\1", "\"<T !>\""),
                Arguments.of("\"\\u00e9\\ud83d\\ude00\"", "é😀", "\"<T #>\""),
                Arguments.of("\"\\u00E9\\/\\u003C\\u003D\"", "é/<=", "\"<T _>\""),
                Arguments.of("-12", -12L, "<N  >"),
                Arguments.of("\"12\"", 12L, "\"<N  >\""),
                Arguments.of("12.0", 12L, "<N! >"),
                Arguments.of("9223372036854775807", Long.MAX_VALUE, "<N  >"),
                Arguments.of("19.90", 1990L, "<N\"\">"),
                Arguments.of("-0.05", -5L, "<N!\">"),
                Arguments.of("1704536430120", MICROS, "<N #>"),
                Arguments.of("4", 4.0, "<D  >"),
                Arguments.of("-4.25", -4.25, "<D! >"),
                Arguments.of("0.10", 0.1, "<D\" >"),
                Arguments.of("0.30000000000000004", 0.1 + 0.2, "<R1 >"),
                Arguments.of("false", false, "<B  >"),
                Arguments.of("\"2024-01-06\"", MICROS, "\"<Y h>\""),
                Arguments.of("\"2024-01-06T10:20:30.120Z\"", MICROS, "\"<I#h>Z\""),
                Arguments.of("\"2024-01-06 15:50:30.12+05:30\"", MICROS, "\"<S\"~>+05:30\""),
                Arguments.of("\"1969-12-31T22:59:59-01\"", -1_000_000L, "\"<I d>-01\""),
                Arguments.of("1e2", 100.0, "(1e2)"),
                Arguments.of("-0.0", -0.0, "(-0.0)"),
                Arguments.of("\"\\u0041\"", "A", "\"(\\u0041)\""),
                Arguments.of("\"another\"", "value", "\"(another)\""));
    }

    /** Stored shapes hold these styles, so what each spells must never change. */
    @ParameterizedTest
    @MethodSource("spellings")
    void aValueBecomesASlotOnlyIfAStyleSpellsItBack(String json, Object value, String expected) {
        String shape = cut("{\"o\": {\"v\" :" + json + "}}", Map.of("f.o.v", value));

        assertThat(shape.replace("f.o.v", "")).isEqualTo("{\"o\": {\"v\" :" + expected + "}}");
    }

    @Test
    void anArraysElementsTakeTheValuesOfAListInTurn() {
        String shape = cut(
                "{\"l\":[{\"q\":1},{},{\"q\":null},{\"q\":2e0},{\"q\":3}],\"q\":1}",
                Map.of("n.l.q", Arrays.asList(1L, null, null, 2L, 3L)));

        assertThat(shape.replace("n.l.q", ""))
                .isEqualTo("{\"l\":[{\"q\":<N  >}),{},{\"q\":null},{\"q\":<-  >(2e0)},{\"q\":<N  >})],\"q\":(1)}");
    }

    @Test
    void noLengthOfAnArrayMakesANewRun() {
        Set<String> runs = new HashSet<>();
        for (int length = 1; length < 50; length++) {
            List<Long> values = LongStream.range(0, length).boxed().toList();
            String array =
                    values.stream().map(q -> "{\"q\":" + q + "}").toList().toString();
            String shape = cut("{\"listed\":" + array + ",\"unmapped\":" + array + "}", Map.of("n.listed.q", values));
            runs.addAll(List.of(shape.split("(\\(\\d+)?\\)")));
        }

        assertThat(runs).hasSize(5);
    }

    @Test
    void evenWhatIsNoJsonComesBack() {
        List<String> pieces = List.of(
                "{",
                "}",
                "[",
                "]",
                ",",
                ":",
                "\"",
                "\\",
                "\\u12",
                " ",
                "\"a\":",
                "\"a\":",
                "\"b\":",
                "1",
                "-",
                ".",
                "0",
                "true",
                "null",
                "é",
                "2024-01-06",
                "T10:20:30",
                "+99:99",
                "[".repeat(60),
                "\3",
                "\2");
        Seeds.run(20_000, 20_000, seed -> {
            SplittableRandom random = new SplittableRandom(seed);
            String source = random.ints(random.nextInt(12), 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining());
            long number = random.nextLong() >> random.nextInt(64);
            cut(source, Map.of("f.a", number, "f.b", "é\\", "n.a", List.of(1L, number)));
        });
    }

    /** Checks that the shape spells the source, and gives it with slots in angle brackets and the residue in round ones. */
    private static String cut(String source, Map<String, Object> columns) {
        IOFunction<String, Cell> cells = name -> switch (columns.get(name)) {
            case null -> null;
            case String text -> into -> into.set(new BytesRef(text));
            case List<?> values -> into -> into.set(listOf(values));
            case Object number -> into -> into.set(Coding.of(number));
        };
        try {
            BytesRef shape = new ShapeCutter(cells).cut(new BytesRef(source));
            BytesRefBuilder spelled = new BytesRefBuilder();
            new ShapeSpeller(cells).spell(shape, spelled);
            assertThat(spelled.get().utf8ToString()).isEqualTo(source);
            return new String(shape.bytes, 0, shape.length, StandardCharsets.ISO_8859_1)
                    .replace((char) Shape.SLOT, '<')
                    .replace((char) Shape.SLOT_END, '>')
                    .replace((char) Shape.RUN_END, '(')
                    .replace((char) Shape.RUN_START, ')');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static BytesRef listOf(List<?> values) {
        ValueList.Builder list = new ValueList.Builder();
        for (Object value : values) {
            if (value instanceof Long number) {
                list.addNumber(number);
            } else {
                list.addNulls(1);
            }
        }
        return list.get();
    }
}
