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

/** What is sound of a closed shard's last commit. No file is changed in place, so the folder may be of links to the original's. */
public record Remnant(Path folder, UUID index) {
    /** Whether it has every write up to this number, and is damaged only in what it keeps for pins. */
    public boolean lacksOnlyArchives(long leastSeqNo) throws IOException {
        try (ShardFiles files = open()) {
            CommitData commit = CommitData.from(files.verifyNewest().getUserData());
            return commit.progress().maxSeqNo() >= leastSeqNo
                    && !damagedAmong(Archives.Listing.decode(commit.pins(), index), files)
                            .isEmpty();
        } catch (CorruptIndexException _) {
            return false;
        }
    }

    /** Drops the damaged archives, and the pins that see any of their rows. */
    public void dropDamagedArchives() throws IOException {
        try (ShardFiles files = open()) {
            SegmentInfos commit = files.readNewest();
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
            SegmentInfos commit = files.readNewest();
            for (SegmentCommitInfo segment : List.copyOf(commit.asList())) {
                if (!areSound(segment.files(), files)) {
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
            if (!areSound(archive.files(), files)) {
                damaged.add(archive);
            }
        }
        return damaged;
    }

    private static boolean areSound(Collection<String> names, ShardFiles files) throws IOException {
        try {
            files.verify(names);
            return true;
        } catch (CorruptIndexException _) {
            return false;
        }
    }

    private ShardFiles open() throws IOException {
        return new ShardFiles(LuceneShardStore.map(folder));
    }
}
