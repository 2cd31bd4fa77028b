package io.cutline.cluster.write;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.CutlineException;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Leaders that answer 10,000 reads a second in the order of their coming, in simulated time. */
class ReadWindowTest {
    private static final int CAPACITY = 10_000;
    private static final int ROUND = 16;

    private record Answer(long tookNanos) {}

    private final Simulation sim = new Simulation(1);
    private final ReadWindow window = new ReadWindow(sim::nowNanos);
    private final List<Answer> answers = new ArrayList<>();
    private final List<String> refused = new ArrayList<>();
    private long busyUntilNanos;
    private Duration roundTrip = ofMillis(1);
    private long outageFromNanos;
    private long outageUntilNanos;

    private void offer(IntFunction<String> index, int documents, double shareOfCapacity, int seconds) {
        double perSecond = shareOfCapacity * CAPACITY / documents;
        double second = 0;
        for (int number = 0; second < seconds; number++) {
            String name = index.apply(number);
            sim.after(Duration.ofNanos((long) (second * 1e9)), () -> send(name, documents));
            second += sim.random().nextExponential() / perSecond;
        }
    }

    private void send(String index, int documents) {
        try {
            read(window.admit(index, documents), documents, sim.nowNanos());
        } catch (CutlineException _) {
            refused.add(index);
        }
    }

    private void read(ReadWindow.Reads reads, int unread, long sentNanos) {
        long now = sim.nowNanos();
        if (unread == 0) {
            reads.close();
            answers.add(new Answer(now - sentNanos));
            return;
        }
        int round = Math.min(ROUND, unread);
        reads.beginRound();
        long outageNanos = now >= outageFromNanos ? Math.max(0, outageUntilNanos - now) : 0;
        sim.after(roundTrip.plusNanos(outageNanos), () -> {
            busyUntilNanos = Math.max(busyUntilNanos, sim.nowNanos()) + round * 1_000_000_000L / CAPACITY;
            sim.after(Duration.ofNanos(busyUntilNanos - sim.nowNanos()), () -> {
                reads.endRound(round);
                read(reads, unread - round, sentNanos);
            });
        });
    }

    @ParameterizedTest(name = "{0} indices, {1} documents each, {2} times the capacity")
    @CsvSource({"1, 200, 3", "1, 200, 10", "1, 20, 3", "20, 200, 3"})
    void aFloodIsServedAtTheCapacityAndTheRestIsRefused(int indices, int documents, int times) {
        offer(number -> "index " + number % indices, documents, times, 20);
        sim.run(ofSeconds(60));

        assertThat(answers.size() * documents).isBetween(19 * CAPACITY, 23 * CAPACITY);
        assertThat(answers.stream().mapToLong(Answer::tookNanos).max().orElseThrow())
                .isLessThan(ofSeconds(4).toNanos());
    }

    @ParameterizedTest(name = "{0} documents each, a round trip of {1} ms")
    @CsvSource({"200, 1", "2000, 1", "1000, 50", "200, 100"})
    void aLoadWithinTheCapacityIsNeverRefused(int documents, int roundTripMillis) {
        roundTrip = ofMillis(roundTripMillis);
        offer(_ -> "orders", documents, 0.6, 60);
        sim.run(ofSeconds(90));

        assertThat(answers).isNotEmpty();
        assertThat(refused).isEmpty();
    }

    @Test
    void norIsItDuringOrAfterAFailover() {
        outageFromNanos = ofSeconds(10).toNanos();
        outageUntilNanos = ofSeconds(13).toNanos();
        offer(_ -> "orders", 200, 0.3, 30);
        sim.run(ofSeconds(60));

        assertThat(answers).anyMatch(one -> one.tookNanos > ofSeconds(2).toNanos());
        assertThat(refused).isEmpty();
    }

    @ParameterizedTest(name = "an outage of {0} ms at {1} of the capacity, {2} documents each")
    @CsvSource({
        "400, 0.3, 200",
        "400, 0.7, 200",
        "1000, 0.5, 200",
        "3000, 0.5, 200",
        "3000, 0.7, 200",
        "5000, 0.3, 20",
        "5000, 0.5, 20",
        "5000, 0.5, 1000",
        "10000, 0.3, 200"
    })
    void whatAFaultHasGatheredGetsNothingRefusedAfterIt(int millis, double share, int documents) {
        outageFromNanos = ofSeconds(10).toNanos();
        outageUntilNanos = outageFromNanos + ofMillis(millis).toNanos();
        offer(_ -> "orders", documents, share, 40);
        sim.run(ofSeconds(70));

        assertThat(refused).isEmpty();
    }

    @Test
    void aFloodThatFollowsAFaultIsRefusedAllTheSame() {
        outageFromNanos = ofSeconds(2).toNanos();
        outageUntilNanos = ofSeconds(5).toNanos();
        offer(_ -> "orders", 200, 0.5, 5);
        sim.run(ofSeconds(5));
        offer(_ -> "orders", 200, 3, 20);
        sim.run(ofSeconds(10));
        answers.clear();
        sim.run(ofSeconds(60));

        assertThat(answers)
                .isNotEmpty()
                .allMatch(one -> one.tookNanos < ofSeconds(4).toNanos());
    }

    @Test
    void requestsWhoseClientsHaveStoppedReadingTakeNoRoom() {
        for (int client = 0; client < 100; client++) {
            ReadWindow.Reads stalled = window.admit("orders", 10_000);
            stalled.beginRound();
            stalled.endRound(ROUND);
        }
        roundTrip = ofMillis(30);
        offer(_ -> "orders", 200, 0.5, 10);
        sim.run(ofSeconds(20));

        assertThat(answers).isNotEmpty();
        assertThat(refused).isEmpty();
    }
}
