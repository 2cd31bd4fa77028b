package io.cutline.shard.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.CutlineException;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Replicas learn different templates, so a template must never accept what the parser refuses, or read it otherwise.
 * {@code -Dtemplates.seeds=N} makes the run longer.
 */
class TemplatesTest {
    private static final Pattern SCALAR = Pattern.compile("\\?");

    private static final List<String> LAYOUTS = List.of(
            "{'a':?}",
            " { 'a' : ? , 'free':?}\n",
            "{'a':?,'o':{'b':?}}",
            "{'o.b':?,'o':{'b':?}}",
            "{'o':?,'a':?}",
            "{'a':[?,?]}",
            "{'o':[{'b':?}]}",
            "{'free':[?,{'a':?},[?]],'a':?}",
            "{'o':{'free':{},'b':?},'é':?}",
            "{'\\u0061':?}",
            "{'a':?,'a':?}",
            "{'':{'a':?}}",
            "{}");

    private static final List<String> SCALARS =
            List.of(("null true false 0 -0 -0.0 0.0 7 -7 127 128 2024 -202 20240 1.5 1. .5 01 -01 - 1e3 1E+3 1.0 +1 "
                            + "2147483647 2147483648 -2147483649 999999999999999999 9223372036854775807 9223372036854775808 9007199254740993 "
                            + "253402300799999 253402300800000 -62135596800000 -62135596800001 0.1234567890123 nul truex 1-1 1.2.3 NaN [] {} [1] "
                            + "'' '7' '1.5' 'true' 'abc' 'abcdefghijklmnopq' 'é€😀' '\\n' '\\'' '\\\\' '\\ud800' '\\u00e9' '\\x' '\t' '\u007f' '10.0.0.1' "
                            + "'2024-02-29T23:59:59Z' '2023-02-29T00:00:00Z' '0000-01-01T00:00:00Z' '0001-01-01T00:00:00.000Z' '2024-01-01T24:00:00Z' "
                            + "'1969-12-31T23:59:59.999Z' '2024-01-01T00:00:60Z' '2024-01-01' '2024-01-01T00:00:00.1Z' '2024-01-01T00:00:00,123Z'")
                    .split(" "));

    @Test
    void aTemplateReadsOnlyWhatTheParserAcceptsAndAsItDoes() {
        int hits = 0;
        int seeds = Integer.getInteger("templates.seeds", 600);
        for (int seed = 0; seed < seeds; seed++) {
            Random random = new Random(seed);
            Mapping mapping = new Mapping(
                    Stream.of("a", "o.b").map(name -> field(name, random)).toList());
            DocumentParser parser = new DocumentParser(mapping);
            Templates templates = new Templates(new MappedPaths(mapping.fields()), true);
            for (int i = 0; i < 300; i++) {
                byte[] source = source(random);
                Cells quick = templates.parse(source);
                Cells slow = parsedOrNull(parser, source);
                if (quick != null) {
                    hits++;
                    assertThat(slow != null && quick.hasSameValues(slow))
                            .as("seed %d: %s by %s", seed, new String(source, StandardCharsets.UTF_8), mapping)
                            .isTrue();
                } else if (slow != null) {
                    templates.learn(source);
                }
            }
        }
        assertThat(hits).isGreaterThan(10 * seeds);
    }

    @Test
    void aPlainTextIsLeftInItsSourceAndAKeywordKeepsItsLimit() {
        Templates templates = new Templates(new MappedPaths(List.of(new Mapping.Field("a", FieldType.KEYWORD))), true);
        templates.learn(json("{'a':'x'}"));
        assertThat(templates.parse(json("{'a':'" + "x".repeat(32_766) + "'}")).isApart(0))
                .isFalse();
        assertThat(templates.parse(json("{'a':'" + "x".repeat(32_767) + "'}"))).isNull();
    }

    @Test
    void aNewLayoutIsLearntInTheEndAfterAnyNumberOfOthers() {
        Templates templates = new Templates(new MappedPaths(List.of()), true);
        for (int i = 0; i < 1000; i++) {
            templates.learn(json("{'key" + i + "':1}"));
        }
        assertThat(templates.parse(json("{'key999':1}"))).isNull();
        for (int i = 0; i < 20_000 && templates.parse(json("{'lasting':1}")) == null; i++) {
            templates.learn(json("{'lasting':1}"));
        }
        assertThat(templates.parse(json("{'lasting':2}"))).isNotNull();
    }

    private static Cells parsedOrNull(DocumentParser parser, byte[] source) {
        try {
            return Cells.of(source, parser.parse(source));
        } catch (CutlineException _) {
            return null;
        }
    }

    private static Mapping.Field field(String name, Random random) {
        FieldType type = pick(List.of(FieldType.values()), random);
        Map<FieldOption, String> options = new EnumMap<>(FieldOption.class);
        for (var option : List.of(
                Map.entry(FieldOption.COERCE, ""),
                Map.entry(FieldOption.COERCE, ""),
                Map.entry(FieldOption.COERCE_WITH_LOSS, ""),
                Map.entry(FieldOption.IGNORE_MALFORMED, ""),
                Map.entry(FieldOption.ARRAY, ""),
                Map.entry(FieldOption.IGNORE_ABOVE, "3"),
                Map.entry(FieldOption.SCALING_FACTOR, "100"),
                Map.entry(FieldOption.FORMAT, "epoch_second"))) {
            if (random.nextInt(5) == 0) {
                options.put(option.getKey(), option.getValue());
            }
        }
        if (type == FieldType.LONG && random.nextBoolean()) {
            options.put(FieldOption.NULL_VALUE, "5");
        }
        return new Mapping.Field(name, type, options);
    }

    private static byte[] source(Random random) {
        byte[] source =
                json(SCALAR.matcher(pick(LAYOUTS, random)).replaceAll(_ -> Matcher.quoteReplacement(scalar(random))));
        if (random.nextInt(5) == 0) {
            source[random.nextInt(source.length)] = (byte) random.nextInt(random.nextBoolean() ? 256 : 64);
        }
        return source;
    }

    private static String scalar(Random random) {
        return switch (random.nextInt(8)) {
            case 0, 1 -> "null";
            case 2 -> Long.toString(random.nextLong() >> random.nextInt(64));
            case 3 -> (random.nextInt() >> random.nextInt(32)) + "." + random.nextInt(1_000_000);
            default -> pick(SCALARS, random);
        };
    }

    private static <T> T pick(List<T> among, Random random) {
        return among.get(random.nextInt(among.size()));
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
