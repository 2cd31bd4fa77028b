package io.cutline.cluster.data;

import io.cutline.cluster.raft.Machine;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Codec;
import io.cutline.shard.Shard;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.apache.lucene.util.IOUtils;

/** Applies a group's log to its shards. A write gets its sequence number here, alike on every replica. */
final class GroupMachine implements Machine, AutoCloseable {
    private final Path folder;
    private final Path current;
    private final Path replaced;
    private final Path scratch;
    private final GroupInfo group;
    private final GroupFiles.Opener opener;
    private final Timeline timeline;
    private final RecentOutcomes recent = new RecentOutcomes();
    private volatile GroupFiles files;
    private volatile Mapping mapping;
    private Position applied;

    GroupMachine(Path folder, GroupInfo group, GroupFiles.Opener opener, Timeline timeline) throws IOException {
        this.folder = folder;
        this.current = folder.resolve("shards");
        this.replaced = folder.resolve("shards-replaced");
        this.scratch = folder.resolve("scratch");
        this.group = group;
        this.opener = opener;
        this.timeline = timeline;
        if (Files.exists(replaced) && !Files.exists(current)) {
            // A crash cut an install short between its two moves.
            Files.move(replaced, current, StandardCopyOption.ATOMIC_MOVE);
        }
        IOUtils.rm(replaced, scratch);
        Files.createDirectories(scratch);
        load();
    }

    private synchronized void load() throws IOException {
        files = new GroupFiles(current, group, opener);
        applied = files.checkpoint().position();
        mapping = files.checkpoint().mapping();
        recent.restartAt(applied.index());
        timeline.committed(files.seqNos());
    }

    @Override
    public synchronized Outcome apply(Position position, byte[] bytes) throws IOException {
        WriteEntry entry = Codec.of(WriteEntry.class).decode(bytes);
        entry.mapping().filter(sent -> sent.isNewerThan(mapping)).ifPresent(newer -> mapping = newer);
        Shard.Stamp stamp = new Shard.Stamp(position.index(), position.term(), entry.timeMillis());
        List<WriteResult> results = new ArrayList<>();
        for (WriteEntry.ShardWrites part : entry.shards()) {
            Shard shard = files.shard(part.shard());
            if (position.index() > shard.appliedLogIndex()) {
                results.addAll(shard.apply(stamp, mapping, part.writes()));
            } else {
                // This is a replay, and the shard's commit holds the writes, but not what became of each.
                WriteResult unknown =
                        new WriteResult.Failed(ErrorCode.UNAVAILABLE, "the write's result was lost in a restart");
                results.addAll(Collections.nCopies(part.writes().size(), unknown));
            }
        }
        applied = position;
        Outcome outcome = new Outcome(position, timeline.committed(files.seqNos()), results);
        recent.add(entry.id(), outcome);
        return outcome;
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

    RecentOutcomes recent() {
        return recent;
    }

    /** Moves {@link #durable} up to the newest entry. Writes go on meanwhile. */
    void checkpoint(Runnable betweenShards) throws IOException {
        GroupFiles target;
        GroupFiles.Checkpoint reached;
        synchronized (this) {
            target = files;
            reached = new GroupFiles.Checkpoint(applied, mapping, files.seqNos());
        }
        if (!reached.position().equals(target.checkpoint().position())) {
            target.save(reached, betweenShards);
        }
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
        IOUtils.fsync(folder, true);
        IOUtils.rm(replaced);
        load();
    }

    @Override
    public void close() {
        files.close();
    }
}
