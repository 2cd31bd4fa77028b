package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cut.CutCalls.Answers;
import io.cutline.cut.CutCalls.Bracket;
import io.cutline.cut.CutCalls.Reading;
import io.cutline.metadata.Timings;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimClock;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What every cut rests on: an answer counts only if its bracket holds what the leader's clock truly read at the instant. */
class InquiryTest {
    private static final long CLOCK = 7;

    @Test
    void aSteadyClockIsAskedOnce() {
        Seeds.run(200, seed -> {
            Story story = new Story(seed);
            story.run();
            assertThat(story.counted).hasSize(1).hasSameSizeAs(story.questions.values());
        });
    }

    /** A jump shorter than a round trip makes the forecast wrong, and yet leaves the probes in agreement. */
    @Test
    void noAnswerCountsWhoseBracketAJumpHasLeft() {
        assertSoundAfter(story -> story.clock.jump(story.upTo(700)));
    }

    @Test
    void norAnyAfterAChangeOfRate() {
        assertSoundAfter(story -> story.clock.runAt(story.sim.random().nextDouble(2)));
    }

    private static void assertSoundAfter(Consumer<Story> fault) {
        Seeds.run(2000, seed -> {
            Story story = new Story(seed);
            story.sim.after(Duration.ofSeconds(1).plus(story.upTo(1500)), () -> fault.accept(story));
            long truth = story.run();
            assertThat(story.counted).allMatch(bracket -> bracket.early() <= truth && truth <= bracket.late());
        });
    }

    /** One question to a distant node, about the instant 2 s in. The asker's clock is true time. */
    private static final class Story {
        final Simulation sim;
        final SimClock clock;
        final IdentityHashMap<Answers, Bracket> questions = new IdentityHashMap<>();
        final List<Bracket> counted = new ArrayList<>();

        private final ClockSamples samples = new ClockSamples();
        private final Duration there;
        private final Duration back;

        Story(long seed) {
            sim = new Simulation(seed);
            clock = sim.start("far").clock();
            there = upTo(300).plusMillis(1);
            back = upTo(300).plusMillis(1);
        }

        /** Gives what the distant clock read at the instant. */
        long run() {
            probeFor(Duration.ofSeconds(2));
            long instant = sim.nowNanos();
            long truth = clock.nanoTime();
            probeFor(Duration.ofMillis(200));
            var inquiry = new Inquiry(
                    instant,
                    instant,
                    instant,
                    () -> Optional.of(samples),
                    this::ask,
                    answer -> counted.add(questions.get(answer)));
            while (!inquiry.pursue(sim.nowNanos())) {
                probeFor(Bracketing.beat(Timings.DEFAULT));
            }
            sim.run(CutCalls.ROUND_LIMIT);

            return truth;
        }

        private void probeFor(Duration time) {
            for (long tick = 0; tick < time.dividedBy(Bracketing.beat(Timings.DEFAULT)); tick++) {
                long sent = sim.nowNanos();
                sim.after(there.plus(upTo(5)), () -> {
                    long arrived = clock.nanoTime();
                    sim.after(upTo(40), () -> {
                        Reading reading = new Reading(CLOCK, clock.nanoTime());
                        sim.after(
                                back.plus(upTo(5)),
                                () -> samples.add(sent, sim.nowNanos(), reading, reading.nanos() - arrived));
                    });
                });
                sim.run(Bracketing.beat(Timings.DEFAULT));
            }
        }

        /** The answer may come before the true bracket is known, or after. */
        private void ask(Bracket bracket, Consumer<Answers> answers) {
            Answers answer = new Answers(Map.of(), Map.of(), Map.of());
            questions.put(answer, bracket);
            sim.after(upTo(700), () -> answers.accept(answer));
        }

        Duration upTo(int millis) {
            return Duration.ofNanos(sim.random().nextLong(millis * 1_000_000L));
        }
    }
}
