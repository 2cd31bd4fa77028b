package io.cutline.harness.check.faults;

import io.cutline.harness.check.probe.Probes;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Shard;
import io.cutline.harness.local.Links.Condition;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Rig;
import io.cutline.tools.util.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** How each fault is dealt and undone. */
final class Stories {
    private static final Duration DELAY = Duration.ofMillis(100);
    private static final double LOSS = 0.05;
    private static final double HEAVY_LOSS = 0.4;
    private static final long NARROW_BITS_PER_SECOND = 3_000_000;
    private static final List<Duration> STUTTER_RUNS =
            List.of(Duration.ofMillis(20), Duration.ofMillis(100), Duration.ofMillis(200));
    private static final int STORM_LENGTHS = 4;
    private static final List<Duration> CLOCK_STEPS =
            List.of(Duration.ofSeconds(-2), Duration.ofHours(1), Duration.ofDays(-1), Duration.ofSeconds(3));
    private static final Duration MOMENT = Duration.ofMillis(200);
    private static final Duration TIME_TO_RECREATE = Duration.ofSeconds(20);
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

    void tell(Step step, int victim) {
        var independence = new Independence(cluster, notebook, length);
        var overloads = new Overloads(rig, notebook, length);
        Runnable story = switch (step.fault()) {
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
                () -> independence.loseShard(victim, others(victim).getFirst());
            case LAST_NODE -> () -> independence.leaveAlone(victim, others(victim));
            case HEAVY_QUERY -> () -> independence.queryHeavily(victim);
            case KILL_ALL -> () -> restartAll(() -> {});
            case KILL_ALL_LOSE_DISK -> () -> restartAll(() -> cluster.wipeDisk(victim));
            case STALE_WIPED_DOWN -> this::staleWipedDown;
            case STORM -> () -> new Storm(rig, notebook, random).rage(victim, length.multipliedBy(STORM_LENGTHS));
            case SLOW -> () -> slow(victim, step.delay());
            case SLOW_ASSEMBLER -> () -> independence.timeWrites(victim, () -> slow(victim, step.delay()));
            case HEAVY_LOSS -> () -> bothWays(victim, others(victim), new Condition.Lossy(HEAVY_LOSS));
            case NARROW -> () -> narrow(victim);
            case STUTTER -> () -> stutter(victim, step.delay());
            case ASSEMBLER_LINK -> () -> breakLinkOfAssembler(victim);
            case STALLED_INDEX ->
                () -> new StalledIndex(cluster, notebook)
                        .readDuring(() -> pause(victim), others(victim).getFirst());
            case RECREATE_CUT_OFF -> () -> recreateWithout(new Recreation(cluster, notebook), List.of(victim));
            case RECREATE_PAUSED -> () -> recreateWhilePaused(victim);
            case RECREATE_SPLIT -> () -> recreateWithoutTwo(victim);
            case HUNGRY_QUERY -> () -> new HungryQueries(rig, notebook, length).sendTo(victim);
            case CHANGE_REPLICAS ->
                () -> new ReplicaChanges(cluster, notebook, random)
                        .dealTo(victim, others(victim).getFirst());
            case QUERY_FLOOD -> overloads::floodWithQueries;
            case WRITE_FLOOD -> overloads::floodWithWrites;
            case WIPE_IN_FLOOD -> () -> overloads.wipeDuringFlood(victim, others(victim));
            case STALLED_CLIENTS -> () -> overloads.stallClients(victim);
            case SLOW_DISK -> () -> delaySyncs(victim, step.delay());
            case HUNG_DISK -> () -> delaySyncs(victim, ChronoUnit.YEARS.getDuration());
            case ROTTING_FILES -> () -> rotFiles(victim);
            case ADD_NODE -> () -> addNode(victim);
            case CUT_OFF_RELAY -> () -> leaveOnlyTheAssemblerTo(victim);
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

    /** Whatever the node sends arrives late. */
    private void slow(int victim, Duration delay) {
        links(others(victim), other -> rig.links().set(victim, other, new Condition.Late(delay)));
    }

    private void narrow(int victim) {
        var outwards = new Condition.Narrow(NARROW_BITS_PER_SECOND);
        var inwards = new Condition.Narrow(NARROW_BITS_PER_SECOND);
        links(others(victim), other -> {
            rig.links().set(victim, other, outwards);
            rig.links().set(other, victim, inwards);
        });
    }

    /** The node is stopped over and over. The moments for which it runs in between grow longer. */
    private void stutter(int victim, Duration stop) {
        cluster.pause(victim);
        for (Duration run : STUTTER_RUNS) {
            for (long end = notebook.now() + length.toNanos() / STUTTER_RUNS.size(); notebook.now() < end; ) {
                notebook.sleep(stop);
                cluster.resumeFor(victim, run);
            }
        }
        cluster.resume(victim);
    }

    /** The victim may be either end, and only its own clients are excused. */
    private void breakLinkOfAssembler(int victim) {
        var roles = new Roles(cluster);
        int assembler = roles.choose(Roles.Aim.ASSEMBLER, random);
        bothWays(
                victim, List.of(victim == assembler ? roles.busiestLeaderBut(victim) : assembler), new Condition.Cut());
    }

    /** So the assembler still hears it promptly, and nobody below it does. */
    private void leaveOnlyTheAssemblerTo(int victim) {
        int assembler = new Roles(cluster).choose(Roles.Aim.ASSEMBLER, random);
        bothWays(
                victim,
                others(victim).stream().filter(node -> node != assembler).toList(),
                new Condition.Cut());
    }

    /** The two are a majority of some shard's copies, so they can go on without the rest. */
    private void recreateWithoutTwo(int victim) {
        var recreation = new Recreation(cluster, notebook);
        recreateWithout(recreation, List.of(victim, recreation.partnerOf(victim)));
    }

    private void recreateWithout(Recreation recreation, List<Integer> away) {
        List<Integer> rest = others(away.getFirst()).stream()
                .filter(node -> !away.contains(node))
                .toList();
        rest.forEach(node -> away.forEach(other -> both(node, other, new Condition.Cut())));
        recreation.run(away, rest.getFirst(), recreated -> {
            long from = notebook.now();
            notebook.sleep(length);
            awaitRecreation(recreated, from);
            rig.links().heal();
        });
    }

    /** The node wakes as soon as the index is made again, while the cut that it has is still young enough to read. */
    private void recreateWhilePaused(int victim) {
        var recreation = new Recreation(cluster, notebook);
        cluster.pause(victim);
        recreation.run(List.of(victim), others(victim).getFirst(), recreated -> {
            awaitRecreation(recreated, notebook.now());
            cluster.resume(victim);
        });
    }

    /** A node that came back before the index was made again would show nothing, so a short fault is drawn out. */
    private void awaitRecreation(Future<Void> recreated, long from) {
        long end = from + Math.max(length.toNanos(), TIME_TO_RECREATE.toNanos());
        do {
            notebook.sleep(MOMENT);
        } while (!recreated.isDone() && notebook.now() < end);
        notebook.sleep(MOMENT);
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
        Path old;
        // An index that is younger than the old disk would lose two replicas outright, and rightly wait for an
        // operator.
        notebook.creations().writeLock().lock();
        try {
            old = outdatedCopy(stale);
            cluster.kill(stale);
            awaitWritesEverywhere();
            cluster.kill(wiped);
            cluster.kill(down);
        } finally {
            notebook.creations().writeLock().unlock();
        }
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

    private void delaySyncs(int victim, Duration delay) {
        rig.slowDisks().delaySyncs(victim, delay);
        notebook.sleep(length);
        rig.slowDisks().delaySyncs(victim, Duration.ZERO);
    }

    private void stepClock(int victim) {
        for (Duration offset : CLOCK_STEPS) {
            rig.clocks().setOffset(victim, offset);
            notebook.sleep(length.dividedBy(CLOCK_STEPS.size()));
        }
        rig.clocks().setOffset(victim, Duration.ZERO);
    }

    private void bothWays(int victim, List<Integer> others, Condition condition) {
        links(others, other -> both(victim, other, condition));
    }

    private void both(int one, int other, Condition condition) {
        rig.links().set(one, other, condition);
        rig.links().set(other, one, condition);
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
