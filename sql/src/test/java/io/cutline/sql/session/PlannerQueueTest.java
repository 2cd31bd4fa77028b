package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.cpu.Team;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlannerQueueTest {
    private static final Team REPORTS = Team.Kind.USER.named("reports", 1);
    private static final Team PANELS = Team.Kind.USER.named("panels", 1);

    private final PlannerQueue<Duration> queue = new PlannerQueue<>();

    private void add(Team team, int count, int millisEach) {
        for (int i = 0; i < count; i++) {
            queue.add(team, Duration.ofMillis(millisEach));
        }
    }

    private List<Team> plan(int count) {
        return Stream.generate(() -> {
                    PlannerQueue.Turn<Duration> turn = queue.take();
                    queue.charge(turn.team(), turn.work().toNanos());
                    return turn.team();
                })
                .limit(count)
                .toList();
    }

    @Test
    void smallStatementsPassAnotherTeamsBacklogAndAreNotBlamedForIt() {
        add(REPORTS, 100, 150);
        assertThat(plan(5)).containsOnly(REPORTS);
        add(PANELS, 20, 2);

        assertThat(plan(10)).containsOnly(PANELS);
        assertThat(queue.hasBacklogOf(PANELS)).isFalse();
        assertThat(queue.hasBacklogOf(REPORTS)).isTrue();
    }

    @Test
    void teamsThatBothHaveABacklogGetTimeByTheirShares() {
        add(REPORTS, 100, 10);
        assertThat(plan(50)).containsOnly(REPORTS);
        add(Team.Kind.ROLE.named("three", 3), 100, 10);

        assertThat(plan(40)).filteredOn(REPORTS::equals).hasSizeBetween(9, 11);
    }
}
