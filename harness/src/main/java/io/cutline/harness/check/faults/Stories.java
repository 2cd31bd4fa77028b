package io.cutline.harness.check.faults;

import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Shard;
import io.cutline.harness.local.Folders;
import io.cutline.harness.local.Links.Condition;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** How each fault is dealt and undone. */
final class Stories {
    private static final Duration DELAY = Duration.ofMillis(100);
    private static final double LOSS = 0.05;
    private static final int STORM_LENGTHS = 4;
    private static final List<Duration> CLOCK_STEPS =
            List.of(Duration.ofSeconds(-2), Duration.ofHours(1), Duration.ofDays(-1), Duration.ofSeconds(3));
    private static final Duration MOMENT = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Rig rig;
    private final LocalCluster cluster;
    private final Notebook notebook;
    private final Duration length;
    private final RandomGenerator random;
    private final IntConsumer readAllThrough;

    Stories(Rig rig, Notebook notebook, Duration length, RandomGenerator random, IntConsumer readAllThrough) {
        this.rig = rig;
        cluster = rig.cluster();
        this.notebook = notebook;
        this.length = length;
        this.random = random;
        this.readAllThrough = readAllThrough;
    }

    void tell(Fault fault, int victim) {
        Runnable story = switch (fault) {
            case KILL -> () -> restart(victim, () -> {});
            case PAUSE -> () -> pause(victim);
            case EMPTY_DISK -> () -> restart(victim, () -> cluster.wipeDisk(victim));
            case OLD_DISK -> () -> oldDisk(victim);
            case CORRUPT_FILE ->
                () -> restart(
                        victim,
                        () -> Corruption.deal(Path.of(cluster.node(victim).data()), random));
            case FULL_DISK -> () -> fullDisk(victim);
            case PARTITION -> () -> bothWays(victim, others(victim), new Condition.Cut());
            case DEAF -> () -> links(others(victim), other -> rig.links().set(other, victim, new Condition.Cut()));
            case MUTE -> () -> links(others(victim), other -> rig.links().set(victim, other, new Condition.Cut()));
            case DELAY -> () -> bothWays(victim, others(victim), new Condition.Slow(DELAY));
            case LOSS -> () -> bothWays(victim, others(victim), new Condition.Lossy(LOSS));
            case BROKEN_LINK -> () -> bothWays(victim, others(victim).subList(0, 1), new Condition.Cut());
            case CLOCK_STEP -> () -> stepClock(victim);
            case LOST_SHARD ->
                () -> new Independence(cluster, notebook, length)
                        .loseShard(victim, others(victim).getFirst());
            case LAST_NODE -> () -> new Independence(cluster, notebook, length).leaveAlone(victim, others(victim));
            case HEAVY_QUERY -> () -> new Independence(cluster, notebook, length).queryHeavily(victim);
            case KILL_ALL -> () -> restartAll(() -> {});
            case KILL_ALL_LOSE_DISK -> () -> restartAll(() -> cluster.wipeDisk(victim));
            case STALE_WIPED_DOWN -> this::staleWipedDown;
            case STORM -> () -> new Storm(rig, notebook, random).rage(victim, length.multipliedBy(STORM_LENGTHS));
            case ROTTING_FILES -> () -> rotFiles(victim);
            case ADD_NODE -> () -> addNode(victim);
        };
        story.run();
    }

    private void restart(int victim, Runnable meanwhile) {
        cluster.kill(victim);
        meanwhile.run();
        notebook.sleep(length);
        cluster.startNode(victim);
    }

    private void restartAll(Runnable meanwhile) {
        cluster.killAll();
        meanwhile.run();
        cluster.startAll();
    }

    private void pause(int victim) {
        cluster.pause(victim);
        notebook.sleep(length);
        cluster.resume(victim);
    }

    /** The restart at the end makes the node find what its background pass has not, before the next fault comes. */
    private void rotFiles(int victim) {
        cluster.pause(victim);
        notebook.sleep(MOMENT);
        Corruption.everywhere(Path.of(cluster.node(victim).data()), random);
        cluster.resume(victim);
        for (long end = notebook.now() + length.toNanos(); notebook.now() < end; ) {
            IntStream.range(0, cluster.nodes().size()).forEach(readAllThrough);
        }
        restart(victim, () -> {});
    }

    /** A node dies while copies are moving to the new one, and later the new one, with what it was given. */
    private void addNode(int victim) {
        int added = cluster.nodes().size();
        cluster.addNode();
        await(() -> new Roles(cluster).hasCopies(added), "no copy has moved to the new node");
        restart(victim, () -> {});
        cluster.awaitGreen();
        restart(added, () -> {});
        cluster.awaitGreen();
    }

    private void oldDisk(int victim) {
        Path old = outdatedCopy(victim);
        restart(victim, () -> restore(victim, old));
    }

    /**
     * The stale and the wiped node are a majority of one shard's copies, and only the third knows what it holds. The
     * stale one goes first, so that every acknowledged write is on the third: losing two disks at once may lose writes.
     */
    private void staleWipedDown() {
        var shard = new Shard(Probes.LEFT, 0);
        List<Integer> copies = new ArrayList<>(new Roles(cluster).copies(shard));
        Collections.shuffle(copies, random);
        int stale = copies.get(0);
        int wiped = copies.get(1);
        int down = copies.get(2);
        Path old = outdatedCopy(stale);
        cluster.kill(stale);
        awaitWritesEverywhere();
        cluster.kill(wiped);
        cluster.kill(down);
        long from = notebook.now();
        restore(stale, old);
        cluster.wipeDisk(wiped);
        cluster.startNode(stale);
        cluster.startNode(wiped);
        // A machine that is slow to start the two is as slow to let them elect a leader, if they would.
        notebook.sleep(length.plusNanos(notebook.now() - from));
        notebook.add(new Event.Doubt(shard, from, notebook.now()));
        cluster.startNode(down);
    }

    /** Copies a node's disk, and lets every shard move on. */
    private Path outdatedCopy(int node) {
        cluster.pause(node);
        notebook.sleep(MOMENT);
        Path copy = cluster.copyDisk(node);
        cluster.resume(node);
        awaitWritesEverywhere();
        return copy;
    }

    private void restore(int node, Path copy) {
        cluster.restoreDisk(node, copy);
        Folders.delete(copy);
    }

    private void awaitWritesEverywhere() {
        long since = notebook.now();
        await(() -> notebook.allSavedSince(since), "some shard has saved no write");
    }

    private void await(BooleanSupplier condition, String failure) {
        long since = notebook.now();
        while (!condition.getAsBoolean()) {
            if (notebook.now() - since > PATIENCE.toNanos()) {
                throw new IllegalStateException(failure + " for " + PATIENCE);
            }
            notebook.sleep(MOMENT);
        }
    }

    /** Whatever the node frees is taken too. */
    private void fullDisk(int victim) {
        rig.disks().fill(victim);
        for (long end = notebook.now() + length.toNanos(); notebook.now() < end; notebook.sleep(MOMENT)) {
            rig.disks().fill(victim);
        }
        rig.disks().free(victim);
    }

    private void stepClock(int victim) {
        for (Duration offset : CLOCK_STEPS) {
            rig.clocks().setOffset(victim, offset);
            notebook.sleep(length.dividedBy(CLOCK_STEPS.size()));
        }
        rig.clocks().setOffset(victim, Duration.ZERO);
    }

    private void bothWays(int victim, List<Integer> others, Condition condition) {
        links(others, other -> {
            rig.links().set(victim, other, condition);
            rig.links().set(other, victim, condition);
        });
    }

    private void links(List<Integer> others, Consumer<Integer> harm) {
        others.forEach(harm);
        notebook.sleep(length);
        rig.links().heal();
    }

    /** In random order. */
    private List<Integer> others(int victim) {
        List<Integer> others =
                new ArrayList<>(IntStream.range(0, cluster.nodes().size())
                        .filter(node -> node != victim)
                        .boxed()
                        .toList());
        Collections.shuffle(others, random);
        return others;
    }
}
