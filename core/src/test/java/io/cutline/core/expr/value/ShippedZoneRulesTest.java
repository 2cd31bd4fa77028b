package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import org.junit.jupiter.api.Test;
import org.threeten.bp.zone.ZoneRulesProvider;

class ShippedZoneRulesTest {
    @Test
    void everyRegionOfTheJdkKeepsItsName() {
        for (String id : ZoneId.getAvailableZoneIds()) {
            assertThat(Zones.isRegion(id) && Zones.find(":" + id).isPresent())
                    .as(id)
                    .isEqualTo(!id.startsWith(ShippedZoneRules.PREFIX));
        }
    }

    @Test
    void theEditionChangesOnlyWithAWireLevel() {
        assertThat(ZoneRulesProvider.getVersions("Etc/UTC")).containsOnlyKeys("2026egtz");
    }

    @Test
    void everyRegionChangesItsClocksWhenTheLibrarySays() {
        for (String id : Sets.intersection(ZoneRulesProvider.getAvailableZoneIds(), ZoneId.getAvailableZoneIds())) {
            var library = ZoneRulesProvider.getRules(id, false);
            ZoneRules rules = ZoneEdition.SHIPPED.of(ZoneId.of(id)).getRules();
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
