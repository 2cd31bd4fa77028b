package io.cutline.cluster.data;

import io.cutline.core.data.Mapping;
import io.cutline.shard.DeletedId;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardPins;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.feed.ShardFeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A shard that only lists the ids written to it. Reopened, it holds what it had at its last commit. */
final class ListShard implements Shard {
    private final List<String> ids = new ArrayList<>();
    private long appliedLogIndex = -1;
    private int committedIds;
    private long committedLogIndex = -1;

    /** Stands for the time that a commit waits for the disk. */
    Runnable duringCommit = () -> {};

    Runnable awaitRoom = () -> {};
    Supplier<Optional<Room>> reserveRoom = () -> Optional.of(() -> {});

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
            results.add(new WriteResult.Applied(WriteResult.Effect.CREATED, new Version(maxSeqNo(), stamp.term(), 1)));
        }
        return results;
    }

    @Override
    public Room awaitRoomForWideDocuments(long sourceBytes) {
        awaitRoom.run();
        return () -> {};
    }

    @Override
    public Optional<Room> reserveRoomForWideDocuments(long sourceBytes, Duration patience) {
        return reserveRoom.get();
    }

    @Override
    public long rewrittenBytes() {
        return 0;
    }

    @Override
    public long appliedLogIndex() {
        return appliedLogIndex;
    }

    @Override
    public long digest() {
        return ids.size();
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
    public ShardFeed feed() {
        throw new UnsupportedOperationException("it keeps no documents");
    }

    @Override
    public List<DeletedId> tombstones(long fromSeqNo, int most) {
        return List.of();
    }

    @Override
    public long shippedZonesFrom() {
        return 0;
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
    public History historyFrom(long seqNo) {
        return new History(seqNo, 0, 0, 0);
    }

    @Override
    public void weighHistory() {}

    @Override
    public void lease(String holder, long seqNo, Duration duration) {}

    @Override
    public void verify() {}

    @Override
    public void close() {}

    @Override
    public ShardPins pins() {
        throw new UnsupportedOperationException();
    }
}
