package io.cutline.core.settings;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The type of a setting: how its values are written. Each is held as a long. */
public sealed interface Kind {
    Kind BYTES = new Size();
    Kind TIME = new Time();
    Kind FOLDER = new Folder();
    Pattern AMOUNT = Pattern.compile("(\\d{1,18}) ?([a-z%]*)");

    static Kind count(int least) {
        return new Count(least);
    }

    static Kind oneOf(String... words) {
        return new Choice(List.of(words));
    }

    String name();

    /** @throws IllegalArgumentException saying what was expected */
    long parse(String text, long heapBytes);

    /** In a form that {@link #parse} takes. */
    String print(long value);

    record Size() implements Kind {
        @Override
        public String name() {
            return "size";
        }

        @Override
        public String print(long value) {
            return Long.toString(value);
        }

        @Override
        public long parse(String text, long heapBytes) {
            return amount(
                    text,
                    Map.of("", 1L, "b", 1L, "kb", 1L << 10, "mb", 1L << 20, "gb", 1L << 30, "%", heapBytes / 100),
                    "a size, such as 1048576, 512mb, 2gb, or 25% for that much of the heap");
        }
    }

    /** In milliseconds. */
    record Time() implements Kind {
        @Override
        public String name() {
            return "time";
        }

        @Override
        public long parse(String text, long heapBytes) {
            return amount(
                    text,
                    Map.of("ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L),
                    "a time, such as 250ms, 5s or 2min");
        }

        @Override
        public String print(long value) {
            return value + "ms";
        }
    }

    record Count(int least) implements Kind {
        @Override
        public String name() {
            return "number";
        }

        @Override
        public String print(long value) {
            return Long.toString(value);
        }

        @Override
        public long parse(String text, long heapBytes) {
            String expected = "a whole number from " + least + " to " + Integer.MAX_VALUE;
            long value = amount(text, Map.of("", 1L), expected);
            if (value < least || value > Integer.MAX_VALUE) {
                throw new IllegalArgumentException(expected);
            }
            return value;
        }
    }

    /** Its text is all there is to it, and may be empty for none. */
    record Folder() implements Kind {
        @Override
        public String name() {
            return "folder";
        }

        @Override
        public long parse(String text, long heapBytes) {
            if (!text.isEmpty() && !Path.of(text).isAbsolute()) {
                throw new IllegalArgumentException("an absolute path");
            }
            return 0;
        }

        @Override
        public String print(long value) {
            return "";
        }
    }

    /** Held as the word's position. */
    record Choice(List<String> words) implements Kind {
        @Override
        public String name() {
            return "word";
        }

        @Override
        public long parse(String text, long heapBytes) {
            if (!words.contains(text)) {
                throw new IllegalArgumentException("one of " + String.join(", ", words));
            }
            return words.indexOf(text);
        }

        @Override
        public String print(long value) {
            return words.get((int) value);
        }
    }

    private static long amount(String text, Map<String, Long> units, String expected) {
        Matcher parts = AMOUNT.matcher(text.toLowerCase(Locale.ROOT));
        if (!parts.matches() || !units.containsKey(parts.group(2))) {
            throw new IllegalArgumentException(expected);
        }
        try {
            return Math.multiplyExact(Long.parseLong(parts.group(1)), units.get(parts.group(2)));
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(expected, e);
        }
    }
}
