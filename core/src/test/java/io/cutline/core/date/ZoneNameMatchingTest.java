package io.cutline.core.date;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.ParsePosition;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneNameMatchingTest {
    private static final String TIME = "2024-01-15 10:00 ";

    private static Set<String> zones() {
        Set<String> zones = new TreeSet<>(List.of("", "Z", "UT", "GMT0", "GMT+1", "+01:00", "AD", "AD EST", "ADT"));
        for (String id : ZoneId.getAvailableZoneIds()) {
            // The shipped rules have ids of their own, which no client sends.
            if (id.contains("~")) {
                continue;
            }
            zones.add(id);
            for (boolean isLong : List.of(false, true)) {
                zones.add(ZoneNames.general(ZoneId.of(id), isLong));
                for (String day : List.of("2024-01-15T00:00:00Z", "2024-07-15T00:00:00Z")) {
                    if (!id.startsWith("SystemV")) {
                        zones.add(ZoneNames.at(Instant.parse(day), ZoneId.of(id), isLong));
                    }
                }
            }
        }
        zones.addAll(List.of("NZST (New Zealand Standard Time)", "JST Japan Standard Time", "Japan Standard Time JST"));
        return zones;
    }

    /** The release of wire level 8 left names to the JDK, whose own are those of the build. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "z",
                "zzzz",
                "[z][zzzz]",
                "[zzzz][z]",
                "[VV][z]",
                "[z][VV]",
                "[VV][zzzz]",
                "[v][vvvv]",
                "[G][ ][z]",
                "[z[ (zzzz)]][zzzz]",
                "[z' Standard Time'][zzzz",
                "[XXX][z][ zzzz][ z]"
            })
    void theGreedyChoiceTakesWhatTheJdkTakes(String zone) {
        String pattern = "yyyy-MM-dd HH:mm " + zone;
        DateTimeFormatter jdk = DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH);
        DateReader ours = new DateFormats(pattern).readers().getFirst();

        assertThat(zones()).allSatisfy(name -> {
            String text = TIME + name;
            ParsePosition end = new ParsePosition(0);
            boolean fits = jdk.parseUnresolved(text, end) != null && end.getIndex() == text.length();
            assertThat(ZoneNameMatching.GREEDY.call(() -> ours.given(text)).isPresent())
                    .as(name)
                    .isEqualTo(fits);
        });
    }

    @Test
    void eachLevelReadsAsItsReleaseDid() {
        assertThat(read(8, "[z][zzzz]", "Japan Standard Time")).isEmpty();
        assertThat(read(9, "[z][zzzz]", "Japan Standard Time")).contains(Instant.parse("2024-01-15T01:00:00Z"));
        assertThat(read(10, "[z][zzzz]", "Japan Standard Time")).contains(Instant.parse("2024-01-15T01:00:00Z"));

        assertThat(read(8, "[zzzz][z]", "SystemV/EST5EDT")).contains(Instant.parse("2024-01-15T15:00:00Z"));
        assertThat(read(9, "[zzzz][z]", "SystemV/EST5EDT")).contains(Instant.parse("2024-01-15T14:00:00Z"));
        assertThat(read(10, "[zzzz][z]", "SystemV/EST5EDT")).contains(Instant.parse("2024-01-15T15:00:00Z"));
    }

    private static Optional<Instant> read(int level, String pattern, String zone) {
        DateFormats formats = new DateFormats("yyyy-MM-dd HH:mm " + pattern);
        return ZoneNameMatching.atWireLevel(level).call(() -> formats.parse(TIME + zone));
    }
}
