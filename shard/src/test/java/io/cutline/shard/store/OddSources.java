package io.cutline.shard.store;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Valid documents, in every spacing, order of keys, escaping and spelling of numbers and dates. Each instance has its own tidiness. */
final class OddSources {
    static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("key", FieldType.KEYWORD),
            new Mapping.Field("n", FieldType.LONG),
            new Mapping.Field("body", FieldType.TEXT),
            new Mapping.Field("x", FieldType.DOUBLE),
            new Mapping.Field("at", FieldType.DATE),
            new Mapping.Field("o.flag", FieldType.BOOLEAN),
            new Mapping.Field("o.größe", FieldType.KEYWORD),
            new Mapping.Field("late", FieldType.LONG)));

    private final RandomGenerator random;

    /** One choice in so many is an odd one. */
    private final int tidiness;

    OddSources(RandomGenerator random) {
        this.random = random;
        tidiness = 2 << random.nextInt(7);
    }

    byte[] next() {
        List<String> members = new ArrayList<>();
        maybe(members, "key", () -> string(words(2)));
        maybe(members, "n", this::whole);
        maybe(members, "body", () -> string(words(random.nextInt(600) == 0 ? 20_000 : 12)));
        maybe(members, "x", this::fraction);
        maybe(members, "at", this::date);
        maybe(members, "late", this::whole);
        maybe(members, "extra", () -> anything(3));
        if (odd()) {
            maybe(members, "o.flag", () -> pick("true", "false"));
            maybe(members, "k" + random.nextInt(), this::whole);
        } else {
            List<String> inner = new ArrayList<>();
            maybe(inner, "flag", () -> pick("true", "false"));
            maybe(inner, "größe", () -> string(words(1)));
            maybe(inner, "n", this::whole);
            maybe(members, "o", () -> object(inner));
        }
        return (gap() + object(members) + gap()).getBytes(StandardCharsets.UTF_8);
    }

    private void maybe(List<String> members, String key, Supplier<String> value) {
        if (!odd()) {
            members.add(gap() + string(key) + gap() + ":" + gap() + (veryOdd() ? "null" : value.get()) + gap());
        }
    }

    private String object(List<String> members) {
        if (odd()) {
            Collections.shuffle(members, random);
        }
        return "{" + String.join(",", members) + gap() + "}";
    }

    private String anything(int depth) {
        return switch (random.nextInt(depth == 0 ? 4 : 6)) {
            case 0 -> fraction();
            case 1 -> string(words(3));
            case 2 -> pick("true", "false", "null");
            case 3 -> date();
            case 4 ->
                Stream.generate(() -> gap() + anything(depth - 1) + gap())
                        .limit(random.nextInt(5))
                        .collect(Collectors.joining(",", "[", "]"));
            default -> {
                List<String> members = new ArrayList<>();
                List.of("", "key", "n").forEach(key -> maybe(members, key, () -> anything(depth - 1)));
                yield object(members);
            }
        };
    }

    private String whole() {
        long number = random.nextLong() >> random.nextInt(64);
        return odd()
                ? pick("0", "-0", "0.00", "1e3", "12E+0", number + ".0", "" + Long.MIN_VALUE, "" + Long.MAX_VALUE)
                : Long.toString(number);
    }

    private String fraction() {
        double number = random.nextGaussian() * Math.pow(10, random.nextInt(-8, 22));
        return odd()
                ? pick("-0.0", "4.9e-324", "0.1000000000000000055", "1." + "0".repeat(300), "" + number, whole())
                : String.format(Locale.ROOT, "%." + random.nextInt(odd() ? 45 : 4) + "f", number);
    }

    private String date() {
        Instant instant = Instant.ofEpochSecond(
                random.nextLong(-62_000_000_000L, 250_000_000_000L), random.nextInt(1000) * (odd() ? 999 : 1_000_000L));
        var zoned = instant.atOffset(ZoneOffset.ofTotalSeconds(300 * random.nextInt(-216, 217)));
        return pick(
                "" + instant.toEpochMilli(),
                string(instant.toString()),
                string(zoned.toLocalDate().toString()),
                string(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(zoned)));
    }

    private String words(int most) {
        return Stream.generate(() -> odd()
                        ? pick(
                                "",
                                "\"",
                                "\\",
                                "/",
                                "\n",
                                "\0\1\2\3",
                                "\177",
                                "é",
                                "語",
                                "😀",
                                "<a='&'>",
                                "]},",
                                "007",
                                "\\u0041")
                        : "w" + random.nextInt(1 << random.nextInt(12)))
                .limit(random.nextInt(most + 1))
                .collect(Collectors.joining(" "));
    }

    /** As one writer would, whose habits are drawn here, or with any character escaped at random. */
    private String string(String text) {
        String alsoEscaped = odd() ? pick("/", "<>&", "<>&='", "é") : "";
        boolean ascii = odd();
        boolean erratic = veryOdd();
        String hex = odd() ? "\\u%04X" : "\\u%04x";
        StringBuilder json = new StringBuilder("\"");
        text.chars().forEach(unit -> {
            boolean chosen = alsoEscaped.indexOf(unit) >= 0 || (erratic && unit < 0x800 && random.nextBoolean());
            if (unit == '"' || unit == '\\' || (unit == '/' && chosen)) {
                json.append('\\').append((char) unit);
            } else if (unit == '\n' && !chosen) {
                json.append("\\n");
            } else if (unit < ' ' || chosen || (ascii && unit > '~')) {
                json.append(String.format(hex, unit));
            } else {
                json.append((char) unit);
            }
        });
        return json.append('"').toString();
    }

    private String gap() {
        return veryOdd() ? pick(" ", "\t", "\r\n  ") : "";
    }

    private boolean veryOdd() {
        return odd() && random.nextInt(tidiness) == 0;
    }

    private boolean odd() {
        return random.nextInt(tidiness) == 0;
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
