package io.cutline.snapshot;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.core.ErrorCode;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.ReadView;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Repository;
import io.cutline.metadata.SavedViews;
import io.cutline.snapshot.archive.Archive;
import io.cutline.snapshot.archive.Begun;
import io.cutline.snapshot.archive.Definitions;
import io.cutline.snapshot.archive.Ended;
import io.cutline.snapshot.archive.Manifest;
import io.cutline.snapshot.archive.Piece;
import io.cutline.snapshot.archive.SnapshotName;
import io.cutline.snapshot.archive.Tally;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One snapshot in the making, on the node that was asked for it. It ends with that node, since nobody else holds its cut. */
public final class Making {
    private static final Logger LOG = LoggerFactory.getLogger(Making.class);
    private static final Duration LOOK_FOR_DELETION_EVERY = Duration.ofSeconds(1);
    private static final int ATTEMPTS_AT_A_CUT = 10;

    /** @param metadata as in {@link Begun} */
    public record Request(IndexChoice indices, boolean withGlobalState, boolean incremental, String metadata) {}

    /** @param state from after the cut, so that its mappings have every field of the cut's documents */
    private record Moment(CutLease lease, ClusterState state, List<IndexInfo> indices) {}

    private final Parts parts;
    private final Archive archive;
    private final SnapshotName snapshot;
    private final Request request;
    private final Gathering gathering;

    Making(Parts parts, Repository repository, SnapshotName snapshot, Request request) throws IOException {
        this.parts = parts;
        this.archive = parts.archive(repository);
        this.snapshot = snapshot;
        this.request = request;
        this.gathering = new Gathering(parts, repository, snapshot);
    }

    /** Returns once the snapshot has its cut and its name. */
    CompletableFuture<Summary> start() throws IOException {
        long startMillis = System.currentTimeMillis();
        Moment moment = takeCut();
        try {
            Cut cut = moment.lease().cut();
            Begun begun = new Begun(
                    parts.node().clusterId().orElseThrow(),
                    parts.transport().self(),
                    startMillis,
                    cut.id(),
                    moment.indices().stream()
                            .map(index ->
                                    new Begun.Index(index.name(), index.uuid(), cut.seqNos(index), index.lastEpoch()))
                            .toList(),
                    request.withGlobalState(),
                    request.metadata());
            Map<UUID, Manifest> bases = archive.begin(snapshot, begun, request.incremental());
            LOG.info("Making {} of {} shards, at cut {}", snapshot, begun.shards(), cut.id());
            return Parts.inBackground(() -> Summary.ended(snapshot, begun, finish(moment, bases)));
        } catch (IOException | RuntimeException e) {
            moment.lease().close();
            throw e;
        }
    }

    /** One that holds every write acknowledged so far. */
    private Moment takeCut() {
        for (int attempt = 0; attempt < ATTEMPTS_AT_A_CUT; attempt++) {
            List<IndexInfo> before = chosenIn(parts.currentState());
            CutLease lease = parts.cuts().acquire(ReadView.toCopy(before)).join();
            try {
                ClusterState state = parts.currentState();
                List<IndexInfo> after = chosenIn(state);
                ReadView view = new ReadView(lease.cut(), state);
                if (Lists.transform(after, IndexInfo::uuid).equals(Lists.transform(before, IndexInfo::uuid))
                        && after.stream().allMatch(index -> view.shows(index, true))) {
                    return new Moment(lease, state, after);
                }
            } catch (RuntimeException e) {
                lease.close();
                throw e;
            }
            lease.close();
        }
        throw ErrorCode.UNAVAILABLE.error("the indices or their aliases change too fast for a snapshot");
    }

    /** A new one that has yet to open has taken no write. It is refused if it is named, and otherwise left out. */
    private List<IndexInfo> chosenIn(ClusterState state) {
        Map<String, List<String>> names = new HashMap<>();
        for (IndexInfo index : state.shown().indices().values()) {
            if (index.mayHoldDocuments()) {
                names.put(
                        index.name(),
                        Stream.concat(Stream.of(index.name()), index.aliases().keySet().stream())
                                .toList());
            } else if (request.indices().patterns().contains(index.name())) {
                throw index.notOpen();
            }
        }
        List<IndexInfo> chosen =
                request.indices().among(names).stream().map(state::requireIndex).toList();
        for (IndexInfo index : chosen) {
            if (!index.open()) {
                throw index.notOpen();
            }
            index.requireWhole();
        }
        return chosen;
    }

    private Ended finish(Moment moment, Map<UUID, Manifest> bases) throws IOException {
        Ended ended;
        try (CutLease _ = moment.lease()) {
            ended = copy(moment, bases);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Could not make {}: {}", snapshot, Parts.reasonOf(e));
            ended = Ended.failed(System.currentTimeMillis(), Parts.reasonOf(e), tally());
        }
        try {
            ended = archive.end(snapshot, ended);
        } catch (IOException e) {
            LOG.warn("Could not record the end of {}: {}", snapshot, Parts.reasonOf(e));
            throw e;
        }
        boolean recorded = archive.ended(snapshot).isPresent();
        boolean deleted = archive.begun(snapshot).isEmpty();
        if (!recorded && !deleted) {
            throw new IOException("it has not kept the end of " + snapshot);
        }
        tidy(deleted || ended.failure().isPresent() || gathering.hasRetried());
        if (deleted || ended.failure().isPresent()) {
            throw ErrorCode.SNAPSHOT_FAILED.error(
                    snapshot,
                    " failed: ",
                    deleted ? "it was deleted" : ended.failure().get());
        }
        LOG.info("Made {}: {} MB, of which {} were sent", snapshot, tally().bytes() >> 20, tally().sentBytes() >> 20);
        return ended;
    }

    private Ended copy(Moment moment, Map<UUID, Manifest> bases) throws IOException {
        Map<UUID, CompletableFuture<Manifest>> pending = new LinkedHashMap<>();
        for (IndexInfo index : moment.indices()) {
            pending.put(
                    index.uuid(),
                    gathering
                            .start(
                                    index,
                                    moment.lease().cut().seqNos(index),
                                    Optional.ofNullable(bases.get(index.uuid())))
                            .thenApply(shards ->
                                    new Manifest(index.settings(), index.mapping(), index.aliases(), shards)));
        }
        awaitUnlessDeleted(CompletableFuture.allOf(pending.values().toArray(CompletableFuture<?>[]::new)));
        gathering.requireGoingOn();
        Map<UUID, Manifest> manifests = Maps.transformValues(pending, CompletableFuture::join);
        archive.requireWhole(manifests.values());
        Map<UUID, Piece> pieces = ImmutableMap.copyOf(archive.each(
                manifests.keySet(), index -> Map.entry(index, putChecked(Manifest.class, manifests.get(index)))));
        Definitions definitions = new Definitions(
                request.withGlobalState() ? moment.state().templates() : List.of(),
                SavedViews.over(
                        moment.state(),
                        moment.indices().stream().map(IndexInfo::name).toList(),
                        true));
        Piece defined = putChecked(Definitions.class, definitions);
        return new Ended(System.currentTimeMillis(), Optional.empty(), tally(), pieces, Optional.of(defined));
    }

    private <T> Piece putChecked(Class<T> type, T value) throws IOException {
        Piece piece = archive.putRecord(type, snapshot.id(), value);
        archive.getRecord(type, piece);
        return piece;
    }

    private void awaitUnlessDeleted(CompletableFuture<Void> all) {
        CountDownLatch over = new CountDownLatch(1);
        all.whenComplete((_, _) -> over.countDown());
        while (!Uninterruptibles.awaitUninterruptibly(over, LOOK_FOR_DELETION_EVERY)) {
            try {
                if (archive.begun(snapshot).isEmpty()) {
                    gathering.giveUp("it was deleted");
                }
            } catch (IOException e) {
                LOG.debug("Cannot tell whether {} was deleted", snapshot, e);
            }
        }
    }

    private void tidy(boolean hasLeftPieces) {
        try {
            if (hasLeftPieces || archive.isWorthSweepingAfter(snapshot)) {
                archive.sweep(parts::beingRestored);
            }
        } catch (IOException e) {
            LOG.warn("Unused files stay in the repository of {}: {}", snapshot, Parts.reasonOf(e));
        }
    }

    Tally tally() {
        return gathering.tally();
    }
}
