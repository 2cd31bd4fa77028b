package io.cutline.shard.projection;

import io.cutline.shard.Shard;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Change;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Some columns of some shards, sorted by key at one moment and kept current from then on. Thread-safe. */
final class Projection {
    /** A row's entry in {@link RowsBySeqNo} and in {@link EndVersions}. */
    static final int TRACKING_BYTES_PER_ROW = 12;

    /** It is worn once it has followed one write for this many sorted rows. */
    private static final int ROWS_PER_WRITE = 8;

    private static final int FEW_WRITES = 256;

    /** What the shards had been written through when {@code added} was taken. */
    private record Followed(long[] seqNos, Run added, long writes, long bytes) {}

    private record Past(long[] seqNos, LiveRows sorted, LiveRows added) {}

    private final Set<SharedField> fields;
    private final Run sorted;
    private final long sortedBytes;
    private final Past asSorted;
    private final int[] shards;
    private final List<RowsBySeqNo> rowsByMember;
    private final Change[] applied;
    private final Additions additions;
    /** Null once it could not follow a write. */
    private volatile Followed followed;
    /** A second or two ago, which nearly every cut has passed. */
    private volatile Past recent;

    private Past newest;

    private Projection(
            List<LiveShard> members, Change[] at, SharedField key, Set<SharedField> fields, Run sorted, Sorter sorter) {
        this.fields = fields;
        this.sorted = sorted;
        applied = at;
        asSorted = new Past(appliedSeqNos(), new LiveRows(sorted.origins().size()), new LiveRows(0));
        recent = asSorted;
        newest = asSorted;
        shards = members.stream().mapToInt(member -> member.settings().shard()).toArray();
        sortedBytes = sorter.bytes();
        rowsByMember = sorter.rowsByMember();
        additions = new Additions(sorted, key);
        publish(0);
    }

    /** Empty if a shard cannot be read, if the key has no codes, or if there is no room. The key is among the fields. */
    static Optional<Projection> build(ProjectionScope scope, SharedField key, Set<SharedField> fields, long roomBytes)
            throws IOException {
        List<LiveShard> members = scope.shards();
        List<PartsReader> readers = new ArrayList<>();
        Change[] at = new Change[members.size()];
        try {
            for (int member = 0; member < at.length; member++) {
                at[member] = members.get(member).lastChange();
                if (!(members.get(member).openReader(at[member].seqNo()) instanceof Shard.Opened.Ready(var reader))) {
                    return Optional.empty();
                }
                readers.add((PartsReader) reader);
            }
            Sorter sorter = new Sorter(scope, readers, key, roomBytes);
            return sorter.sort(fields).map(run -> new Projection(members, at, key, fields, run, sorter));
        } finally {
            readers.forEach(PartsReader::close);
        }
    }

    boolean has(Collection<SharedField> needed) {
        return fields.containsAll(needed);
    }

    /** Its runs as some readers see them. Empty if one of them is older than it is. */
    List<RunReader> read(Selection selection) {
        long[] seqNos = selection.seqNos();
        if (!reaches(seqNos, asSorted.seqNos())) {
            return List.of();
        }
        Followed known = followed;
        if (known != null && !reaches(known.seqNos(), seqNos)) {
            follow();
            known = followed;
        }
        if (known == null) {
            return List.of();
        }
        Past lately = recent;
        Past past = reaches(seqNos, lately.seqNos()) ? lately : asSorted;
        // Added rows are not kept by partition, so only its origin tells that one is of a partition that is not read.
        LiveRows added = selection.hasEveryPartition() ? past.added() : asSorted.added();
        return List.of(new RunReader(known.added(), added, selection), new RunReader(sorted, past.sorted(), selection));
    }

    private static boolean reaches(long[] seqNos, long[] least) {
        for (int member = 0; member < seqNos.length; member++) {
            if (seqNos[member] != Selection.UNREAD && seqNos[member] < least[member]) {
                return false;
            }
        }
        return true;
    }

    /** Follows, and notes what is settled. Call it about once a second. */
    synchronized void advance() {
        follow();
        if (followed != null && !Arrays.equals(newest.seqNos(), followed.seqNos())) {
            recent = newest;
            newest = new Past(
                    followed.seqNos(),
                    new LiveRows(sorted.origins().size(), sorted.endVersions().copyOfBits()),
                    new LiveRows(additions.size(), additions.endVersions().copyOfBits()));
        }
    }

    /** Takes in every write so far. */
    synchronized void follow() {
        Followed before = followed;
        if (before == null) {
            return;
        }
        boolean whole = false;
        try {
            whole = applyAll(before.writes());
        } finally {
            // Half a write cannot be undone. The changes are let go of too, or they would pile up.
            if (!whole) {
                followed = null;
                Arrays.fill(applied, null);
            }
        }
    }

    private boolean applyAll(long writesBefore) {
        long writes = writesBefore;
        for (int member = 0; member < applied.length; member++) {
            for (Change change = applied[member].next(); change != null; change = change.next()) {
                if (!apply(member, change)) {
                    return false;
                }
                applied[member] = change;
                writes++;
            }
        }
        if (writes > writesBefore) {
            publish(writes);
        }
        return true;
    }

    /** Added rows are numbered after the sorted ones. */
    private boolean apply(int member, Change change) {
        int sortedRows = sorted.origins().size();
        RowsBySeqNo rows = rowsByMember.get(member);
        int ended = change.superseded() == Change.NO_ROW ? -1 : rows.find(change.superseded());
        if (ended >= sortedRows) {
            additions.endVersions().mark(ended - sortedRows, change.seqNo());
        } else if (ended >= 0) {
            sorted.endVersions().mark(ended, change.seqNo());
        }
        if (!change.addsRow()) {
            return true;
        }
        rows.add(change.seqNo(), sortedRows + additions.size());
        return additions.add(
                change, shards[member], Origins.among(shards.length).pack(member, change.seqNo()));
    }

    private void publish(long writes) {
        Run added = additions.snapshot();
        followed = new Followed(appliedSeqNos(), added, writes, sortedBytes + additions.bytes());
    }

    private long[] appliedSeqNos() {
        return Arrays.stream(applied).mapToLong(Change::seqNo).toArray();
    }

    /** Rises with each write, and reaches 1 when it is time to sort afresh. */
    double wear() {
        Followed known = followed;
        double writesAllowed = FEW_WRITES + (double) sorted.origins().size() / ROWS_PER_WRITE;
        return known == null ? Double.POSITIVE_INFINITY : known.writes() / writesAllowed;
    }

    long bytes() {
        Followed known = followed;
        return known == null ? sortedBytes : known.bytes();
    }
}
