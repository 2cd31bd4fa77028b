package io.cutline.core.wire;

import static io.cutline.core.wire.WireLevel.NEWEST;
import static io.cutline.core.wire.WireLevel.OLDEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Isolated("It lowers the level of the process")
class WireLevelTest {
    private static final Codec<Step> STEPS = Codec.of(Step.class);

    enum Kind {
        @Tag(0)
        OLD,
        @Tag(1)
        @Since(NEWEST)
        NEW
    }

    sealed interface Step {}

    @Tag(0)
    record Old(
            Kind kind,
            @Added(tag = 0) List<Step> inner,
            @Added(tag = 1) @Since(NEWEST) int limit,
            @Added(tag = 2, skippable = true) @Since(NEWEST) int hint)
            implements Step {}

    @Tag(1)
    @Since(NEWEST)
    record New() implements Step {}

    @BeforeEach
    void joinAnOlderCluster() {
        WireLevel.startProcessAt(OLDEST);
    }

    @AfterEach
    void finishTheUpgrade() {
        WireLevel.ofProcess().raiseTo(NEWEST);
    }

    static Stream<Step> newerSteps() {
        return Stream.of(new New(), new Old(Kind.NEW, List.of(), 0, 0), new Old(Kind.OLD, List.of(), 5, 0))
                .flatMap(step -> Stream.of(step, new Old(Kind.OLD, List.of(step), 0, 0)));
    }

    @ParameterizedTest
    @MethodSource("newerSteps")
    void whatIsNewerIsRefusedAtAnyDepthUntilTheLevelRises(Step step) {
        assertThatThrownBy(() -> STEPS.encode(step))
                .isInstanceOfSatisfying(
                        CutlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNSUPPORTED))
                .hasMessageContainingAll("needs wire level " + NEWEST, "finish-upgrade");
        finishTheUpgrade();
        assertThat(STEPS.decode(STEPS.encode(step))).isEqualTo(step);
    }

    /** Otherwise replicas that skip it would differ from those that do not. */
    @Test
    void aNewerHintIsLeftOutUntilThen() {
        Step hinted = new Old(Kind.OLD, List.of(), 0, 9);
        assertThat(STEPS.encode(hinted)).isEqualTo(STEPS.encode(new Old(Kind.OLD, List.of(), 0, 0)));
        finishTheUpgrade();
        assertThat(STEPS.decode(STEPS.encode(hinted))).isEqualTo(hinted);
    }

    @Test
    void theLevelNeitherFallsNorPassesTheBuilds() {
        WireLevel level = new WireLevel(7, 8);
        level.raiseTo(6);
        level.raiseTo(9);
        assertThat(level.inForce()).isEqualTo(7);
    }
}
