package io.cutline.harness.workload;

import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The values of the keyword fields, most popular first. */
final class Terms {
    static final String GERMANY = "DE";
    static final List<String> COUNTRIES = Stream.concat(
                    Stream.of(GERMANY), numbered("C%02d", 40).stream().skip(1))
            .toList();
    static final List<String> CATEGORIES = numbered("cat%02d", 50);
    static final List<String> REGIONS = numbered("r%d", 8);
    static final List<String> TIERS = numbered("t%d", 3);
    static final List<String> STATUSES = List.of("delivered", "shipped", "open", "cancelled", "disputed");

    private Terms() {}

    static String any(List<String> terms, RandomGenerator random) {
        return terms.get(random.nextInt(terms.size()));
    }

    private static List<String> numbered(String format, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> String.format(Locale.ROOT, format, i))
                .toList();
    }
}
