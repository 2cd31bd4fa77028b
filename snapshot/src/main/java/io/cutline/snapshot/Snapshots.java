package io.cutline.snapshot;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.rpc.Rpc;
import io.cutline.cut.CutService;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.Repository;
import io.cutline.metadata.Restoring;
import io.cutline.snapshot.adopt.KeptReplicas;
import io.cutline.snapshot.archive.Archive;
import io.cutline.snapshot.archive.Begun;
import io.cutline.snapshot.archive.Damaged;
import io.cutline.snapshot.archive.Ended;
import io.cutline.snapshot.archive.SnapshotName;
import io.cutline.snapshot.archive.Tally;
import io.cutline.snapshot.archive.TooNew;
import io.cutline.snapshot.store.BlobStores;
import io.cutline.snapshot.store.RepositorySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** What a client can do with snapshots, through any node. Each method blocks, and throws IOException if the repository fails it. Thread-safe. */
public final class Snapshots {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(3);

    /** Each holds a cut, and a few threads on every node. */
    private static final int MOST_IN_THE_MAKING = 8;

    /** @param tally empty unless the node is making the snapshot */
    record Progress(Optional<Tally> tally) {}

    private static final Rpc<UUID, Progress> PROGRESS =
            Rpc.of("snapshot.progress", Rpc.Lane.BULK, UUID.class, Progress.class);

    private final Parts parts;
    private final Repositories repositories;
    private final Map<UUID, Making> makings = new ConcurrentHashMap<>();

    /** @param root the folder that repositories of type {@code fs} must lie under */
    public Snapshots(ClusterNode node, CutService cuts, Optional<Path> root) {
        parts = new Parts(node, cuts, new BlobStores(root));
        repositories = new Repositories(parts);
        new Sender(parts).serve();
        KeptReplicas kept = new KeptReplicas(node);
        kept.serve();
        node.snapshots().restoreThrough(new Fetcher(parts, kept));
        parts.transport()
                .serve(
                        PROGRESS,
                        (_, id) -> CompletableFuture.completedFuture(new Progress(
                                Optional.ofNullable(makings.get(id)).map(Making::tally))));
    }

    public Adoptions adoptions() {
        return new Adoptions(parts);
    }

    public Repositories repositories() {
        return repositories;
    }

    /** Returns once the snapshot is listed. The future fails unless it is a success. */
    public CompletableFuture<Summary> create(Repository repository, String name, Making.Request request)
            throws IOException {
        requireWritable(repository);
        SnapshotName snapshot = new SnapshotName(name, UUID.randomUUID());
        Making making = new Making(parts, repository, snapshot, request);
        makings.put(snapshot.id(), making);
        try {
            if (makings.size() > MOST_IN_THE_MAKING) {
                throw ErrorCode.OVERLOADED.error("a node makes at most ", MOST_IN_THE_MAKING, " snapshots at once");
            }
            return making.start()
                    .whenComplete((_, _) -> makings.remove(snapshot.id()))
                    .copy();
        } catch (IOException | RuntimeException e) {
            makings.remove(snapshot.id());
            throw e;
        }
    }

    /** Oldest first. */
    public List<Summary> list(Repository repository, List<String> patterns, boolean mayBeMissing) throws IOException {
        Archive archive = parts.archive(repository);
        return archive
                .each(matching(repository, patterns, mayBeMissing), snapshot -> describe(repository, archive, snapshot))
                .stream()
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingLong(Summary::startMillis))
                .toList();
    }

    private List<SnapshotName> matching(Repository repository, List<String> patterns, boolean mayBeMissing)
            throws IOException {
        List<SnapshotName> all = parts.archive(repository).list();
        for (String pattern : patterns) {
            // A misspelled exclusion must not delete what it was to spare.
            String name = Glob.bare(pattern, patterns);
            if (!mayBeMissing
                    && !name.contains("*")
                    && all.stream().noneMatch(snapshot -> snapshot.name().equals(name))) {
                throw missing(repository, name);
            }
        }
        return all.stream()
                .filter(snapshot -> Glob.selects(patterns, List.of(snapshot.name())))
                .toList();
    }

    private static CutlineException missing(Repository repository, String name) {
        return ErrorCode.SNAPSHOT_NOT_FOUND.error(repository, " has no snapshot [", name, "]");
    }

    /** Empty if it has been deleted meanwhile. */
    private Optional<Summary> describe(Repository repository, Archive archive, SnapshotName snapshot)
            throws IOException {
        try {
            Optional<Ended> ended = archive.ended(snapshot);
            Optional<Begun> begun = archive.begun(snapshot);
            if (begun.isPresent() && ended.isEmpty()) {
                Summary unfinished = unfinished(repository, archive, snapshot, begun.get());
                // Its maker may have finished just before it was asked.
                ended = archive.ended(snapshot);
                if (ended.isEmpty()) {
                    return Optional.of(unfinished);
                }
            }
            return begun.isEmpty() ? Optional.empty() : Optional.of(Summary.ended(snapshot, begun.get(), ended.get()));
        } catch (Damaged e) {
            return Optional.of(Summary.unreadable(snapshot, Summary.State.FAILED, e.getMessage()));
        } catch (TooNew e) {
            return Optional.of(Summary.unreadable(snapshot, Summary.State.INCOMPATIBLE, e.getMessage()));
        }
    }

    private Summary unfinished(Repository repository, Archive archive, SnapshotName snapshot, Begun begun)
            throws IOException {
        if (!parts.node().clusterId().equals(Optional.of(begun.cluster()))) {
            return Summary.unfinished(
                    snapshot,
                    begun,
                    Summary.State.IN_PROGRESS,
                    "another cluster began it. If that is gone, it will never end",
                    Tally.NONE);
        }
        boolean isUp = parts.state().isUp(begun.maker()) || parts.currentState().isUp(begun.maker());
        if (!isUp && !settle(repository, archive, snapshot)) {
            return Summary.unfinished(
                    snapshot,
                    begun,
                    Summary.State.IN_PROGRESS,
                    "node " + begun.maker() + " is down, and may finish it if it is only paused. Otherwise delete it",
                    Tally.NONE);
        }
        Optional<Tally> tally = isUp
                ? parts.transport()
                        .call(begun.maker(), PROGRESS, snapshot.id(), PROGRESS_TIMEOUT)
                        .thenApply(Progress::tally)
                        .exceptionally(_ -> Optional.of(Tally.NONE))
                        .join()
                : Optional.empty();
        if (isUp && tally.isEmpty() && !settle(repository, archive, snapshot) && archive.maySucceed(snapshot)) {
            return Summary.unfinished(
                    snapshot,
                    begun,
                    Summary.State.IN_PROGRESS,
                    "its outcome has yet to be recorded. List it again once the repository takes writes",
                    Tally.NONE);
        }
        return tally.map(so -> Summary.unfinished(snapshot, begun, Summary.State.IN_PROGRESS, "", so))
                .orElse(Summary.unfinished(
                        snapshot,
                        begun,
                        Summary.State.FAILED,
                        "node " + begun.maker() + ", which was making it, went down or lost the repository",
                        Tally.NONE));
    }

    /** A maker that is down may be only paused, so its snapshot is called a failure only once that is agreed. False if it cannot be. */
    private static boolean settle(Repository repository, Archive archive, SnapshotName snapshot) {
        try {
            if (new RepositorySettings(repository).isReadOnly()) {
                return false;
            }
            archive.settle(snapshot);
            return true;
        } catch (IOException _) {
            // A repository that is full can still be listed.
            return false;
        }
    }

    /**
     * One that is being made is given up.
     *
     * @param purges frees their files at once, where they would stay for a day
     */
    public void delete(Repository repository, List<String> patterns, boolean purges) throws IOException {
        requireWritable(repository);
        Archive archive = parts.archive(repository);
        List<SnapshotName> doomed = matching(repository, patterns, false);
        Set<UUID> ids = doomed.stream().map(SnapshotName::id).collect(Collectors.toSet());
        Restoring.requireNone(parts.currentState(), restoring -> ids.contains(restoring.snapshotId()));
        ClientPresence.current().requirePresent().join();
        for (SnapshotName snapshot : doomed) {
            if (purges) {
                archive.purge(snapshot);
            } else {
                deleteForNow(archive, snapshot);
            }
        }
        try {
            archive.sweepAfterPurging(purges ? ids : Set.of(), parts::beingRestored);
        } catch (IOException e) {
            throw new IOException("the deletion stands, but its files are left: " + Parts.reasonOf(e), e);
        }
    }

    private static void deleteForNow(Archive archive, SnapshotName snapshot) throws IOException {
        try {
            archive.delete(snapshot);
        } catch (IOException e) {
            throw new IOException(
                    "cannot delete " + snapshot + ": " + Parts.reasonOf(e) + ". If the repository is full, add ?purge",
                    e);
        }
    }

    /** As {@link Archive#sweep}, or if it {@code purges} as {@link Archive#sweepAllDeleted}. */
    public LongSummaryStatistics cleanUp(Repository repository, boolean purges) throws IOException {
        requireWritable(repository);
        Archive archive = parts.archive(repository);
        if (!purges) {
            return archive.sweep(parts::beingRestored);
        }
        List<UUID> listed = archive.list().stream().map(SnapshotName::id).toList();
        Restoring.requireNone(
                parts.currentState(),
                restoring ->
                        restoring.repository().equals(repository.name()) && !listed.contains(restoring.snapshotId()));
        return archive.sweepAllDeleted(parts::beingRestored);
    }

    /** The deleted snapshots that can still be restored, oldest first. */
    public List<Summary> listDeleted(Repository repository, List<String> patterns) throws IOException {
        return parts.archive(repository).deleted().stream()
                .filter(kept -> Glob.selects(patterns, List.of(kept.name().name())))
                .map(kept -> Summary.ended(kept.name(), kept.begun(), kept.ended()))
                .sorted(Comparator.comparingLong(Summary::startMillis))
                .toList();
    }

    /**
     * Returns once the indices exist.
     *
     * @param deleted the id of the deleted snapshot of that name that is meant, if any
     */
    public Restore restore(Repository repository, String name, Optional<UUID> deleted, Restore.Request request)
            throws IOException {
        List<String> names = List.of(name);
        Summary snapshot = (deleted.isPresent() ? listDeleted(repository, names) : list(repository, names, false))
                .stream()
                        .filter(each -> each.name().name().equals(name))
                        .filter(each -> deleted.stream().allMatch(each.name().id()::equals))
                        .findFirst()
                        .orElseThrow(() -> missing(repository, name));
        if (snapshot.state() == Summary.State.IN_PROGRESS) {
            throw ErrorCode.SNAPSHOT_IN_USE.error(snapshot.name(), " is still being made");
        } else if (snapshot.state() == Summary.State.INCOMPATIBLE) {
            throw ErrorCode.RESTORE_FAILED.error(snapshot.name(), " cannot be restored here yet: ", snapshot.reason());
        } else if (snapshot.state() == Summary.State.FAILED) {
            throw ErrorCode.RESTORE_FAILED.error(
                    snapshot.name(), " has failed, and cannot be restored: ", snapshot.reason());
        } else if (request.withGlobalState() && !snapshot.begun().orElseThrow().withGlobalState()) {
            throw ErrorCode.BAD_REQUEST.error(
                    snapshot.name(), " has no global state: leave [include_global_state] out");
        }
        Restore restore = new Restore(parts, request);
        try {
            restore.start(repository, snapshot);
        } catch (Damaged e) {
            throw ErrorCode.RESTORE_FAILED.error(snapshot.name(), " is damaged: ", e.getMessage());
        }
        // A sweep looks for restores after the snapshot has gone, so one of the two sees the other.
        if (deleted.isEmpty()
                && parts.archive(repository).begun(snapshot.name()).isEmpty()
                && restore.takeBack()) {
            throw missing(repository, name);
        }
        return restore;
    }

    private static void requireWritable(Repository repository) {
        if (new RepositorySettings(repository).isReadOnly()) {
            throw ErrorCode.BAD_REQUEST.error(repository, " is read-only");
        }
    }

    /** What a client is told. */
    public static CutlineException failureOf(String repository, IOException cause) {
        return ErrorCode.REPOSITORY_FAILED.error("repository [", repository, "]: ", Parts.reasonOf(cause));
    }
}
