package io.cutline.cluster.recovery;

import io.cutline.cluster.raft.CheckedFile;
import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.ClusterState;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node that had only hung that an operator may have given up its replicas, when the metadata cannot. The override leaves a
 * notice with every node before it is logged. A node that wakes from a stall asks its peers, and answers nothing for the groups in a
 * notice until the metadata lists it as up. By then the override has been applied, or will be refused.
 *
 * <p>A notice only ever withholds answers. Without one, nothing waits for the metadata. Thread-safe.
 */
public final class LossNotices {
    private static final Logger LOG = LoggerFactory.getLogger(LossNotices.class);

    /** A node that stalls for less is not listed as down for it, and so is not given up. */
    static final Duration STALL = Duration.ofSeconds(2);

    /** The longest that answers wait for peers that are silent. */
    static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration ASK_FOR = Duration.ofSeconds(5);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);
    private static final int MOST_ASKED = 16;
    private static final int MOST_KEPT = 1000;

    /** @param version that of the state which the override went by. It lists the node as down */
    public record Notice(String node, long version, List<UUID> groups) {}

    record Notices(List<Notice> all) {}

    static final Rpc<Notices, Rpc.Empty> LEAVE =
            Rpc.of("replicas.leaveNotices", Rpc.Lane.CONTROL, Notices.class, Rpc.Empty.class);

    /** Takes the name of the node that they are about. */
    static final Rpc<String, Notices> ASK = Rpc.of("replicas.notices", Rpc.Lane.CONTROL, String.class, Notices.class);

    private final Transport transport;
    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Path file;
    private final Object fileLock = new Object();

    /** About any node, oldest first. They outlive the override, since only that node knows what it has heard. */
    private final SequencedSet<Notice> kept = new LinkedHashSet<>();

    /** About this node, and not known to be settled. */
    private final Set<Notice> heeded = ConcurrentHashMap.newKeySet();

    private CompletableFuture<Void> inquiry = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> sync = CompletableFuture.completedFuture(null);
    private long lookedNanos;

    /**
     * @param scheduler one that nothing else holds up, with a clock that counts a suspension
     * @param disk may block
     */
    public LossNotices(Transport transport, Scheduler scheduler, Catalog catalog, Path file, Executor disk) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.file = file;
        try {
            CheckedFile.read(file, Notices.class).ifPresent(read -> kept.addAll(read.all()));
        } catch (IOException e) {
            LOG.warn("Cannot read which nodes were given up: {}", e.toString());
        }
        lookedNanos = scheduler.nanoTime();
        transport.serve(LEAVE, (_, notices) -> {
            keep(notices);
            heed(notices);
            return CompletableFuture.runAsync(this::save, disk).thenApply(_ -> Rpc.Empty.INSTANCE);
        });
        transport.serve(
                ASK,
                (_, node) -> CompletableFuture.completedFuture(new Notices(kept().stream()
                        .filter(notice -> notice.node().equals(node))
                        .toList())));
        scheduler.repeat(LOOK_EVERY, () -> {
            look();
            settle();
        });
    }

    /**
     * Fails with UNAVAILABLE while this node's replica of the group may have been given up, and the catalog may not show it. It takes
     * time only just after a stall. Look at the catalog afterwards.
     */
    public CompletableFuture<Void> noneAbout(UUID group) {
        CompletableFuture<Void> asked = look();
        if (!asked.isDone()) {
            return asked.thenCompose(_ -> noneAbout(group));
        }
        for (Notice notice : heeded) {
            if (notice.groups().contains(group) && !isSettled(notice)) {
                return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error(
                        "an operator may have given up its replica on node ",
                        transport.self(),
                        ", which waits for the metadata to say"));
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Whichever thread runs first after a stall begins the inquiry. */
    private synchronized CompletableFuture<Void> look() {
        long now = scheduler.nanoTime();
        if (now - lookedNanos > STALL.toNanos()) {
            CompletableFuture<Void> begun = new CompletableFuture<>();
            inquiry = begun;
            scheduler.execute(() -> inquire(begun));
        }
        lookedNanos = now;
        return inquiry;
    }

    /** Any node may have the notice, so a few are enough. Those that were down are asked too, but not waited for. */
    private void inquire(CompletableFuture<Void> done) {
        ClusterState state = catalog.state();
        Set<String> nodes = state.nodes().keySet();
        long untilNanos = scheduler.nanoTime() + ASK_FOR.toNanos();
        List<String> peers = Stream.of(
                        state.metadata().hosts().stream(), nodes.stream().filter(state::isUp), nodes.stream())
                .flatMap(some -> some)
                .filter(node -> !node.equals(transport.self()))
                .distinct()
                .limit(MOST_ASKED)
                .toList();
        scheduler.schedule(PATIENCE, () -> done.complete(null));
        List<CompletableFuture<Void>> awaited = new ArrayList<>();
        for (String peer : peers) {
            CompletableFuture<Void> answered = new CompletableFuture<>();
            ask(peer, untilNanos, answered);
            if (state.isUp(peer)) {
                awaited.add(answered);
            }
        }
        CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new)).thenRun(() -> done.complete(null));
    }

    /** The first call may go down a connection that was closed during the stall. */
    private void ask(String peer, long untilNanos, CompletableFuture<Void> answered) {
        transport
                .call(peer, ASK, transport.self(), ASK_TIMEOUT)
                .whenCompleteAsync(
                        (notices, failure) -> {
                            if (failure == null) {
                                heed(notices);
                                answered.complete(null);
                            } else if (scheduler.nanoTime() - untilNanos < 0) {
                                scheduler.schedule(LOOK_EVERY, () -> ask(peer, untilNanos, answered));
                            }
                        },
                        scheduler);
    }

    private void heed(Notices notices) {
        for (Notice notice : notices.all()) {
            if (notice.node().equals(transport.self()) && !isSettled(notice) && heeded.add(notice)) {
                LOG.warn("An operator may have given up this node's replicas of groups {}", notice.groups());
            }
        }
    }

    /** The metadata refuses to give up a node that is up. */
    private boolean isSettled(Notice notice) {
        ClusterState state = catalog.state();
        return state.version() > notice.version() && state.isUp(transport.self());
    }

    /** Old disks can take the metadata's versions back, so a state that is confirmed after a notice was heard settles it too. */
    private void settle() {
        heeded.removeIf(this::isSettled);
        if (!heeded.isEmpty() && sync.isDone()) {
            List<Notice> heard = List.copyOf(heeded);
            sync = catalog.sync().thenAccept(state -> {
                if (state.isUp(transport.self())) {
                    heard.forEach(heeded::remove);
                }
            });
        }
    }

    private synchronized void keep(Notices notices) {
        notices.all().forEach(kept::addLast);
        while (kept.size() > MOST_KEPT) {
            kept.removeFirst();
        }
    }

    private synchronized List<Notice> kept() {
        return List.copyOf(kept);
    }

    /** What took the metadata's majority may have restarted this node too. */
    private void save() {
        synchronized (fileLock) {
            try {
                CheckedFile.write(file, Notices.class, new Notices(kept()));
            } catch (IOException e) {
                LOG.warn("Cannot note which nodes are given up: {}", e.toString());
            }
        }
    }
}
