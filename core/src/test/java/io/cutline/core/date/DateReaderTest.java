package io.cutline.core.date;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.expr.value.ZoneEdition;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DateReaderTest {
    private static final String FORMAT =
            "yyyy-MM-dd HH:mm[ XX] z||yyyy-MM-dd HH:mm zzzz||strict_date_optional_time||yyyy/MM/dd hh:mm[ a]";

    @ParameterizedTest
    @CsvSource(textBlock = """
            2024-07-15 12:00 MST,                      2024-07-15T19:00:00Z
            2024-07-15 12:00 CET,                      2024-07-15T11:00:00Z
            2024-01-15 12:00 AEST,                     2024-01-15T02:00:00Z
            2024-07-15 12:00 BST,                      2024-07-15T11:00:00Z
            2024-11-03 01:30 EST,                      2024-11-03T06:30:00Z
            2024-07-15 12:00 UTC,                      2024-07-15T12:00:00Z
            2024-07-15 12:00 GMT,                      2024-07-15T12:00:00Z
            2024-07-15 12:00 GMT+05:00,                2024-07-15T07:00:00Z
            2024-07-15 12:00 MSK,                      2024-07-15T09:00:00Z
            2024-07-15 12:00 WEST,                     2024-07-15T11:00:00Z
            2024-07-15 12:00 Europe/Paris,             2024-07-15T10:00:00Z
            2024-11-03 01:30 Pacific Standard Time,    2024-11-03T09:30:00Z
            2024-07-15 12:00 +0800 CST,                2024-07-15T04:00:00Z
            2024-11-03T01:30-05:00[America/New_York],  2024-11-03T06:30:00Z
            2024/01/06 12:00 PM,                       2024-01-06T12:00:00Z
            2024-07-15 12:00 ET,                       2024-07-15T16:00:00Z
            2024-07-15 12:00 Central European Time,    2024-07-15T10:00:00Z
            2024-07-15 12:00 CAT,                      2024-07-15T10:00:00Z
            2024-07-15 12:00 IST,
            2024-07-15 12:00 CST,
            2024-07-15 12:00 Mountain Standard Time,
            2024-07-15 12:00 Eastern Standard Time,
            2024-07-15 12:00 Central European Standard Time,
            2024-01-15 12:00 New Zealand Standard Time,
            2024-03-10 02:30 Pacific Standard Time,
            2024-01-15 12:00 Arabian Standard Time,
            2024-01-15 12:00 Samoa Standard Time,
            2024-01-15 12:00 Mountain Standard Time,   2024-01-15T19:00:00Z
            2024-01-15 12:00 Mountain Daylight Time,   2024-01-15T18:00:00Z
            2024-07-15 12:00 British Summer Time,      2024-07-15T11:00:00Z
            2024-07-15 12:00 India Standard Time,      2024-07-15T06:30:00Z
            2024-07-15 12:00 Greenwich Mean Time,      2024-07-15T12:00:00Z
            2024-11-03T01:30[America/New_York],
            2024-03-10T02:30[America/New_York],
            2024/01/06 12:00,
            """)
    void aDateIsItsOneInstantOrIsRefused(String text, Instant meant) {
        assertThat(new DateFormats(FORMAT).parse(text)).isEqualTo(Optional.ofNullable(meant));
        assertThat(new DateText(FORMAT, ZoneOffset.UTC).parse(text, false)).isEqualTo(Optional.ofNullable(meant));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            2024-07-15 BST,              2024-07-15T23:00:00Z
            2024-01-15 AEST,             2024-01-15T14:00:00Z
            2024-03-10 EST,              2024-03-11T05:00:00Z
            2024-03-10 ET,               2024-03-11T04:00:00Z
            2024-03-10 America/New_York, 2024-03-11T04:00:00Z
            2024-03-10 +02:00,           2024-03-10T22:00:00Z
            """)
    void aDayEndsByTheClocksThatItNames(String day, Instant next) {
        assertThat(new DateText("yyyy-MM-dd z", ZoneOffset.UTC).parse(day, true))
                .contains(next.minusNanos(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Europe/London",
                "Europe/Dublin",
                "Europe/Lisbon",
                "Europe/Berlin",
                "Europe/Athens",
                "Europe/Moscow",
                "America/Chicago",
                "America/Denver",
                "America/Sao_Paulo",
                "America/Halifax",
                "Asia/Shanghai",
                "Asia/Tokyo",
                "Asia/Jerusalem",
                "Australia/Sydney",
                "Australia/Brisbane",
                "Pacific/Auckland"
            })
    void aLongNameIsReadAsItWasWritten(ZoneId region) {
        DateTimeFormatter written = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm zzzz", Locale.ENGLISH)
                .withZone(region);
        for (String instant : List.of("2024-01-15T12:00:00Z", "2024-07-15T12:00:00Z")) {
            assertThat(new DateFormats(FORMAT).parse(written.format(Instant.parse(instant))))
                    .contains(Instant.parse(instant));
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            zZ,      GMT+0800,                2024-07-14T16:00:00Z
            zZ,      GMT-0700,                2024-07-15T07:00:00Z
            XXX z,   +08:00 CST,              2024-07-14T16:00:00Z
            Z z,     +0530 IST,               2024-07-14T18:30:00Z
            XXX z,   +01:00 BST,              2024-07-14T23:00:00Z
            XXX z,   -07:00 MT,               2024-07-15T07:00:00Z
            XXX VV,  -05:00 America/New_York, 2024-07-15T05:00:00Z
            """)
    void aDayGoesByTheOffsetBesideItsZonesName(String letters, String zone, Instant start) {
        var dates = new DateText("yyyy-MM-dd " + letters, ZoneOffset.UTC);
        assertThat(dates.parse("2024-07-15 " + zone, false)).contains(start);
        assertThat(dates.parse("2024-07-15 " + zone, true))
                .contains(start.plus(Duration.ofDays(1)).minusNanos(1));
    }

    @Test
    void aReplayOfAnEarlierEntryGuessesAsItsFirstRunDid() {
        assertThat(ZoneEdition.JDK.call(() -> new DateFormats("yyyy-MM-dd zZ").parse("2024-07-15 GMT+0800")))
                .contains(Instant.parse("2024-07-15T00:00:00Z"));
        assertThat(ZoneEdition.JDK.call(() -> new DateFormats(FORMAT).parse("2024-07-15 12:00 Mountain Standard Time")))
                .contains(Instant.parse("2024-07-15T18:00:00Z"));
        assertThat(ZoneEdition.JDK.call(() -> new DateFormats(FORMAT).parse("2024-11-03T01:30[America/New_York]")))
                .contains(Instant.parse("2024-11-03T05:30:00Z"));
    }
}
