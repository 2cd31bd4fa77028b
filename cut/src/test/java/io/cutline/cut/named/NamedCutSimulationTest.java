package io.cutline.cut.named;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.meta.Command;
import io.cutline.core.CutlineException;
import io.cutline.cut.Cut;
import io.cutline.metadata.NamedCut;
import io.cutline.shard.Pins;
import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cut that was acknowledged keeps every pin until it is deleted, and in the end no pin is left that the metadata does not list as ready. */
class NamedCutSimulationTest {
    /** More than making and deleting a cut take together. */
    private static final int STEPS = 52;

    @Test
    void powerFailsAtEachStep() {
        AtomicInteger undisturbed = new AtomicInteger();
        Seeds.run(4 * STEPS, 8 * STEPS, seed -> {
            Story story = new Story(seed);
            AtomicInteger steps = new AtomicInteger();
            story.world.atEachStep = () -> {
                story.checkPromised();
                if (steps.getAndIncrement() == seed % STEPS) {
                    IntStream.range(0, PinWorld.NODES).forEach(story.world::restart);
                    if (seed / STEPS % 2 == 1) {
                        story.loseMetadata();
                    }
                }
            };
            story.make("x", List.of("a", "b"))
                    .thenCompose(_ -> story.delete("x"))
                    .thenRun(undisturbed::incrementAndGet);
            story.settle();
        });
        assertThat(undisturbed).hasPositiveValue();
    }

    @Test
    void nodesDieAndHangWhileTheMetadataIsLostOverAndOver() {
        AtomicInteger acknowledged = new AtomicInteger();
        Seeds.run(300, 1500, seed -> {
            Story story = new Story(seed);
            story.world.atEachStep = story::checkPromised;
            story.world.callsFail = true;
            for (int i = 0; i < 80; i++) {
                story.act(seed % 3 > 0);
                story.world.simulation.run(Duration.ofMillis(story.world.random.nextInt(i % 10 == 0 ? 90_000 : 2000)));
            }
            story.settle();
            acknowledged.addAndGet(story.promised.size());
        });
        assertThat(acknowledged).hasPositiveValue();
    }

    @Test
    void aForgottenCutKeepsItsIndexWhileNoShardAnswers() {
        AtomicInteger forgotten = new AtomicInteger();
        for (int seed = 0; seed < 30; seed++) {
            Story story = new Story(seed);
            story.world.simulation.runUntil(story.make("x", List.of("a"))::isDone, Duration.ofSeconds(20));
            story.world.metadata().dataGroups().forEach(group -> story.world.silentGroups.add(group.id()));
            story.loseMetadata();
            forgotten.addAndGet(
                    story.promised.size() - story.world.metadata().namedCuts().size());
            story.tryToDeleteIndex("a");
        }
        assertThat(forgotten).hasPositiveValue();
    }

    private static final class Story {
        final PinWorld world;
        final List<NamedCut> promised = new ArrayList<>();
        private final Set<UUID> askedToDelete = new HashSet<>();
        private final Set<UUID> deleted = new HashSet<>();
        private final List<String> violations = new ArrayList<>();
        private int losses;

        Story(long seed) {
            world = new PinWorld(seed);
        }

        private <T> T anyOf(List<T> items) {
            return items.get(world.random.nextInt(items.size()));
        }

        private PinWorld.Host anyNode() {
            return anyOf(List.of(world.nodes));
        }

        void act(boolean withLosses) {
            String name = anyOf(List.of("w", "x", "y", "z"));
            switch (world.random.nextInt(16)) {
                case 0, 1, 2, 3, 4 -> make(name, anyOf(List.of(List.of("a"), List.of("a", "b"))));
                case 5, 6, 7 -> delete(name);
                case 8 -> world.restart(world.random.nextInt(PinWorld.NODES));
                case 9 -> {
                    var process = anyNode().process;
                    process.pause();
                    world.simulation.after(Duration.ofSeconds(world.random.nextInt(120)), process::resume);
                }
                case 10 -> {
                    UUID group = anyOf(world.metadata().dataGroups().toList()).id();
                    world.silentGroups.add(group);
                    world.simulation.after(
                            Duration.ofSeconds(world.random.nextInt(40)), () -> world.silentGroups.remove(group));
                }
                case 11 -> world.leader = world.random.nextInt(PinWorld.NODES);
                case 12, 13 -> tryToDeleteIndex(anyOf(List.of("a", "b")));
                default -> {
                    if (withLosses) {
                        loseMetadata();
                    }
                }
            }
        }

        void loseMetadata() {
            losses++;
            world.loseMetadata();
        }

        CompletableFuture<Void> make(String name, List<String> indices) {
            Cut before = world.takeCut();
            OptionalLong id = world.random.nextInt(4) == 0 ? OptionalLong.of(before.id()) : OptionalLong.empty();
            return anyNode()
                    .named
                    .make(
                            name,
                            state -> indices.stream().map(state::requireIndex).toList(),
                            id)
                    .thenAccept(made -> {
                        promised.add(made);
                        if (made.cutId() < before.id() || made.cutId() != id.orElse(made.cutId())) {
                            violations.add(made + " was asked for at " + before);
                        }
                    });
        }

        CompletableFuture<Void> delete(String name) {
            List<UUID> found = new ArrayList<>();
            return anyNode()
                    .named
                    .delete(name, cut -> {
                        found.add(cut.pin());
                        askedToDelete.add(cut.pin());
                    })
                    .thenRun(() -> deleted.addAll(found));
        }

        /** Only as far as the metadata's verdict. */
        private void tryToDeleteIndex(String name) {
            List<NamedCut> before = List.copyOf(promised);
            world.callsFail = false;
            CompletableFuture<?> verdict = anyNode()
                    .named
                    .findThoseOf(name)
                    .thenApply(_ -> new Command.DeleteIndex(name).applyTo(world.metadata()));
            world.simulation.runUntil(verdict::isDone, Duration.ofSeconds(20));
            world.callsFail = true;
            if (verdict.isDone() && !verdict.isCompletedExceptionally()) {
                assertThat(before)
                        .filteredOn(cut -> !askedToDelete.contains(cut.pin()))
                        .noneMatch(cut ->
                                cut.covered(world.metadata().requireIndex(name)).isPresent());
            } else if (verdict.isDone()) {
                assertThat(CutlineException.of(verdict.exceptionNow()).code().httpStatus())
                        .isIn(409, 503);
            }
        }

        void checkPromised() {
            for (NamedCut cut : promised) {
                if (!askedToDelete.contains(cut.pin()) && !hasEveryPin(cut)) {
                    throw new AssertionError(cut + " has lost a pin");
                }
            }
        }

        private boolean hasEveryPin(NamedCut cut) {
            return cut.indices().stream()
                    .allMatch(index -> world.shardsOf(index.uuid()).stream()
                            .flatMap(shard -> shard.pins.find(cut.pin()).filter(Pins.Pin::fixed).stream())
                            .map(Pins.Pin::seqNo)
                            .toList()
                            .equals(index.seqNos()));
        }

        void settle() {
            world.callsFail = false;
            world.simulation.run(Caretaker.TICK.multipliedBy(Caretaker.TICKS_BETWEEN_SWEEPS + 400));
            checkPromised();
            assertThat(violations).isEmpty();
            List<NamedCut> listed = world.metadata().namedCuts();
            List<UUID> pins = listed.stream().map(NamedCut::pin).toList();
            assertThat(listed).allMatch(NamedCut::isReady).map(NamedCut::name).doesNotHaveDuplicates();
            assertThat(world.shards().flatMap(shard -> shard.pins.all().stream()))
                    .allMatch(pin -> pin.fixed() && pins.contains(pin.id()));
            for (NamedCut cut : promised) {
                if (!askedToDelete.contains(cut.pin())) {
                    assertThat(NamedCut.withPin(cut.pin(), world.metadata()).map(NamedCut::indices))
                            .contains(cut.indices());
                }
            }
            // A loss can forget a deletion, whose cut is then listed as damaged.
            if (losses == 0) {
                assertThat(listed).allMatch(this::hasEveryPin).noneMatch(cut -> deleted.contains(cut.pin()));
            }
        }
    }
}
