package io.cutline.cluster.data;

import io.cutline.core.cpu.Deferrable;
import io.cutline.core.data.Mapping;
import io.cutline.core.disk.Durable;
import io.cutline.core.wire.Added;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.CheckedFile;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A group's shards in one folder, with the checkpoint that says where in the log a replay must start.
 *
 * <p>The shards commit one after another while writes go on, so each may be ahead of the checkpoint, and never behind.
 */
final class GroupFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GroupFiles.class);
    private static final String CHECKPOINT = "checkpoint";
    private static final String SPARE_MAPPING = "mapping.spare";

    /** A large shard is read through for its checksums, and a new one mostly waits for its syncs. */
    private static final int OPENED_AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

    /** The group's state after one entry. The numbers show up a shard whose files have gone missing. */
    record Checkpoint(
            Machine.Position position,
            Mapping mapping,
            long[] seqNos,
            @Added(tag = 0, skippable = true) Optional<LogLineage> lineage) {
        static Checkpoint empty(GroupInfo group) {
            long[] none =
                    LongStream.generate(() -> -1).limit(group.shardCount()).toArray();
            return new Checkpoint(Machine.Position.NONE, Mapping.EMPTY, none, Optional.empty());
        }

        static Optional<Checkpoint> readIn(Path folder) throws IOException {
            return CheckedFile.read(folder.resolve(CHECKPOINT), Checkpoint.class);
        }

        void writeIn(Path folder) throws IOException {
            CheckedFile.write(folder.resolve(CHECKPOINT), Checkpoint.class, this);
        }

        LogLineage knownLineage() {
            return lineage.orElse(LogLineage.unknownThrough(position));
        }
    }

    /** Thread-safe. */
    interface Opener {
        Shard open(Path folder, int shard) throws IOException;
    }

    private final Path folder;
    private final int firstShard;
    private final List<Shard> shards = new ArrayList<>();
    private final ReentrantLock lock = new ReentrantLock(true);
    private volatile Checkpoint checkpoint;
    private boolean closed;

    GroupFiles(Path folder, GroupInfo group, Opener opener) throws IOException {
        this.folder = folder;
        this.firstShard = group.firstShard();
        try {
            open(group, opener);
        } catch (IOException | RuntimeException e) {
            close();
            if (e instanceof CorruptIndexException) {
                throw new CorruptReplicaException(e.getMessage(), e);
            }
            throw e;
        }
    }

    private void open(GroupInfo group, Opener opener) throws IOException {
        Files.createDirectories(folder);
        checkpoint = Checkpoint.readIn(folder).orElseGet(() -> Checkpoint.empty(group));
        openSideBySide(group.shardCount(), opener);
        for (int i = 0; i < shards.size(); i++) {
            if (shards.get(i).maxSeqNo() < checkpoint.seqNos()[i]) {
                throw new CorruptReplicaException(
                        folder.resolve(nameOf(i)) + " lacks writes that it had committed", null);
            }
        }
        keepSpareMapping();
    }

    /** Of all that the checkpoint says, only its mapping cannot be had from the shards or the log. */
    private void keepSpareMapping() {
        try {
            if (checkpoint.position().index() >= 0
                    && !spareMappingIn(folder).equals(Optional.of(checkpoint.mapping()))) {
                CheckedFile.write(folder.resolve(SPARE_MAPPING), Mapping.class, checkpoint.mapping());
            }
        } catch (IOException e) {
            // A full disk must not close a replica for this. The next checkpoint tries again.
            LOG.warn("Cannot keep a spare of the mapping in {}: {}", folder, e.toString());
        }
    }

    /** Empty if it is missing or damaged. */
    static Optional<Mapping> spareMappingIn(Path folder) throws IOException {
        try {
            return CheckedFile.read(folder.resolve(SPARE_MAPPING), Mapping.class);
        } catch (CorruptReplicaException _) {
            return Optional.empty();
        }
    }

    /** After a failure no more is begun. Whatever has opened is then among the shards, to be closed. */
    private void openSideBySide(int count, Opener opener) throws IOException {
        Shard[] opened = new Shard[count];
        AtomicInteger next = new AtomicInteger();
        AtomicReference<Throwable> failure = new AtomicReference<>();
        Runnable share = () -> {
            try {
                for (int i; failure.get() == null && (i = next.getAndIncrement()) < count; ) {
                    opened[i] = opener.open(Files.createDirectories(folder.resolve(nameOf(i))), firstShard + i);
                }
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
        };
        List<CompletableFuture<Void>> helpers = IntStream.range(1, Math.min(count, OPENED_AT_ONCE))
                .mapToObj(_ -> CompletableFuture.runAsync(
                        share, Thread.ofPlatform().name("shard-open").daemon()::start))
                .toList();
        share.run();
        helpers.forEach(CompletableFuture::join);
        Arrays.stream(opened).filter(Objects::nonNull).forEach(shards::add);
        if (failure.get() != null) {
            throw IOUtils.rethrowAlways(failure.get());
        }
    }

    private String nameOf(int position) {
        return shardIn(folder, firstShard + position).getFileName().toString();
    }

    static Path shardIn(Path folder, int shard) {
        return folder.resolve("shard-" + shard);
    }

    List<Shard> shards() {
        return shards;
    }

    Shard shard(int number) {
        return shards.get(number - firstShard);
    }

    long[] seqNos() {
        return shards.stream().mapToLong(Shard::maxSeqNo).toArray();
    }

    Checkpoint checkpoint() {
        return checkpoint;
    }

    /** Commits every shard, then records that the log up to {@code reached} is no longer needed. */
    void save(Checkpoint reached, Runnable betweenShards) throws IOException {
        for (int i = 0; i < shards.size(); i++) {
            // Even writes that all failed have moved the shard's clock, by which tombstones expire.
            whileOpen(shards.get(i)::commit);
            if (reached.seqNos()[i] != checkpoint.seqNos()[i]) {
                betweenShards.run();
            }
        }
        whileOpen(() -> {
            if (checkpoint.position().equals(Machine.Position.NONE)) {
                // The first checkpoint must not outlive the folders that it speaks for.
                Durable.syncFolder(folder);
                Durable.syncFolder(folder.getParent());
            }
            reached.writeIn(folder);
            checkpoint = reached;
            keepSpareMapping();
        });
    }

    void verify() throws IOException {
        try {
            for (Shard shard : shards) {
                whileOpen(shard::verify);
            }
            whileOpen(() -> Checkpoint.readIn(folder));
        } catch (CorruptIndexException e) {
            throw new CorruptReplicaException(e.getMessage(), e);
        }
    }

    private interface Step {
        void run() throws IOException;
    }

    private void whileOpen(Step step) throws IOException {
        try (Deferrable.Hold _ = Deferrable.lock(lock)) {
            if (!closed) {
                step.run();
            }
        }
    }

    /** Pins the last commits. The checkpoint is copied to {@code scratch}, since the next one replaces its file. */
    Machine.Snapshot snapshot(Path scratch) throws IOException {
        try (Deferrable.Hold _ = Deferrable.lock(lock)) {
            return pin(scratch);
        }
    }

    private Pinned pin(Path scratch) throws IOException {
        Pinned pinned = new Pinned(checkpoint.position(), new LinkedHashMap<>(), new ArrayList<>(), scratch);
        try {
            CheckedFile.write(scratch, Checkpoint.class, checkpoint);
            pinned.files().put(CHECKPOINT, scratch);
            for (int i = 0; i < shards.size(); i++) {
                pinned.commits().add(shards.get(i).pinCommit());
                for (String file : pinned.commits().getLast().names()) {
                    pinned.files()
                            .put(
                                    nameOf(i) + "/" + file,
                                    folder.resolve(nameOf(i)).resolve(file));
                }
            }
            return pinned;
        } catch (IOException | RuntimeException e) {
            pinned.close();
            throw e;
        }
    }

    private record Pinned(
            Machine.Position position, Map<String, Path> files, List<Shard.CommitFiles> commits, Path scratch)
            implements Machine.Snapshot {
        @Override
        public void close() {
            commits.forEach(Shard.CommitFiles::close);
            IOUtils.deleteFilesIgnoringExceptions(scratch);
        }
    }

    @Override
    public void close() {
        try (Deferrable.Hold _ = Deferrable.lock(lock)) {
            if (!closed) {
                closed = true;
                shards.forEach(Shard::close);
            }
        }
    }
}
