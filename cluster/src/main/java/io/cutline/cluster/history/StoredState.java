package io.cutline.cluster.history;

import io.cutline.cluster.discovery.Discovery;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.StateKeeper;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.History;
import io.cutline.raft.CheckedFile;
import io.cutline.raft.CorruptReplicaException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest state that this node has had, on its disk. It shows up metadata that has gone back, and an override starts from it.
 *
 * <p>A disk that is slow or full must not cost the node its lease, or keep it from hearing of the deletion that would free it. So the
 * node waits only briefly, and then bears witness from memory. It makes no replica that the file does not list. Thread-safe.
 */
public final class StoredState implements StateKeeper, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoredState.class);

    /** With the time that a poll is held, this is less than makes a node silent. */
    private static final Duration PATIENCE = Duration.ofMillis(400);

    private static final Duration RETRY_EVERY = Duration.ofSeconds(1);

    /** @param leftBehind present from when an operator sends the node to the state's history, until these replicas are set aside */
    record Contents(ClusterState state, Optional<LossPlan> plan, Optional<List<UUID>> leftBehind) {
        static Contents of(ClusterState state) {
            return new Contents(state, Optional.empty(), Optional.empty());
        }
    }

    private final DataFolder folder;
    private final Discovery discovery;
    private final ThreadScheduler disk = new ThreadScheduler("stored state");
    private final Object fileLock = new Object();
    private volatile Contents newest;
    private volatile Contents written;
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

    /** Whether the last wait for the disk was in vain. */
    private volatile boolean isStuck;

    /** Whether this process has acted on any state. */
    private boolean acted;

    /** The node takes no state while it changes its history, or once it must start again to do so. */
    private boolean crossing;

    private boolean closed;

    /** Finishes a change of history that the last process began. No replica may be open yet. */
    public StoredState(DataFolder folder, Discovery discovery) throws IOException {
        this.folder = folder;
        this.discovery = discovery;
        newest = read(folder);
        written = newest;
        arrive();
        disk.repeat(RETRY_EVERY, this::tryToWrite);
    }

    private static Contents read(DataFolder folder) throws IOException {
        try {
            return CheckedFile.read(folder.storedState(), Contents.class).orElse(Contents.of(ClusterState.EMPTY));
        } catch (CorruptReplicaException e) {
            LOG.warn("Going on without this node's copy of the metadata: {}", e.getMessage());
            return Contents.of(ClusterState.EMPTY);
        }
    }

    /** It may be from before this process began, so nothing is served by it. */
    public ClusterState newest() {
        return newest.state();
    }

    public ClusterState onDisk() {
        return written.state();
    }

    @Override
    public long history() {
        return discovery.history();
    }

    @Override
    public Optional<LossPlan> plan() {
        return newest.plan();
    }

    @Override
    public History.Point witnessed() {
        ClusterState state = newest();
        return state.history().id() == history() ? state.ancestry().tip() : History.Point.ORIGIN;
    }

    @Override
    public synchronized CompletableFuture<Void> keep(ClusterState state) {
        History.Point witnessed = witnessed();
        boolean overtaken = !witnessed.equals(History.Point.ORIGIN)
                && newest().ancestry().contains(state.ancestry().tip());
        if (crossing
                || state.history().id() != history()
                || !(overtaken || state.ancestry().contains(witnessed))) {
            return CompletableFuture.failedFuture(
                    ErrorCode.UNAVAILABLE.error("the node asked has another history of the metadata than this one"));
        }
        acted = true;
        boolean keepsUp = writing.isDone();
        if (!overtaken) {
            newest = Contents.of(state);
            writing = CompletableFuture.runAsync(this::tryToWrite, disk);
        }
        return keepsUp || !isStuck
                ? writing.copy()
                        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .handle((_, late) -> {
                            isStuck = late != null;
                            return null;
                        })
                : CompletableFuture.completedFuture(null);
    }

    /** For a survivor that is about to be forced. From here on it hears nothing from the voters that were given up. */
    public void enter(LossPlan plan) throws IOException {
        enter(plan, discovery.roster().orElseThrow());
    }

    void enter(LossPlan plan, Roster roster) throws IOException {
        if (!beginCrossing(() -> true)) {
            throw ErrorCode.VERSION_CONFLICT.error("this node is joining another history of the metadata");
        }
        try {
            newest = new Contents(newest(), Optional.of(plan), Optional.empty());
            write();
            discovery.enter(roster.inHistory(plan.newest().history().path(), plan.history()));
        } finally {
            endCrossing();
        }
    }

    /** Joins the history of {@code theirs}, unless this node has had a newer state than the one that was {@code judged}. */
    boolean cross(ClusterState judged, ClusterState theirs) throws IOException {
        if (!beginCrossing(() -> newest().equals(judged))) {
            return false;
        }
        try {
            discovery.enter(Roster.of(theirs));
            return true;
        } finally {
            endCrossing();
        }
    }

    /**
     * Joins the history of {@code theirs} whatever that drops. False if the next start must finish that: a process that has served
     * has open replicas, and cuts and views that mean nothing there.
     *
     * @param leftBehind gives the replicas to set aside, for the last state that this node has had
     */
    boolean abandon(ClusterState theirs, Function<ClusterState, List<UUID>> leftBehind) throws IOException {
        if (!beginCrossing(() -> true)) {
            throw ErrorCode.VERSION_CONFLICT.error("this node is already joining another history of the metadata");
        }
        Contents before = newest;
        List<UUID> groups;
        try {
            groups = leftBehind.apply(before.state());
            newest = new Contents(theirs, Optional.empty(), Optional.of(groups));
            write();
        } catch (IOException | RuntimeException e) {
            newest = before;
            endCrossing();
            throw e;
        }
        if (hasActed() || groups.contains(theirs.metadata().id())) {
            return false;
        }
        arrive();
        endCrossing();
        return true;
    }

    private void arrive() throws IOException {
        if (newest.leftBehind().isEmpty()) {
            return;
        }
        for (UUID group : newest.leftBehind().get()) {
            ReplicaFolder replica = folder.replica(group);
            if (replica.exists()) {
                LOG.warn(
                        "The replica of group {} is of a history that this node has left. It is kept in {} until you delete it",
                        group,
                        replica.keepAsForgotten());
            }
        }
        discovery.enter(Roster.of(newest()));
        newest = Contents.of(newest());
        write();
    }

    private synchronized boolean beginCrossing(BooleanSupplier condition) {
        boolean begun = !crossing && condition.getAsBoolean();
        crossing = crossing || begun;
        return begun;
    }

    synchronized boolean isCrossing() {
        return crossing;
    }

    private synchronized void endCrossing() {
        crossing = false;
    }

    private synchronized boolean hasActed() {
        return acted;
    }

    private void tryToWrite() {
        try {
            write();
        } catch (IOException e) {
            LOG.debug("Cannot store the metadata", e);
        }
    }

    private void write() throws IOException {
        synchronized (fileLock) {
            Contents contents = newest;
            if (closed) {
                throw new IOException("the node is stopping");
            }
            if (!contents.equals(written)) {
                folder.stamp();
                CheckedFile.write(folder.storedState(), Contents.class, contents);
                written = contents;
            }
        }
    }

    @Override
    public void close() {
        synchronized (fileLock) {
            closed = true;
        }
        disk.close();
    }
}
