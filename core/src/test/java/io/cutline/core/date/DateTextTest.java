package io.cutline.core.date;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DateTextTest {
    @ParameterizedTest
    @ValueSource(strings = {"Europe/Berlin", "America/Santiago", "America/Havana", "Africa/Cairo", "+05:45"})
    void eachDayEndsWhereTheNextBegins(String name) {
        ZoneId zone = ZoneId.of(name);
        DateText dates = new DateText(DateText.USUAL_FORMAT, zone);
        LocalDate.of(2024, 1, 1).datesUntil(LocalDate.of(2025, 1, 1)).forEach(day -> {
            assertThat(dates.parse(day.toString(), false))
                    .contains(day.atStartOfDay(zone).toInstant());
            assertThat(dates.parse(day.toString(), true))
                    .contains(day.plusDays(1).atStartOfDay(zone).toInstant().minusNanos(1));
        });
    }
}
