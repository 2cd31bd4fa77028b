package io.cutline.snapshot;

import io.cutline.cluster.data.Seed;
import io.cutline.cluster.meta.Command;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Repository;
import io.cutline.metadata.Restoring;
import io.cutline.snapshot.adopt.AdoptedShards;
import io.cutline.snapshot.adopt.KeptReplicas;
import io.cutline.snapshot.archive.Manifest;
import io.cutline.snapshot.archive.Piece;
import io.cutline.snapshot.archive.SideBySide;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the shards of this node's replicas of restored and adopted indices. Thread-safe. */
final class Fetcher implements Seed.Source {
    private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

    /** As a repository's default. */
    private static final double ADOPTED_BYTES_PER_SECOND = 150 << 20;

    private final Parts parts;
    private final AdoptedShards adopted;
    private final Streams streams = new Streams();
    private final Setbacks setbacks = new Setbacks();

    Fetcher(Parts parts, KeptReplicas kept) {
        this.parts = parts;
        this.adopted = new AdoptedShards(
                parts.transport(), kept, node -> parts.state().nodes().containsKey(node));
    }

    @Override
    public Optional<long[]> fetch(IndexInfo index, GroupInfo group, IntFunction<Path> folders, BooleanSupplier wanted)
            throws IOException {
        BooleanSupplier goesOn = () -> wanted.getAsBoolean()
                && parts.state()
                        .index(index.name())
                        .flatMap(IndexInfo::restoring)
                        .map(Restoring::goesOn)
                        .orElse(true);
        try {
            if (goesOn.getAsBoolean()) {
                return Optional.of(fetchShards(index, group, folders, goesOn));
            }
        } catch (CancellationException _) {
            LOG.debug("Group {} is no longer to be restored here", group.id());
        } catch (IOException | RuntimeException e) {
            if (e instanceof AdoptedShards.SourceAway || !isInTouch()) {
                setbacks.forget(index.uuid());
                throw e;
            } else if (!setbacks.isHopeless(
                    index.uuid(), index.restoring().orElseThrow().repository(), e, System.nanoTime())) {
                throw e;
            }
            giveUp(index, group, Parts.reasonOf(e));
        }
        return Optional.empty();
    }

    /** A node that is cut off waits for its network, however long that takes. */
    private boolean isInTouch() {
        return parts.node()
                .catalog()
                .sync()
                .handle((_, failure) -> failure == null)
                .join();
    }

    private void giveUp(IndexInfo index, GroupInfo group, String reason) {
        LOG.warn("Giving up this node's part in the restore of index [{}]: {}", index.name(), reason);
        String self = parts.transport().self();
        var failure = new Command.FailRestore(index.uuid(), "on node " + self + ", " + reason);
        parts.node()
                .admin()
                .submitPlanned(state -> Setbacks.outcome(state, group.id(), self, failure, new SecureRandom()))
                .join();
    }

    private long[] fetchShards(IndexInfo index, GroupInfo group, IntFunction<Path> folders, BooleanSupplier wanted)
            throws IOException {
        Restoring source = index.restoring().orElseThrow();
        List<Integer> numbers = IntStream.range(group.firstShard(), group.firstShard() + group.shardCount())
                .boxed()
                .toList();
        List<Integer> missing = numbers.stream()
                .filter(number -> !Files.exists(folders.apply(number)))
                .toList();
        if (source.adoption().isPresent()) {
            SideBySide.map(missing, Streams.AT_ONCE, number -> adopt(index, number, folders.apply(number), wanted));
            return numbers.stream().mapToLong(source.adoption().get()::seqNoOf).toArray();
        }
        List<Manifest.Shard> shards = parts.archive(repositoryOf(source))
                .manifest(new Piece(source.snapshotId(), source.manifest()))
                .shards();
        SideBySide.map(
                missing, Streams.AT_ONCE, number -> restore(index, shards.get(number), folders.apply(number), wanted));
        return numbers.stream()
                .map(shards::get)
                .mapToLong(Manifest.Shard::seqNo)
                .toArray();
    }

    private Path restore(IndexInfo index, Manifest.Shard shard, Path folder, BooleanSupplier wanted)
            throws IOException {
        Repository repository = repositoryOf(index.restoring().orElseThrow());
        return streams.run(
                parts.node().cpu(), () -> parts.presentSettingsOf(repository).fetchBytesPerSecond(), wanted, pace -> {
                    new ShardCopy(parts.archive(repository), pace)
                            .fetch(shard, folder, () -> setbacks.pieceArrived(index.uuid(), repository.name()));
                    return folder;
                });
    }

    private Path adopt(IndexInfo index, int shard, Path folder, BooleanSupplier wanted) throws IOException {
        return streams.run(parts.node().cpu(), () -> ADOPTED_BYTES_PER_SECOND, wanted, pace -> {
            adopted.fetch(index, shard, folder, (file, bytes) -> {
                ShardCopy.requireRoomFor(file);
                pace.before(bytes);
            });
            setbacks.forget(index.uuid());
            return folder;
        });
    }

    private Repository repositoryOf(Restoring source) {
        return Repository.named(source.repository(), parts.state());
    }
}
