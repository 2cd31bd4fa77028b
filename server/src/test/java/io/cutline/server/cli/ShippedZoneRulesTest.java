package io.cutline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.zone.ZoneRules;
import org.junit.jupiter.api.Test;
import org.threeten.bp.zone.ZoneRulesProvider;

class ShippedZoneRulesTest {
    private final ShippedZoneRules shipped = new ShippedZoneRules();

    @Test
    void theEditionChangesOnlyWithAWireLevel() {
        assertThat(shipped.provideVersions("UTC")).containsOnlyKeys("2026egtz");
    }

    @Test
    void everyRegionChangesItsClocksWhenTheLibrarySays() {
        for (String id : ZoneRulesProvider.getAvailableZoneIds()) {
            var library = ZoneRulesProvider.getRules(id, false);
            ZoneRules rules = shipped.provideRules(id, false);
            for (var change = library.nextTransition(org.threeten.bp.Instant.MIN);
                    change != null && change.getDateTimeAfter().getYear() < 2100;
                    change = library.nextTransition(change.getInstant())) {
                assertThat(rules.nextTransition(Instant.ofEpochSecond(change.toEpochSecond() - 1)))
                        .as(id)
                        .hasToString(change.toString());
            }
            assertThat(rules.getOffset(Instant.EPOCH))
                    .as(id)
                    .hasToString(
                            library.getOffset(org.threeten.bp.Instant.EPOCH).toString());
        }
    }
}
