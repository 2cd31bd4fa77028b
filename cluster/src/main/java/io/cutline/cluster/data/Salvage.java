package io.cutline.cluster.data;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.core.data.Mapping;
import io.cutline.core.disk.Durable;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.CommitMark;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine.Position;
import io.cutline.shard.Shard;
import io.cutline.shard.store.Remnant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a group's only replica out of the files of one that cannot go on as it is: its sound shards, its log's sound entries, and the
 * sound segments of the other shards. The replica must be closed.
 */
public final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    /**
     * @param from where the log is replayed from
     * @param sound the shards that have all their documents
     */
    private record Plan(GroupFiles.Checkpoint from, List<Integer> sound, boolean everyShard) {}

    private final IndexInfo index;
    private final GroupInfo group;
    private final GroupFiles.Opener opener;
    private final IOFunction<Path, GroupMachine> machines;

    Salvage(IndexInfo index, GroupInfo group, GroupFiles.Opener opener, IOFunction<Path, GroupMachine> machines) {
        this.index = index;
        this.group = group;
        this.opener = opener;
        this.machines = machines;
    }

    /** What {@link #copy} would keep. Slow, since it reads every file. */
    public Remains assess(Path folder) throws IOException {
        Plan plan = plan(folder);
        AtomicReference<LogLineage> lineage = new AtomicReference<>(plan.from().knownLineage());
        log(folder)
                .replayAfter(
                        plan.from().position(),
                        (position, entry) -> lineage.set(lineage.get()
                                .then(
                                        position,
                                        Codec.of(WriteEntry.class).decode(entry).timeMillis())));
        return new Remains(lineage.get(), plan.everyShard());
    }

    /**
     * Fills an empty folder, durably. Its log is new, and begins above every entry and term that the old one may have had.
     *
     * @return why it may differ from what the replica held. Empty only if it is sure not to
     */
    public List<String> copy(Path folder, Path into, String self) throws IOException {
        Plan plan = plan(folder);
        List<String> flaws = flawsOf(folder, plan);
        flaws.forEach(flaw -> LOG.warn("In a replica of index [{}], {}", index.name(), flaw));
        Path shards = Files.createDirectories(GroupMachine.shardsIn(into));
        for (int shard : plan.sound()) {
            link(folder, into, shard).dropDamagedArchives();
        }
        plan.from().writeIn(shards);
        GroupFiles.Checkpoint reached;
        long beforeFlaw;
        long lastIndex;
        try (GroupMachine machine = machines.apply(into)) {
            beforeFlaw = log(folder).replayAfter(plan.from().position(), machine::apply);
            lastIndex = beforeFlaw;
            machine.checkpoint(() -> {});
            reached = machine.files().checkpoint();
            // A shard may have committed entries beyond the flaw, and would skip new ones with their numbers.
            for (Shard shard : machine.files().shards()) {
                lastIndex = Math.max(lastIndex, shard.appliedLogIndex());
            }
        }
        long term = Math.max(
                RaftReplica.firstTermOf(index.epoch()), reached.position().term() + RaftReplica.TERMS_SKIPPED_BY_FORCE);
        Mapping mapping = reached.mapping();
        var refusals = Refusals.readIn(folder);
        for (int number = group.firstShard(); group.holds(number); number++) {
            OptionalLong held = OptionalLong.empty();
            if (!plan.everyShard() && !plan.sound().contains(number)) {
                // That replay began from nothing, and so has let in writes that were refused.
                IOUtils.rm(GroupFiles.shardIn(shards, number));
                held = OptionalLong.of(copySoundSegments(folder, into, number));
            }
            try (Shard shard = opener.open(Files.createDirectories(Seed.shardIn(into, number)), number)) {
                var rest = new PartialReplay(
                        shard,
                        number,
                        plan.from().mapping(),
                        index.mapping(),
                        held.orElse(Math.max(beforeFlaw, shard.appliedLogIndex())),
                        term,
                        refusals);
                lastIndex =
                        Math.max(lastIndex, log(folder).replayAfter(plan.from().position(), rest));
                shard.commit();
                reached.seqNos()[number - group.firstShard()] = shard.maxSeqNo();
                mapping = rest.mapping().isNewerThan(mapping) ? rest.mapping() : mapping;
            }
        }
        Position start = new Position(term, lastIndex + 1);
        // A copy that lacks documents must not pass for one that contains a replica which has them.
        LogLineage lineage = plan.everyShard() ? reached.knownLineage() : LogLineage.unknownThrough(start);
        new GroupFiles.Checkpoint(start, mapping, reached.seqNos(), Optional.of(lineage)).writeIn(shards);
        log(into).beginAfter(start, List.of(self));
        return flaws;
    }

    private List<String> flawsOf(Path folder, Plan plan) throws IOException {
        List<String> flaws = new ArrayList<>();
        Position from = plan.from().position();
        Path log = ReplicaFolder.logIn(folder, group);
        if (Files.notExists(log)
                || log(folder).mayLackEntriesAfter(from)
                || log(folder).replayAfter(from, (_, _) -> {}) < CommitMark.of(log)) {
            flaws.add("the log is damaged, so writes may be missing, and later ones may have another outcome");
        }
        if (!plan.everyShard()) {
            flaws.add("a shard is damaged, so documents may be missing, and writes to those may have another outcome");
        }
        if (from.index() >= 0 && soundCheckpointIn(folder).isEmpty()) {
            flaws.add("the checkpoint is damaged, so nothing shows that each shard has all its writes");
        }
        if (Files.exists(folder.resolve(ReplicaFolder.Mark.DIVERGED.name()))) {
            flaws.add("it differed from most of its group, so documents may be missing or have other values");
        }
        return flaws;
    }

    /** Gives the index of the last log entry that they were made of. */
    private long copySoundSegments(Path folder, Path into, int shard) throws IOException {
        try {
            Remnant remnant = link(folder, into, shard);
            long logIndex = remnant.logIndex();
            long seqNo = remnant.dropDamagedSegments();
            if (isSound(Seed.shardIn(into, shard), shard, seqNo)) {
                LOG.warn("Shard {} of index [{}] is damaged, and keeps its sound segments", shard, index.name());
                return logIndex;
            }
        } catch (CorruptIndexException e) {
            LOG.warn("Cannot list the segments of a shard: {}", e.getMessage());
        }
        LOG.warn("Shard {} of index [{}] is damaged, and keeps only what its log has", shard, index.name());
        IOUtils.rm(Seed.shardIn(into, shard));
        return -1;
    }

    private Plan plan(Path folder) throws IOException {
        GroupFiles.Checkpoint from = checkpointIn(folder);
        List<Integer> sound = new ArrayList<>();
        List<Integer> damaged = new ArrayList<>();
        for (int shard = group.firstShard(); group.holds(shard); shard++) {
            long leastSeqNo = from.seqNos()[shard - group.firstShard()];
            (isSound(Seed.shardIn(folder, shard), shard, leastSeqNo) ? sound : damaged).add(shard);
        }
        if (!damaged.isEmpty()
                && log(folder).replayAfter(Position.NONE, (_, _) -> {})
                        >= from.position().index()) {
            return new Plan(GroupFiles.Checkpoint.empty(group), sound, true);
        }
        for (int shard : damaged) {
            int place = shard - group.firstShard();
            if (new Remnant(Seed.shardIn(folder, shard), index.uuid()).lacksNoDocuments(from.seqNos()[place])) {
                sound.add(shard);
            } else {
                from.seqNos()[place] = -1;
            }
        }
        return new Plan(from, sound, sound.size() == group.shardCount());
    }

    static Optional<GroupFiles.Checkpoint> soundCheckpointIn(Path folder) throws IOException {
        try {
            return GroupFiles.Checkpoint.readIn(GroupMachine.shardsIn(folder));
        } catch (CorruptReplicaException _) {
            return Optional.empty();
        }
    }

    /** In place of one that is lost: no shard is behind the start of the log, and each skips the entries that it has. */
    private GroupFiles.Checkpoint checkpointIn(Path folder) throws IOException {
        Optional<GroupFiles.Checkpoint> stored = soundCheckpointIn(folder);
        if (stored.isPresent()) {
            return stored.get();
        }
        GroupFiles.Checkpoint empty = GroupFiles.Checkpoint.empty(group);
        Mapping mapping =
                GroupFiles.spareMappingIn(GroupMachine.shardsIn(folder)).orElse(index.mapping());
        return log(folder)
                .first()
                .filter(first -> first.index() > 0)
                .map(first -> new GroupFiles.Checkpoint(
                        new Position(first.term(), first.index() - 1), mapping, empty.seqNos(), Optional.empty()))
                .orElse(empty);
    }

    private boolean isSound(Path folder, int number, long leastSeqNo) throws IOException {
        try (Shard shard = opener.open(Files.createDirectories(folder), number)) {
            shard.verify();
            return shard.maxSeqNo() >= leastSeqNo;
        } catch (CorruptIndexException damaged) {
            return false;
        }
    }

    /** Lucene never changes a file, so both folders can share them, and the copy takes no room. */
    private Remnant link(Path folder, Path into, int shard) throws IOException {
        Path to = Files.createDirectories(Seed.shardIn(into, shard));
        try (Stream<Path> files = Files.list(Seed.shardIn(folder, shard))) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (!name.equals(IndexWriter.WRITE_LOCK_NAME) && !name.startsWith(IndexFileNames.PENDING_SEGMENTS)) {
                    Files.createLink(to.resolve(name), file);
                }
            }
        }
        Durable.syncFolder(to);
        Durable.syncFolder(to.getParent());
        return new Remnant(to, index.uuid());
    }

    private ClosedLog log(Path folder) {
        return new ClosedLog(ReplicaFolder.logIn(folder, group), group.id());
    }
}
