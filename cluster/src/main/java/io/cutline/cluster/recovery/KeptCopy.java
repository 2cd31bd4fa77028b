package io.cutline.cluster.recovery;

import io.cutline.cluster.disk.CopyFolder;
import io.cutline.cluster.disk.CopyFolder.Mark;
import io.cutline.cluster.raft.CorruptCopyException;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of one local copy, on a thread of its own. */
final class KeptCopy {
    private static final Logger LOG = LoggerFactory.getLogger(KeptCopy.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final Duration LOOK_AT_REST_EVERY = Duration.ofMillis(400);
    private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(10);

    private final UUID id;
    private final CopyFolder folder;
    private final Keeper.Context context;
    private final Orders orders = new Orders();
    private final Thread thread;
    private final CompletableFuture<Void> retire = new CompletableFuture<>();
    private final CompletableFuture<Void> retired = new CompletableFuture<>();
    private volatile Optional<OpenCopy> open = Optional.empty();
    private volatile boolean whole;
    private volatile boolean damaged;
    private volatile String trouble = "";
    private Duration backoff = LOOK_EVERY;

    private KeptCopy(UUID id, CopyFolder folder, Keeper.Context context) {
        this.id = id;
        this.folder = folder;
        this.context = context;
        this.whole = folder.has(Mark.WHOLE);
        this.thread = Thread.ofPlatform().name("copy-" + id).daemon().unstarted(this::run);
    }

    static KeptCopy start(UUID id, CopyFolder folder, Keeper.Context context) {
        KeptCopy copy = new KeptCopy(id, folder, context);
        copy.thread.start();
        return copy;
    }

    private void run() {
        try {
            while (!orders.isOver()) {
                if (orders.current() instanceof Orders.Keep(Assignment assignment)) {
                    keep(assignment);
                }
                if (retire.isDone()) {
                    retired.complete(null);
                }
                orders.rest(backoff);
            }
            if (orders.current() == Orders.Plain.DELETE) {
                LOG.info("Deleting the copy of group {}", id);
                whole = false;
                folder.delete();
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("Left the files of group {} behind: {}", id, e.toString());
        } finally {
            retired.complete(null);
        }
    }

    /** Returns when the copy is closed again, or could not be opened. */
    private void keep(Assignment assignment) throws InterruptedException {
        long start = System.nanoTime();
        try {
            if (prepare(assignment.group())) {
                try (OpenCopy copy = open(assignment)) {
                    open = Optional.of(copy);
                    damaged = false;
                    trouble = "";
                    tend(copy);
                } finally {
                    open = Optional.empty();
                }
            }
        } catch (IOException | RuntimeException e) {
            boolean ranWell = System.nanoTime() - start > LONGEST_BACKOFF.toNanos();
            backoff = ranWell ? LOOK_EVERY : Collections.min(List.of(backoff.multipliedBy(2), LONGEST_BACKOFF));
            noteFailure(e);
        }
    }

    private void noteFailure(Throwable failure) {
        damaged = damaged || failure instanceof CorruptCopyException;
        if (!orders.isOver() && !trouble.equals(failure.toString())) {
            trouble = failure.toString();
            LOG.warn("The copy of group {} failed", id, failure);
        }
    }

    /** Makes the folder fit to be opened, or says that it is not. An empty copy of a started group needs a peer to learn from. */
    private boolean prepare(GroupInfo group) throws IOException, InterruptedException {
        boolean outdated = folder.exists() && (isOutgrown(group) || predatesRescue(group));
        whole = whole && !outdated;
        if (folder.exists() && !damaged && !outdated && (whole || group.started())) {
            return true;
        }
        if (group.started() && !hasIntactPeer(group)) {
            if (!damaged) {
                trouble = "its files are missing or out of date, and no intact copy answers";
            }
            // Damaged files are tried again, in case an operator has put them right.
            return damaged && !outdated && folder.exists();
        }
        if (folder.exists() && (damaged || outdated)) {
            LOG.warn(
                    "Setting aside the {} copy of group {}, to rebuild it from a peer",
                    damaged ? "damaged" : "outdated",
                    id);
            whole = false;
            folder.setAside();
        }
        damaged = false;
        folder.create();
        folder.set(Mark.begunAfter(group.rescue().number()), group.rescue().number() > 0);
        if (!group.started()) {
            markWhole();
        }
        return true;
    }

    private boolean isOutgrown(GroupInfo group) {
        return folder.has(Mark.ALONE) && !group.members().equals(List.of(context.self()));
    }

    private boolean predatesRescue(GroupInfo group) {
        GroupInfo.Rescue rescue = group.rescue();
        return rescue.number() > 0
                && !rescue.survivors().contains(context.self())
                && !folder.has(Mark.begunAfter(rescue.number()));
    }

    private boolean hasIntactPeer(GroupInfo group) throws InterruptedException {
        return orders.await(context.peers().askPeers(group.hosts(), id), group).values().stream()
                .anyMatch(CopyReport::intact);
    }

    private OpenCopy open(Assignment assignment) throws IOException, InterruptedException {
        context.opening().acquire();
        try {
            CompletableFuture<Throwable> failure = new CompletableFuture<>();
            failure.thenRun(orders::wake);
            GroupInfo group = assignment.group();
            // A blank that was told it is the only voter would lead at once, over the peer that it should learn from.
            boolean blankAlone = !whole && group.members().equals(List.of(context.self()));
            return new OpenCopy(
                    assignment
                            .opener()
                            .open(
                                    folder.path(),
                                    blankAlone ? group.settledOn(group.hosts()) : group,
                                    failure::complete),
                    failure);
        } finally {
            context.opening().release();
        }
    }

    private void tend(OpenCopy copy) throws IOException, InterruptedException {
        Steward steward = new Steward(copy, orders, context);
        List<String> self = List.of(context.self());
        while (orders.current() instanceof Orders.Keep(Assignment assignment)) {
            GroupInfo group = assignment.group();
            boolean logIsAlone = copy.raft().status().members().equals(self);
            if (predatesRescue(group) || (logIsAlone && isOutgrown(group))) {
                return;
            }
            copy.throwIfFailed();
            copy.sampleCommitIndex();
            copy.raft().expectMembers(group.members(), group.target());
            // It stays for as long as the log names no other voter, however long a newcomer takes to catch up.
            folder.set(Mark.ALONE, logIsAlone && group.members().equals(self));
            if (!damaged && copy.isVoter(context.self())) {
                markWhole();
                folder.deleteAside();
            }
            if (damaged && hasIntactPeer(group)) {
                steward.stepDown(group);
                return;
            }
            if (!retire.isDone()) {
                steward.act(group);
            } else if (!retired.isDone()) {
                steward.stepDown(group);
                retired.complete(null);
            }
            boolean atRest = whole && group.started() && !group.moving();
            orders.rest(atRest ? LOOK_AT_REST_EVERY : LOOK_EVERY);
        }
    }

    private void markWhole() throws IOException {
        folder.set(Mark.WHOLE, true);
        whole = true;
    }

    /** Slow. A damaged copy goes on serving until there is a peer to rebuild it from. */
    void verify() {
        open.ifPresent(copy -> {
            try {
                copy.replica().verify();
            } catch (IOException | RuntimeException e) {
                // Anything else, such as the copy closing meanwhile, is no sign of damage.
                if (e instanceof CorruptCopyException && open.equals(Optional.of(copy))) {
                    noteFailure(e);
                }
            }
        });
    }

    CompletableFuture<CopyReport> report() {
        return open.map(copy -> copy.report().thenApply(Optional::of))
                .orElse(CompletableFuture.completedFuture(Optional.empty()))
                .thenApply(running -> new CopyReport(whole && !damaged, running, retire.isDone(), trouble));
    }

    CompletableFuture<Void> force(List<String> survivors) {
        return open.orElseThrow(() -> ErrorCode.UNAVAILABLE.error("the copy of group ", id, " is not open: ", trouble))
                .raft()
                .forceMembers(survivors);
    }

    void assign(Assignment assignment) {
        orders.give(new Orders.Keep(assignment));
    }

    void drop() {
        orders.give(Orders.Plain.DELETE);
    }

    /** Completes when the copy has tried to give away any leadership that it has. */
    CompletableFuture<Void> retire() {
        retire.complete(null);
        orders.wake();
        return retired;
    }

    void stop() {
        orders.give(Orders.Plain.STOP);
    }

    boolean hasEnded() {
        return !thread.isAlive();
    }

    boolean awaitEnd(Duration limit) {
        try {
            return thread.join(limit);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
