package io.cutline.ingest;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.cpu.Team;
import io.cutline.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node whose cores could do nothing but 40,000 writes a second, in simulated time. */
class WriterSharesTest {
    private static final int SHARE = 4000;
    private static final double CAPACITY = 40_000;
    private static final Optional<Team> WRITERS = Optional.of(Team.Kind.USER.named("writers", 1));
    private static final Optional<Team> COPY = Optional.empty();

    private record Passed(String who, int writes, long cameNanos, long atNanos) {}

    private final Simulation sim = new Simulation(1);
    private final List<Passed> passed = new ArrayList<>();
    private final WriterShares shares = new WriterShares(sim.start("node"), _ -> busy(), SHARE);

    /** The part of the cores that queries take. */
    private double queries = 1.0 / 3;

    /** Whether the door refuses the bulks of "flood". */
    private boolean isRefusing;

    private double busy() {
        double now = sim.nowNanos() / 1e9;
        return queries == 0 ? 0 : Math.min(1, queries + rate("", now - 0.4, now) / CAPACITY);
    }

    private double rate(String who, double from, double to) {
        return passed.stream()
                        .filter(one -> one.who.startsWith(who) && one.atNanos >= from * 1e9 && one.atNanos <= to * 1e9)
                        .mapToLong(Passed::writes)
                        .sum()
                / (to - from);
    }

    private long longestWaitMillis(String who) {
        return passed.stream()
                .filter(one -> one.who.startsWith(who))
                .mapToLong(one -> (one.atNanos - one.cameNanos) / 1_000_000)
                .max()
                .orElseThrow();
    }

    private CompletableFuture<Void> send(String who, Optional<Team> team, int writes) {
        long cameNanos = sim.nowNanos();
        return shares.turn(team, writes, 100L * writes, Set.of("orders"), () -> who.equals("flood") && isRefusing)
                .thenRun(() -> passed.add(new Passed(who, writes, cameNanos, sim.nowNanos())));
    }

    /** Sends the next bulk so long after the last has passed. */
    private void repeat(String who, Optional<Team> team, int writes, int pauseMillis) {
        send(who, team, writes)
                .thenRun(() -> sim.after(ofMillis(pauseMillis), () -> repeat(who, team, writes, pauseMillis)));
    }

    @ParameterizedTest
    @CsvSource({"6, 2000", "64, 500"})
    void aReloadGetsMostOfTheIdleCoresAndItsTeamsFeedHardlyWaits(int clients, int writes) {
        repeat("feed", WRITERS, 200, 200);
        for (int client = 0; client < clients; client++) {
            repeat("reload", WRITERS, writes, 50);
        }
        sim.run(ofSeconds(30));
        double idle = (1 - queries) * CAPACITY;
        assertThat(rate("", 0, 1)).as("from its first second").isLessThan(0.8 * idle);
        assertThat(rate("", 10, 30)).isBetween(0.6 * idle, 0.8 * idle);
        assertThat(longestWaitMillis("feed")).isLessThan(300);
    }

    @Test
    void whereNoQueriesRunNothingWaits() {
        queries = 0;
        repeat("reload", WRITERS, 5000, 10);
        repeat("copy", COPY, 5000, 10);
        sim.run(ofSeconds(2));
        assertThat(longestWaitMillis("")).isZero();
    }

    @Test
    void besideQueriesThatTakeEverythingEachTeamHasItsShareAndACopyCreeps() {
        queries = 1;
        repeat("one", WRITERS, 500, 10);
        repeat("three", Optional.of(Team.Kind.ROLE.named("feeds", 3)), 500, 10);
        repeat("copy", COPY, 500, 10);
        sim.run(ofSeconds(30));
        assertThat(rate("one", 10, 30)).isBetween(0.98 * SHARE, 1.15 * SHARE);
        assertThat(rate("three", 10, 30)).isBetween(0.98 * 3 * SHARE, 1.15 * 3 * SHARE);
        assertThat(rate("copy", 10, 30)).isBetween(100.0, SHARE / 10.0);
    }

    @Test
    void aFloodWaitsOnlyUntilTheDoorRefusesItAndAReloadOfAnotherIndexStillYields() {
        queries = 1;
        List<CompletableFuture<Void>> early =
                Stream.generate(() -> send("flood", WRITERS, 1000)).limit(100).toList();
        CompletableFuture<Void> reload = send("reload", WRITERS, 5000);
        sim.run(ofMillis(300));
        assertThat(early.getLast()).isNotDone();

        isRefusing = true;
        assertThat(send("flood", WRITERS, 1000)).isDone();
        sim.run(ofMillis(40));
        assertThat(early).allMatch(CompletableFuture::isDone);
        assertThat(reload).isNotDone();

        isRefusing = false;
        assertThat(send("flood", WRITERS, 5000)).isNotDone();
    }

    @Test
    void noBulkWaitsLongAndNotManyWait() {
        queries = 1;
        List<CompletableFuture<Void>> turns =
                Stream.generate(() -> send("flood", WRITERS, 1000)).limit(1000).toList();
        assertThat(turns.stream().filter(turn -> !turn.isDone())).hasSize(WriterShares.MOST_WAITING);
        sim.run(WriterShares.MOST_WAIT);
        assertThat(turns).allMatch(CompletableFuture::isDone);
    }
}
