package io.cutline.shard.projection;

import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Postings;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Change;
import io.cutline.shard.part.EndVersions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rows written since a projection was sorted, in order of arrival. For one thread at a time. */
final class Additions {
    private static final int EXPECTED_ROWS = 64;

    /** A row's entry in {@link RowsBySeqNo} and in {@link EndVersions}. */
    private static final int TRACKING_BYTES_PER_ROW = 12;

    private final SharedField key;
    private final Members members;
    private final List<RowsBySeqNo> rowsByMember;
    private final Map<SharedField, Codes.Builder> codes = new HashMap<>();
    private final Map<SharedField, Texts> texts = new HashMap<>();
    private final Codes.Builder origins = new Codes.Builder(EXPECTED_ROWS, null);
    private final EndVersions endVersions = new EndVersions();
    private final Postings.Builder postings;
    private long bytes;

    /** Holds the same columns as the sorted run, in the same way. */
    Additions(SortedRun sorted, SharedField key) {
        members = sorted.members();
        rowsByMember =
                Stream.generate(() -> new RowsBySeqNo(0)).limit(members.size()).toList();
        this.key = key;
        sorted.codes().forEach((field, like) -> codes.put(field, new Codes.Builder(EXPECTED_ROWS, like.dictionary())));
        sorted.texts().keySet().forEach(field -> texts.put(field, new Texts(EXPECTED_ROWS)));
        postings = new Postings.Builder(codes.get(key).dictionary());
    }

    LiveRows liveRows() {
        return new LiveRows(origins.size(), endVersions.copyOfBits());
    }

    /** A member's write with the number {@code at} ended its row with the number {@code seqNo}, which was added here. */
    void end(int member, long seqNo, long at) {
        endVersions.mark(rowsByMember.get(member).find(seqNo), at);
    }

    /** False if a dictionary has no room for the row, and then nothing more may be added. */
    boolean add(int member, Change change) {
        int shard = members.get(member).settings().shard();
        for (var column : codes.entrySet()) {
            if (!column.getValue().addValue(change.value(column.getKey().column(), shard))) {
                return false;
            }
        }
        texts.forEach((field, column) -> column.add((String) change.value(field.column(), shard)));
        rowsByMember.get(member).add(change.seqNo(), origins.size());
        origins.add(Origins.among(members.size()).pack(member, change.seqNo()));
        return true;
    }

    /** The rows so far, which any thread may read while more are added. */
    AddedRun snapshot() {
        Map<SharedField, Codes> built = new HashMap<>();
        codes.forEach((field, builder) -> built.put(field, builder.build()));
        Map<SharedField, Texts> textsSoFar = new HashMap<>();
        texts.forEach((field, column) -> textsSoFar.put(field, column.snapshot()));
        Postings chains = postings.catchUp(built.get(key));
        Codes rowOrigins = origins.build();
        bytes = built.values().stream().mapToLong(Codes::bytes).sum()
                + chains.bytes()
                + rowOrigins.bytes()
                + texts.values().stream().mapToLong(Texts::bytes).sum()
                + (long) TRACKING_BYTES_PER_ROW * origins.size();
        return new AddedRun(built, textsSoFar, rowOrigins, endVersions, chains);
    }

    /** As of the last snapshot. */
    long bytes() {
        return bytes;
    }
}
