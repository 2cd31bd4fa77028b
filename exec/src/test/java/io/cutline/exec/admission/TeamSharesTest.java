package io.cutline.exec.admission;

import static io.cutline.exec.admission.SimulatedLoad.capacity;
import static io.cutline.exec.admission.SimulatedLoad.millisAt;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cutline.core.cpu.Team;
import io.cutline.exec.admission.SimulatedLoad.Kind;
import io.cutline.exec.admission.SimulatedLoad.Outcome;
import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one team's load does to another's. All times are simulated. */
class TeamSharesTest {
    private static final int HEAVY_SHAPE = 9;
    private static final int HEAVY_MILLIS = 2000;
    private static final Predicate<Kind> IS_HEAVY = kind -> kind.shape() == HEAVY_SHAPE;

    private static Team team(String name, int share) {
        return Team.Kind.ROLE.named(name, share);
    }

    /** An important query need not be light. */
    private static List<Kind> panels(Team team) {
        return List.of(new Kind(1, 0.6, 12, team), new Kind(2, 0.3, 50, team), new Kind(3, 0.1, 260, team));
    }

    private static void askAgainAndAgain(SimulatedLoad load, Kind kind) {
        load.send(kind, () -> load.sim.after(Duration.ofMillis(10), () -> askAgainAndAgain(load, kind)));
    }

    /** The panels take a third of the cores for 40 s. From second 15 on, so many clients repeat a heavy query. */
    private static SimulatedLoad beside(long seed, List<Kind> panels, int clients, IntFunction<Team> teamOf) {
        SimulatedLoad load = new SimulatedLoad(seed);
        load.offer(panels, capacity(panels) / 3, ofSeconds(40));
        load.sim.run(ofSeconds(15));
        for (int client = 0; client < clients; client++) {
            askAgainAndAgain(load, new Kind(HEAVY_SHAPE, 1, HEAVY_MILLIS, teamOf.apply(client)));
        }
        load.sim.run(ofSeconds(30));
        return load;
    }

    private static long refused(List<Outcome> some) {
        return some.stream().filter(one -> !one.answered()).count();
    }

    private static void assertUnharmed(SimulatedLoad load) {
        List<Outcome> beside = load.sent(15, 40, IS_HEAVY.negate());
        double ratio = millisAt(0.99, beside) / millisAt(0.99, load.sent(0, 15, _ -> true));
        double heavyCores = load.rate(20, 40, IS_HEAVY) * HEAVY_MILLIS / 1000;
        assertThat(refused(beside)).isZero();
        assertThat(ratio).as("p99 beside them, over the quiet one").isLessThan(2);
        assertThat(heavyCores).isGreaterThan(0.75 * 2 / 3 * SimulatedLoad.NODES * SimulatedLoad.CORES);
    }

    @ParameterizedTest
    @CsvSource({"1, 64", "4, 64"})
    void panelsKeepTheirPaceBesideAnotherTeamsHeavyQueriesWhichGetTheIdleCores(int share, int clients) {
        Seeds.run(
                2, 10, seed -> assertUnharmed(beside(seed, panels(team("panels", share)), clients, _ -> team("b", 1))));
    }

    @Test
    void theyDoNotIfAllAreOneTeam() {
        SimulatedLoad load = beside(0, panels(team("all", 1)), 64, _ -> team("all", 1));
        assertThat(millisAt(0.99, load.sent(15, 40, IS_HEAVY.negate())))
                .isGreaterThan(5 * millisAt(0.99, load.sent(0, 15, _ -> true)));
    }

    @ParameterizedTest
    @CsvSource({"24", "300"})
    void aShareProtectsThemFromACrowdOfTeams(int clients) {
        Seeds.run(
                2,
                10,
                seed -> assertUnharmed(
                        beside(seed, panels(team("panels", 100)), clients, client -> team("user " + client, 1))));
    }

    @Test
    void lightPanelsNeedNoShareBesideSuchACrowd() {
        List<Kind> light = List.of(new Kind(1, 1, 30, team("panels", 1)));
        Seeds.run(2, 10, seed -> {
            SimulatedLoad load = beside(seed, light, 24, client -> team("user " + client, 1));
            assertThat(refused(load.sent(15, 40, light::contains))).isZero();
            assertThat(millisAt(0.99, load.sent(15, 40, light::contains))).isLessThan(150);
        });
    }

    @ParameterizedTest
    @CsvSource({"3, 1000, 1000", "3, 20, 20", "3, 1000, 20", "3, 20, 1000", "1, 1000, 20", "1, 100, 3000"})
    void teamsThatBothWantEverythingGetCoresInTheRatioOfTheirShares(int share, int firstMillis, int secondMillis) {
        Kind first = new Kind(1, 1, firstMillis, team("first", share));
        Kind second = new Kind(2, 1, secondMillis, team("second", 1));
        Seeds.run(1, 5, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            List.of(first, second)
                    .forEach(kind -> load.offer(List.of(kind), 2 * capacity(List.of(kind)), ofSeconds(60)));
            load.sim.run(ofSeconds(60));
            double firstCores = load.rate(15, 60, first::equals) * firstMillis / 1000;
            double secondCores = load.rate(15, 60, second::equals) * secondMillis / 1000;
            assertThat(firstCores / secondCores).isCloseTo(share, withinPercentage(15));
            assertThat(firstCores + secondCores).isGreaterThan(0.9 * SimulatedLoad.NODES * SimulatedLoad.CORES);
        });
    }

    /** Most of its queries are light, and so is the mean of their shape. */
    @ParameterizedTest
    @CsvSource({"14, 0.05, 400, 4500", "14, 0.2, 400, 6000", "1, 0.2, 2000, 6000"})
    void aFloodWhoseQueriesTurnOutLongDoesNotPileUpBehindTheDoor(
            int teams, double heavyPart, int heavyMillis, int mostMillis) {
        Seeds.run(1, 5, seed -> {
            SimulatedLoad load = new SimulatedLoad(seed);
            List<Kind> flood = IntStream.range(0, teams)
                    .mapToObj(name -> team("user " + name, 1))
                    .flatMap(team -> Stream.of(
                            new Kind(1, (1 - heavyPart) / teams, 30, team),
                            new Kind(1, heavyPart / teams, heavyMillis, team)))
                    .toList();
            load.offer(flood, 3 * capacity(flood), ofSeconds(20));
            load.sim.run(ofSeconds(90));
            assertThat(load.rate(5, 20, _ -> true)).isGreaterThan(0.85 * capacity(flood));
            assertThat(millisAt(0.99, load.outcomes)).isLessThan(mostMillis);
        });
    }

    /** Each shape gets one heavy query in before it is held back. */
    @Test
    void expectedToFailNorDoesOneOfManySuchShapes() {
        int shapes = 30;
        SimulatedLoad load = new SimulatedLoad(0);
        List<Kind> flood = IntStream.range(0, shapes)
                .boxed()
                .flatMap(shape -> Stream.of(new Kind(shape, 0.8 / shapes, 10), new Kind(shape, 0.2 / shapes, 2000)))
                .toList();
        load.offer(flood, 3 * capacity(flood), ofSeconds(20));
        load.sim.run(ofSeconds(90));
        assertThat(millisAt(0.99, load.outcomes)).isGreaterThan(6000);
    }

    @Test
    void aFloodUnderManyNamesIsShedAllTheSame() {
        SimulatedLoad load = new SimulatedLoad(0);
        List<Kind> flood = IntStream.range(0, 2000)
                .mapToObj(name -> new Kind(HEAVY_SHAPE, 1.0 / 2000, 400, team("user " + name, 1)))
                .toList();
        load.offer(flood, 4 * capacity(flood), ofSeconds(40));
        load.sim.run(ofSeconds(60));
        assertThat(load.rate(10, 40, _ -> true)).isGreaterThan(0.9 * capacity(flood));
        assertThat(millisAt(0.99, load.sent(10, 40, _ -> true)))
                .as("its wait at the door, and then one query of each door")
                .isLessThan(2200 + 1.5 * Admission.MOST_TEAMS * 400 / SimulatedLoad.CORES);
    }
}
