package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StragglersTest {
    private static final List<String> TASKS = List.of("a", "b", "c");

    private long seconds;
    private final Stragglers stragglers = new Stragglers(TASKS.size(), () -> TimeUnit.SECONDS.toNanos(seconds));

    @Test
    void noTaskIsOverdueUntilHalfHaveAnswered() {
        TASKS.forEach(stragglers::asked);
        seconds = 1;
        stragglers.answered("a");
        seconds = 10;
        assertThat(TASKS).noneMatch(stragglers::includes);
        stragglers.answered("b");
        seconds = 51;
        assertThat(TASKS).filteredOn(stragglers::includes).containsExactly("c");
    }

    @Test
    void aTaskWhoseSiblingsAllFoundNoRoomIsTimedByTheLastOfThem() {
        TASKS.forEach(stragglers::asked);
        stragglers.declined("a");
        seconds = 2;
        stragglers.declined("b");
        seconds = 9;
        assertThat(TASKS).noneMatch(stragglers::includes);
        seconds = 11;
        assertThat(TASKS).filteredOn(stragglers::includes).containsExactly("c");
    }

    @Test
    void aSiblingThatFoundNoRoomIsNeitherWaitedForNorTakenAsQuick() {
        TASKS.forEach(stragglers::asked);
        stragglers.declined("a");
        seconds = 2;
        assertThat(TASKS).noneMatch(stragglers::includes);
        stragglers.answered("b");
        seconds = 9;
        assertThat(TASKS).noneMatch(stragglers::includes);
        seconds = 11;
        assertThat(TASKS).filteredOn(stragglers::includes).containsExactly("c");
    }

    @Test
    void aLaterChunkIsTimedFromItsOwnCall() {
        TASKS.forEach(stragglers::asked);
        seconds = 1;
        TASKS.forEach(stragglers::answered);
        seconds = 100;
        stragglers.asked("c");
        seconds = 104;
        assertThat(TASKS).as("the time of a slow reader does not count").noneMatch(stragglers::includes);
        seconds = 106;
        assertThat(TASKS).filteredOn(stragglers::includes).containsExactly("c");
    }
}
