package io.cutline.exec.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.cpu.Team;
import io.cutline.core.memory.Memory;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final QueueDelay FULL = new QueueDelay(1_000_000_000, 1_000_000_000);

    private final Simulation sim = new Simulation(1);
    private QueueDelay delay = QueueDelay.NONE;
    private final Admission admission =
            new Admission("node", 1, sim.start("node"), _ -> delay, ColdStart.ofFreshNode());

    private List<Ticket> enter(int count, Duration maxWait) {
        return Stream.generate(() -> admission.enter(Team.NOBODY, 1, maxWait))
                .limit(count)
                .toList();
    }

    private static long begun(List<Ticket> tickets) {
        return tickets.stream().takeWhile(ticket -> ticket.admitted().isDone()).count();
    }

    @Test
    void aBacklogStartsInOrderAsOthersEnd() {
        List<Ticket> tickets = enter(100, Duration.ZERO);
        int window = admission.shortWindow();
        assertThat(begun(tickets)).isEqualTo(window);
        tickets.get(3).close();
        tickets.get(3).close();
        assertThat(begun(tickets)).isEqualTo(window + 1);
        tickets.getLast().close();
        assertThat(admission.waiting()).isEqualTo(100 - window - 2);
    }

    @Test
    void aClosedTicketLetsGoOfItsQuery() {
        Ticket ticket = admission.enter(Team.NOBODY, 1, Duration.ZERO);
        LongSupplier query = () -> 7;
        ticket.meterBy(query);
        ticket.close();
        assertThat(ticket.usedSoFarNanos).isNotSameAs(query);
    }

    @Test
    void amongManyCoordinatorsOnlyANodeOfFewCoresComesDownToFewerThanFourLongQueries() {
        for (int cores : List.of(1, 8)) {
            var door = new Admission("n", cores, sim.start("n" + cores), _ -> FULL, ColdStart.ofFreshNode());
            door.shareAmong(48);
            for (int second = 0; second < 5; second++) {
                sim.run(Duration.ofSeconds(1));
                door.enter(Team.NOBODY, 1, Duration.ZERO).close();
            }
            assertThat(door.longWindow()).isEqualTo(cores == 1 ? 2 : 4);
        }
    }

    @Test
    void bigQueriesRunTwoAtATimeInOrderAndHoldUpNeitherTasksNorLightQueries() {
        Memory memory = Memory.ofNode(1 << 20);
        List<Permit> big = Stream.generate(() -> Permit.forQuery(admission, memory, 1 << 20))
                .limit(5)
                .toList();
        big.forEach(Permit::markBig);
        var granted = big.stream().map(Permit::queue).toList();
        assertThat(granted).extracting(CompletableFuture::isDone).containsExactly(true, true, false, false, false);

        Permit light = Permit.forQuery(admission, memory, 1 << 20);
        assertThat(light.queue()).isDone();
        light.moveAmongBig();
        memory.add(3 << 18);
        assertThatThrownBy(light::moveAmongBig).isInstanceOf(Permit.Preempted.class);
        assertThat(Permit.forTask(admission, memory, 1 << 20).queue()).isDone();
        assertThat(admission.executing()).isEqualTo(4);

        big.get(2).leave();
        big.get(0).leave();
        big.get(0).leave();
        assertThat(granted.get(3)).isDone();
        assertThat(granted.get(4)).isNotDone();
    }

    @Test
    void tasksWaitForOneAnotherOnlyWhileMemoryIsScarce() {
        Memory memory = Memory.ofNode(1 << 20);
        Supplier<Boolean> begins =
                () -> Permit.forTask(admission, memory, 1 << 20).queue().isDone();
        assertThat(Stream.generate(begins).limit(50)).containsOnly(true);
        memory.add(3 << 18);
        assertThat(Stream.generate(begins).limit(3)).containsExactly(true, true, false);
    }

    @Test
    void manyCoordinatorsTogetherLetInNoMoreThanAFewDozenWould() {
        delay = FULL;
        admission.shareAmong(96);
        enter(500, Duration.ZERO);
        sim.run(Duration.ofSeconds(1));
        assertThat(admission.shortWindow()).isEqualTo(2);
    }

    @Test
    void aQueueForThePlannersNarrowsTheWindowThoughTheWorkersHaveNone() {
        List<Ticket> tickets = enter(500, Duration.ZERO);
        tickets.forEach(ticket -> ticket.admitted().thenRun(() -> ticket.setWaitsForPlanner(true)));
        sim.run(Duration.ofSeconds(1));
        assertThat(begun(tickets)).isLessThan(250);
        assertThat(admission.longWindow()).isEqualTo(4);
    }

    @Test
    void queriesThatNeverEndHoldUpNoOthers() {
        List<Ticket> tickets = enter(500, Duration.ZERO);
        sim.run(Duration.ofSeconds(1));
        assertThat(begun(tickets)).isEqualTo(tickets.size());
    }

    @Test
    void theLongWindowStaysNarrowWhileRepliesFromQueuedWorkersAreStillOnTheirWay() {
        delay = FULL;
        enter(500, Duration.ZERO);
        sim.run(Duration.ofSeconds(1));
        int narrow = admission.longWindow();
        delay = QueueDelay.NONE;
        sim.run(Duration.ofMillis(600));
        assertThat(admission.longWindow()).isLessThan(2 * narrow + 2);
    }

    @Test
    void aWindowFullOfQueriesThatRunForMinutesLendsTheirPlacesToFarLighterOnes() {
        teach(1, Duration.ofMillis(250));
        teach(2, Duration.ofMillis(250));
        teach(3, Duration.ofSeconds(30));
        delay = new QueueDelay(0, 1_000_000_000);
        List<Ticket> endless = enter(6, Duration.ZERO);
        for (int step = 0; step < 10; step++) {
            sim.run(Duration.ofMillis(300));
            teach(4, Duration.ofMillis(1));
        }
        assertThat(begun(endless)).isEqualTo(6);
        assertThat(admission.longWindow()).isEqualTo(4);

        Ticket sameShape = admission.enter(Team.NOBODY, 1, Duration.ZERO);
        Ticket heavy = admission.enter(Team.NOBODY, 3, Duration.ZERO);
        List<Ticket> light = Stream.generate(() -> admission.enter(Team.NOBODY, 2, Duration.ZERO))
                .limit(10)
                .toList();
        assertThat(begun(light)).isEqualTo(4);

        light.getFirst().close();
        sim.run(Duration.ofSeconds(20));
        assertThat(begun(light)).as("borrowed places are not lent again").isEqualTo(5);
        assertThat(heavy.admitted()).isNotDone();
        assertThat(sameShape.admitted()).isNotDone();
    }

    private void teach(int shape, Duration cpu) {
        try (Ticket ticket = admission.enter(Team.NOBODY, shape, Duration.ZERO)) {
            ticket.used(cpu.toNanos());
        }
    }

    @Test
    void queriesWhoseClientsStopReadingTakeNoRoom() {
        delay = FULL;
        List<Ticket> tickets = enter(100, Duration.ZERO);
        tickets.stream().limit(begun(tickets)).forEach(Ticket::pause);
        long before = begun(tickets);
        sim.run(Duration.ofMillis(100));
        assertThat(begun(tickets)).isGreaterThanOrEqualTo(before + admission.shortWindow());
    }

    @Test
    void aQueryThatCannotBeginInTimeIsRefusedWithTheNameOfTheSetting() {
        delay = FULL;
        List<Ticket> tickets = enter(100, Duration.ofMillis(200));
        sim.run(Duration.ofMillis(150));
        List<Ticket> later = enter(50, Duration.ofMillis(200));
        assertThat(tickets.getLast().admitted()).isNotDone();
        sim.run(Duration.ofMillis(60));
        assertThat(tickets.getLast().admitted().exceptionNow())
                .hasMessageContaining("did not begin within cutline.max_queue_wait (200 ms)");
        assertThat(admission.waiting()).isEqualTo(later.size());
        assertThatThrownBy(() -> admission.enter(Team.NOBODY, 1, Duration.ofMillis(200)))
                .as("at once, now that others have waited in vain")
                .hasMessageContaining("could not begin within cutline.max_queue_wait (200 ms)");
    }

    @Test
    void aBigQueryKnowsWhenAnotherWaitsForItsPlace() {
        Memory memory = Memory.ofNode(1 << 20);
        List<Permit> big = Stream.generate(() -> Permit.forQuery(admission, memory, 1 << 20))
                .limit(3)
                .toList();
        for (Permit permit : big) {
            assertThat(big.getFirst().holdsUpOthers()).isFalse();
            permit.markBig();
            var _ = permit.queue();
        }
        assertThat(big.getFirst().holdsUpOthers()).isTrue();
        assertThat(Permit.forQuery(admission, memory, 1 << 20).holdsUpOthers()).isFalse();
    }

    @Test
    void aPlaceForBigQueriesGoesFirstToATeamThatHasNone() {
        Memory memory = Memory.ofNode(1 << 20);
        List<Permit> big = Stream.of("a", "a", "a", "b")
                .map(user -> Team.Kind.USER.named(user, 1).call(() -> Permit.forQuery(admission, memory, 1 << 20)))
                .toList();
        big.forEach(Permit::markBig);
        var granted = big.stream().map(Permit::queue).toList();
        big.getFirst().leave();
        assertThat(granted).extracting(CompletableFuture::isDone).containsExactly(true, true, false, true);
    }
}
