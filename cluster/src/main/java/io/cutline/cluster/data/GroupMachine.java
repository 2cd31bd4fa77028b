package io.cutline.cluster.data;

import io.cutline.cluster.disk.ReplicaFolder.Mark;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.disk.Durable;
import io.cutline.core.memory.Shares;
import io.cutline.core.memory.Turns;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;

/** Applies a group's log to its shards. A write gets its sequence number here, alike on every replica. */
final class GroupMachine implements Machine, AutoCloseable {
    /** In a replay a shard's commit may hold a write already, but not what became of it. */
    private static final WriteResult REPLAYED =
            new WriteResult.Failed(ErrorCode.UNAVAILABLE, "the write's result was lost in a restart");

    /** An entry is joined and decoded, and then a document is made text, parsed and packed with its values. */
    private static final int MEMORY_PER_ENTRY_BYTE = 8;

    /** Even an empty entry takes as long to replay as so many bytes of documents. */
    private static final int BYTES_PER_ENTRY = 2 << 10;

    private final Path folder;
    private final Path current;
    private final Path replaced;
    private final Path scratch;
    private final GroupInfo group;
    private final GroupFiles.Opener opener;
    private final Timeline timeline;
    private final Turns turns;
    private final RecentOutcomes recent;
    private final Shares.Share touches;
    private final Refusals refusals;
    /** The requests for which this replica has reserved room, as their leader. */
    private final Set<UUID> withRoom = ConcurrentHashMap.newKeySet();

    private final RecentDigests digests = new RecentDigests();

    private volatile GroupFiles files;
    private volatile Mapping mapping;
    private Position applied;
    private boolean isClosed;
    private volatile boolean wantsSnapshot;
    private volatile LogLineage lineage;
    private final AtomicLong appliedBytes = new AtomicLong();

    GroupMachine(Path folder, GroupInfo group, GroupFiles.Opener opener, Timeline timeline, GroupMemory memory)
            throws IOException {
        this.folder = folder;
        this.current = shardsIn(folder);
        this.replaced = folder.resolve("shards-replaced");
        this.scratch = folder.resolve("scratch");
        this.group = group;
        this.opener = opener;
        this.timeline = timeline;
        this.turns = memory.entries();
        this.recent = new RecentOutcomes(memory.outcomes());
        this.touches = memory.touches().newShare();
        this.refusals = new Refusals(folder);
        if (Files.exists(replaced) && !Files.exists(current)) {
            // A crash cut an install short between its two moves.
            Files.move(replaced, current, StandardCopyOption.ATOMIC_MOVE);
        }
        IOUtils.rm(scratch);
        Files.createDirectories(scratch);
        loadOrGoBack();
    }

    static Path shardsIn(Path folder) {
        return folder.resolve("shards");
    }

    /** What a snapshot replaced goes only once the snapshot has opened, and so has been checked. Its sender may have rotted. */
    private void loadOrGoBack() throws IOException {
        try {
            load();
        } catch (CorruptReplicaException e) {
            if (!Files.exists(replaced)) {
                throw e;
            }
            Files.move(current, scratch.resolve(UUID.randomUUID().toString()), StandardCopyOption.ATOMIC_MOVE);
            Files.move(replaced, current, StandardCopyOption.ATOMIC_MOVE);
            // Without its cause, which would have this replica taken for the damaged one.
            throw new IOException("the leader sent a damaged snapshot, which was dropped: " + e.getMessage());
        }
        if (Files.exists(replaced)) {
            // Moved first, so that a crash leaves no half of it to go back to.
            Path doomed = scratch.resolve(UUID.randomUUID().toString());
            Files.move(replaced, doomed, StandardCopyOption.ATOMIC_MOVE);
            Durable.syncFolder(folder);
            IOUtils.rm(doomed);
        }
    }

    private synchronized void load() throws IOException {
        files = new GroupFiles(current, group, opener);
        applied = files.checkpoint().position();
        mapping = files.checkpoint().mapping();
        recent.restartAt(applied.index());
        lineage = files.checkpoint().knownLineage();
        timeline.committed(files.seqNos(), lineage);
        digests.forgetAll();
        noteDigest();
        wantsSnapshot = applied.equals(Position.NONE) && Files.exists(folder.resolve(Mark.REPLACES_DIVERGED.name()));
    }

    /** Only a lineage tells an entry from another that once had its place. */
    private void noteDigest() {
        if (applied.index() >= 0 && lineage.last().index() == applied.index()) {
            digests.note(lineage.last(), files.shards());
        }
    }

    /** Never waits for an entry. */
    Digests digests() {
        return new Digests(digests.samples(), durable().index());
    }

    @Override
    public boolean wantsSnapshot() {
        return wantsSnapshot;
    }

    /**
     * The turn lasts through any flush that the entry must wait for, since its documents are held until then. An entry with a wide
     * document first waits for room, in the log and without a turn, so that other groups' entries pass it. On its leader it has room already.
     */
    @Override
    public List<Outcome> apply(Position position, int entryBytes, IOSupplier<byte[]> entry) throws IOException {
        List<Outcome> outcomes = applyInTurn(position, entryBytes, entry);
        // Only now, so that a checkpoint which has counted the entry holds it.
        appliedBytes.addAndGet(BYTES_PER_ENTRY + (long) entryBytes);
        return outcomes;
    }

    private List<Outcome> applyInTurn(Position position, int entryBytes, IOSupplier<byte[]> entry) throws IOException {
        long bytes = (long) MEMORY_PER_ENTRY_BYTE * entryBytes;
        List<WriteEntry.Wide> wide = new ArrayList<>();
        try (Turns.Turn _ = turns.take(bytes)) {
            Optional<List<Outcome>> outcomes = applyUnlessWide(position, entry, wide);
            if (outcomes.isPresent()) {
                return outcomes.get();
            }
        }
        try (Shard.Room _ = files.shard(wide.getFirst().shard())
                        .awaitRoomForWideDocuments(wide.getFirst().bytes());
                Turns.Turn _ = turns.take(bytes)) {
            return apply(position, entry.get());
        }
    }

    /** A method of its own, so that an entry that must wait is let go, and only its sizes are kept in {@code wide}. */
    private Optional<List<Outcome>> applyUnlessWide(
            Position position, IOSupplier<byte[]> bytes, List<WriteEntry.Wide> wide) throws IOException {
        WriteEntry entry = Codec.of(WriteEntry.class).decode(bytes.get());
        List<WriteEntry.ShardWrites> withoutRoom = new ArrayList<>();
        for (WriteEntry.Part part : entry.parts()) {
            if (!withRoom.contains(part.id())) {
                withoutRoom.addAll(part.shards());
            }
        }
        WriteEntry.wideAmong(withoutRoom).ifPresent(wide::add);
        return wide.isEmpty() ? Optional.of(applyDecoded(position, entry)) : Optional.empty();
    }

    /** For a request that is not in the log yet. While the room is held, its entry waits for none. Empty if there is none in time. */
    Optional<Shard.Room> reserveRoom(UUID request, WriteEntry.Wide wide, Duration patience) {
        return files.shard(wide.shard())
                .reserveRoomForWideDocuments(wide.bytes(), patience)
                .map(room -> {
                    withRoom.add(request);
                    return () -> {
                        withRoom.remove(request);
                        room.close();
                    };
                });
    }

    /** Gives an outcome for each of the entry's parts. */
    @Override
    public List<Outcome> apply(Position position, byte[] bytes) throws IOException {
        return applyDecoded(position, Codec.of(WriteEntry.class).decode(bytes));
    }

    private synchronized List<Outcome> applyDecoded(Position position, WriteEntry entry) throws IOException {
        entry.mapping().filter(sent -> sent.isNewerThan(mapping)).ifPresent(newer -> mapping = newer);
        Map<Integer, Iterator<WriteResult>> byShard = applyToShards(position, entry);
        applied = position;
        lineage = lineage.then(position, entry.timeMillis());
        Timeline.Note note = timeline.committed(files.seqNos(), lineage);
        noteDigest();
        List<Outcome> outcomes = new ArrayList<>();
        for (WriteEntry.Part part : entry.parts()) {
            List<WriteResult> results = new ArrayList<>();
            for (WriteEntry.ShardWrites own : part.shards()) {
                Iterator<WriteResult> ofShard = byShard.get(own.shard());
                own.writes().forEach(_ -> results.add(ofShard.next()));
            }
            outcomes.add(new Outcome(position, note, results));
            recent.add(part.id(), outcomes.getLast());
        }
        assert byShard.values().stream().noneMatch(Iterator::hasNext);
        return outcomes;
    }

    /** A shard takes all its writes of an entry in one step, since a commit records only how far in the log it reaches. */
    private Map<Integer, Iterator<WriteResult>> applyToShards(Position position, WriteEntry entry) throws IOException {
        Map<Integer, List<Write>> byShard = new LinkedHashMap<>();
        int writeCount = 0;
        for (WriteEntry.Part part : entry.parts()) {
            for (WriteEntry.ShardWrites own : part.shards()) {
                byShard.computeIfAbsent(own.shard(), _ -> new ArrayList<>()).addAll(own.writes());
                writeCount += own.writes().size();
            }
        }
        Shard.Stamp stamp = entry.stampAt(position);
        List<Integer> shards = List.copyOf(byShard.keySet());
        Map<Integer, Iterator<WriteResult>> results = new ConcurrentHashMap<>(shards.size());
        Map<Refusals.Place, BitSet> refused = new ConcurrentHashMap<>();
        ShardsSideBySide.forEach(shards.size(), writeCount, place -> {
            int number = shards.get(place);
            List<Write> writes = byShard.get(number);
            Shard shard = files.shard(number);
            long rewritten = shard.rewrittenBytes();
            boolean isNew = position.index() > shard.appliedLogIndex();
            List<WriteResult> ofShard =
                    isNew ? shard.apply(stamp, mapping, writes) : Collections.nCopies(writes.size(), REPLAYED);
            appliedBytes.addAndGet(shard.rewrittenBytes() - rewritten);
            results.put(number, ofShard.iterator());
            for (int i = 0; isNew && i < ofShard.size(); i++) {
                if (ofShard.get(i) instanceof WriteResult.Failed) {
                    refused.computeIfAbsent(new Refusals.Place(position, number), _ -> new BitSet())
                            .set(i);
                }
            }
        });
        refusals.note(refused);
        return results;
    }

    /** A note that covers all that a read which has just ended can have seen. It waits for an entry that is half applied. */
    synchronized Timeline.Note noteAfterRead() {
        return timeline.newest();
    }

    /** As it was when this replica was opened. */
    GroupInfo group() {
        return group;
    }

    GroupFiles files() {
        return files;
    }

    Mapping mapping() {
        return mapping;
    }

    LogLineage lineage() {
        return lineage;
    }

    RecentOutcomes recent() {
        return recent;
    }

    /** Notes what its leader's memory of touched keys takes, and says whether it may keep that. */
    boolean mayHoldTouches(long bytes) {
        synchronized (touches) {
            return isClosed ? bytes == 0 : touches.resize(bytes);
        }
    }

    /** See {@link Checkpoints.Target#appliedBytes}. */
    long appliedBytes() {
        return appliedBytes.get();
    }

    /** Moves {@link #durable} up to the newest entry. Writes go on meanwhile. */
    void checkpoint(Runnable betweenShards) throws IOException {
        GroupFiles target;
        GroupFiles.Checkpoint reached;
        Runnable forgetRefusals;
        synchronized (this) {
            forgetRefusals = refusals.turnOver();
            target = files;
            reached = new GroupFiles.Checkpoint(applied, mapping, files.seqNos(), Optional.of(lineage));
        }
        if (!reached.position().equals(target.checkpoint().position())) {
            target.save(reached, betweenShards);
        }
        forgetRefusals.run();
    }

    @Override
    public Position durable() {
        return files.checkpoint().position();
    }

    @Override
    public Snapshot snapshot() throws IOException {
        return files.snapshot(scratch.resolve(UUID.randomUUID().toString()));
    }

    @Override
    public synchronized void install(Path snapshot) throws IOException {
        files.close();
        Files.move(current, replaced, StandardCopyOption.ATOMIC_MOVE);
        Files.move(snapshot, current, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(folder);
        loadOrGoBack();
    }

    @Override
    public void close() {
        recent.forgetAll();
        synchronized (touches) {
            isClosed = true;
            touches.resize(0);
        }
        files.close();
    }
}
