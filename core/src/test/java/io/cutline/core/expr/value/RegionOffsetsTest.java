package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegionOffsetsTest {
    @ParameterizedTest
    @ValueSource(strings = {"Europe/Berlin", "America/St_Johns", "Pacific/Apia", "Africa/Casablanca"})
    void itAgreesWithTheRulesAroundEveryChange(String region) {
        ZoneRules rules = ZoneId.of(region).getRules();
        RegionOffsets offsets = new RegionOffsets(rules);
        LongStream changes = Stream.iterate(
                        rules.getTransitions().getFirst(),
                        Objects::nonNull,
                        last -> rules.nextTransition(last.getInstant()))
                .limit(300)
                .mapToLong(change -> change.toEpochSecond());
        LongStream.concat(LongStream.of(0), changes)
                .flatMap(at -> LongStream.of(at, at - 300_000, at - 1, at + 300_000, at))
                .forEach(second -> assertThat(offsets.applyAsLong(second))
                        .isEqualTo(
                                rules.getOffset(Instant.ofEpochSecond(second)).getTotalSeconds()));
    }
}
