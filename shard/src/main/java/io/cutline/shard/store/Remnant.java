package io.cutline.shard.store;

import io.cutline.shard.Pins;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.util.IOUtils;

/** What is sound of a closed shard's last commit. No file is changed in place, so the folder may be of links to the original's. */
public record Remnant(Path folder, UUID index) {
    /** Whether it has every write up to this number, and is damaged only in what it keeps for pins, or in one copy of its commit. */
    public boolean lacksNoDocuments(long leastSeqNo) throws IOException {
        try (ShardFiles files = open()) {
            SegmentInfos segments = DamagedCommit.read(files);
            CommitData commit = CommitData.from(segments.getUserData());
            return commit.progress().maxSeqNo() >= leastSeqNo
                    && files.areSound(segments.files(false))
                    && (!files.areSound(List.of(segments.getSegmentsFileName()))
                            || !damagedAmong(Archives.Listing.decode(commit.pins(), index), files)
                                    .isEmpty());
        } catch (CorruptIndexException _) {
            return false;
        }
    }

    /** Mends the commit. Drops the damaged archives, and the pins that see any of their rows. */
    public void dropDamagedArchives() throws IOException {
        try (ShardFiles files = open()) {
            SegmentInfos commit = mendCommit(files);
            Archives.Listing old = Archives.Listing.decode(CommitData.pinsIn(commit.getUserData()), index);
            List<Archive> damaged = damagedAmong(old, files);
            if (damaged.isEmpty()) {
                return;
            }
            List<Pins.Pin> pins = old.pins().all().stream()
                    .filter(pin -> damaged.stream().allMatch(archive -> archive.rowsSeenAt(pin.seqNo()) == 0))
                    .toList();
            List<Archive> sound = new ArrayList<>(old.archives());
            sound.removeAll(damaged);
            Map<String, String> data = new HashMap<>(commit.getUserData());
            data.put(CommitData.PINS, new Archives.Listing(index, new Pins(pins), sound).encode());
            commit.setUserData(data, true);
            commit.commit(files);
        }
    }

    /**
     * Drops the damaged segments, and makes the rest a shard without pins that has applied no log. The commit itself says which rows are
     * superseded, so each document is as it was then, or is missing.
     *
     * @return its last sequence number
     * @throws CorruptIndexException if the commit cannot be read
     */
    public long dropDamagedSegments() throws IOException {
        long seqNo;
        try (ShardFiles files = open()) {
            SegmentInfos commit = mendCommit(files);
            for (SegmentCommitInfo segment : List.copyOf(commit.asList())) {
                if (!files.areSound(segment.files())) {
                    commit.remove(segment);
                }
            }
            commit.commit(files);
            Collection<String> needed = commit.files(true);
            for (String name : files.listAll()) {
                if (!needed.contains(name)) {
                    files.deleteFile(name);
                }
            }
            seqNo = CommitData.from(commit.getUserData()).progress().maxSeqNo();
        }
        Rewind.to(seqNo, folder);
        return seqNo;
    }

    private static List<Archive> damagedAmong(Archives.Listing listing, ShardFiles files) throws IOException {
        List<Archive> damaged = new ArrayList<>();
        for (Archive archive : listing.archives()) {
            if (!files.areSound(archive.files())) {
                damaged.add(archive);
            }
        }
        return damaged;
    }

    /** The index of the last log entry that the commit holds. */
    public long logIndex() throws IOException {
        try (ShardFiles files = open()) {
            return CommitData.from(DamagedCommit.read(files).getUserData())
                    .progress()
                    .logIndex();
        }
    }

    private static SegmentInfos mendCommit(ShardFiles files) throws IOException {
        SegmentInfos commit = DamagedCommit.read(files);
        String name = commit.getSegmentsFileName();
        if (!files.areSound(List.of(name))) {
            IOUtils.deleteFilesIgnoringExceptions(files, name);
            commit.commit(files);
        }
        return commit;
    }

    private ShardFiles open() throws IOException {
        return new ShardFiles(LuceneShardStore.map(folder));
    }
}
