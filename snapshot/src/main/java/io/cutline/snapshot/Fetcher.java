package io.cutline.snapshot;

import com.google.common.collect.Maps;
import io.cutline.cluster.data.Seed;
import io.cutline.cluster.meta.Command;
import io.cutline.net.state.GroupInfo;
import io.cutline.net.state.IndexInfo;
import io.cutline.net.state.Repository;
import io.cutline.net.state.Restoring;
import io.cutline.snapshot.archive.Damaged;
import io.cutline.snapshot.archive.Manifest;
import io.cutline.snapshot.archive.Piece;
import io.cutline.snapshot.archive.SideBySide;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the shards of this node's replicas of restored indices. Thread-safe. */
final class Fetcher implements Seed.Source {
    private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

    /** A restore is given up once a replica has failed for this long, and has got no shard further. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Parts parts;
    private final Streams streams = new Streams();

    /** By group. */
    private final Map<UUID, Long> failingSinceNanos = new ConcurrentHashMap<>();

    Fetcher(Parts parts) {
        this.parts = parts;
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
                return Optional.of(fetch(index.restoring().orElseThrow(), group, folders, goesOn));
            }
        } catch (CancellationException _) {
            LOG.debug("Group {} is no longer to be restored here", group.id());
        } catch (IOException | RuntimeException e) {
            long failingNanos =
                    System.nanoTime() - failingSinceNanos.computeIfAbsent(group.id(), _ -> System.nanoTime());
            if (!(e instanceof Damaged) && failingNanos < PATIENCE.toNanos()) {
                throw e;
            }
            String reason = "on node " + parts.transport().self() + ", " + Parts.reasonOf(e);
            LOG.warn("Giving up the restore of index [{}]: {}", index.name(), reason);
            parts.node()
                    .admin()
                    .submit(new Command.FailRestore(index.uuid(), reason))
                    .join();
        }
        failingSinceNanos.remove(group.id());
        return Optional.empty();
    }

    private long[] fetch(Restoring source, GroupInfo group, IntFunction<Path> folders, BooleanSupplier wanted)
            throws IOException {
        Manifest manifest =
                parts.archive(repositoryOf(source)).manifest(new Piece(source.snapshotId(), source.manifest()));
        List<Integer> numbers = IntStream.range(group.firstShard(), group.firstShard() + group.shardCount())
                .boxed()
                .toList();
        Map<Integer, Manifest.Shard> shards = Maps.toMap(numbers, manifest.shards()::get);
        SideBySide.map(
                numbers.stream()
                        .filter(number -> !Files.exists(folders.apply(number)))
                        .toList(),
                Streams.AT_ONCE,
                number -> {
                    Repository repository = repositoryOf(source);
                    return streams.run(
                            parts.node().cpu(),
                            () -> parts.presentSettingsOf(repository).fetchBytesPerSecond(),
                            wanted,
                            pace -> {
                                new ShardCopy(parts.archive(repository), pace)
                                        .fetch(shards.get(number), folders.apply(number));
                                return failingSinceNanos.remove(group.id());
                            });
                });
        return shards.values().stream().mapToLong(Manifest.Shard::seqNo).toArray();
    }

    private Repository repositoryOf(Restoring source) {
        return Repository.named(source.repository(), parts.state());
    }
}
