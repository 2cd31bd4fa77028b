package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.junit.jupiter.api.Test;

class PinnedZonesTest {
    @Test
    void everyRegionChangesItsClocksWhenTheJdkSays() {
        PinnedZones pinned = PinnedZones.ofThisJdk();
        for (String region : ZoneId.getAvailableZoneIds()) {
            if (region.startsWith(ShippedZoneRules.PREFIX)) {
                continue;
            }
            ZoneRules own = ZoneId.of(region).getRules();
            ZoneRules rules = pinned.rulesOf(region).orElseThrow();
            assertThat(rules.getOffset(Instant.EPOCH)).as(region).isEqualTo(own.getOffset(Instant.EPOCH));
            Instant from = Instant.MIN;
            for (ZoneOffsetTransition change = own.nextTransition(from);
                    change != null && change.getDateTimeAfter().getYear() < 2100;
                    change = own.nextTransition(from)) {
                assertThat(rules.nextTransition(from)).as(region).isEqualTo(change);
                from = change.getInstant();
            }
        }
        assertThat(pinned.encoded()).as("what each commit holds").hasSizeLessThan(128 << 10);
    }

    /** Commits and logs hold such text. */
    @Test
    void storedRulesKeepTheirMeaning() {
        PinnedZones pinned = PinnedZones.decode("Europe/Paris = Africa/Lagos\nEurope/Rome : AAEAoDg=\n");
        LocalDateTime summer = LocalDateTime.of(2024, 7, 1, 12, 0);

        assertThat(pinned.rulesOf("Europe/Paris").orElseThrow().getOffset(summer))
                .isEqualTo(ZoneOffset.ofHours(1));
        assertThat(pinned.rulesOf("Europe/Madrid").orElseThrow().getOffset(summer))
                .isEqualTo(ZoneOffset.ofHours(2));
        assertThat(pinned.rulesOf("Europe/Rome").orElseThrow().nextTransition(Instant.MIN))
                .hasToString("Transition[Gap at 1970-01-01T00:00Z to +01:00]");
    }
}
