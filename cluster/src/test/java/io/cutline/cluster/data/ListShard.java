package io.cutline.cluster.data;

import io.cutline.core.data.Mapping;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A shard that only lists the ids written to it. Reopened, it holds what it had at its last commit. */
final class ListShard implements Shard {
    private static final String FILE = "ids";

    private final List<String> ids = new ArrayList<>();
    private long appliedLogIndex = -1;
    private int committedIds;
    private long committedLogIndex = -1;

    /** Stands for the time that a commit waits for the disk. */
    Runnable duringCommit = () -> {};

    /** Present if its commits are kept in a file. */
    private Optional<Path> folder = Optional.empty();

    /** Told of each write, with the mapping that it was applied under. */
    BiConsumer<String, Mapping> onWrite = (_, _) -> {};

    /** Runs before its folder is renamed. */
    Runnable beforeMove = () -> {};

    /** One whose commits are in this folder, and so can be copied or moved with it. */
    static ListShard in(Path folder) throws IOException {
        ListShard shard = new ListShard();
        shard.folder = Optional.of(folder);
        if (Files.exists(folder.resolve(FILE))) {
            List<String> lines = Files.readAllLines(folder.resolve(FILE));
            shard.appliedLogIndex = Long.parseLong(lines.getFirst());
            shard.committedLogIndex = shard.appliedLogIndex;
            shard.ids.addAll(lines.subList(1, lines.size()));
        }
        return shard;
    }

    /** Writes what it holds now into another folder. */
    void saveIn(Path other) {
        try {
            Files.write(
                    Files.createDirectories(other).resolve(FILE),
                    Stream.concat(Stream.of("" + appliedLogIndex), ids.stream()).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> ids() {
        return ids;
    }

    ListShard reopen() {
        ids.subList(committedIds, ids.size()).clear();
        appliedLogIndex = committedLogIndex;
        return this;
    }

    @Override
    public List<WriteResult> apply(Stamp stamp, Mapping mapping, List<Write> writes) {
        appliedLogIndex = stamp.logIndex();
        List<WriteResult> results = new ArrayList<>();
        for (Write write : writes) {
            ids.add(write.id());
            onWrite.accept(write.id(), mapping);
            results.add(new WriteResult.Applied(WriteResult.Effect.CREATED, new Version(maxSeqNo(), stamp.term(), 1)));
        }
        return results;
    }

    @Override
    public long appliedLogIndex() {
        return appliedLogIndex;
    }

    @Override
    public long maxSeqNo() {
        return ids.size() - 1L;
    }

    @Override
    public long count() {
        return ids.size();
    }

    @Override
    public Lookup get(String id) {
        return ids.contains(id)
                ? new Lookup.Found(new Version(ids.indexOf(id), 0, 1), new byte[0])
                : new Lookup.Missing();
    }

    @Override
    public void commit() {
        duringCommit.run();
        folder.filter(_ -> appliedLogIndex != committedLogIndex).ifPresent(this::saveIn);
        committedIds = ids.size();
        committedLogIndex = appliedLogIndex;
    }

    @Override
    public Opened openReader(long seqNo) {
        throw new AssertionError("writes open no reader");
    }

    @Override
    public CommitFiles pinCommit() {
        throw new AssertionError("the model log sends no snapshot");
    }

    @Override
    public void lease(String holder, long seqNo, Duration duration) {}

    @Override
    public void verify() {}

    @Override
    public void close() {}

    @Override
    public void moveTo(Path target, int group, Consumer<IOException> onFailure) throws IOException {
        beforeMove.run();
        folder = Optional.of(Files.move(folder.orElseThrow(), target));
    }
}
