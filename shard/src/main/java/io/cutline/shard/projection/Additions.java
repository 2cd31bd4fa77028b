package io.cutline.shard.projection;

import io.cutline.shard.column.ChainedPostings;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Change;
import io.cutline.shard.part.EndVersions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;

/** The rows written since a projection was sorted, in order of arrival. For one thread at a time. */
final class Additions {
    private static final int EXPECTED_ROWS = 64;

    /** A row's entry in {@link RowsBySeqNo} and in {@link EndVersions}, and its stamp. */
    private static final int TRACKING_BYTES_PER_ROW = 14;

    private final SharedField key;
    private final ColumnCache cache;
    private final Members members;
    private final List<RowsBySeqNo> rowsByMember;
    private final Map<SharedField, Codes.Builder> codes = new HashMap<>();
    private final Map<SharedField, Texts> texts = new HashMap<>();
    private final Codes.Builder origins = new Codes.Builder(EXPECTED_ROWS, null);
    private final EndVersions endVersions = new EndVersions();
    private final ChainedPostings.Builder postings;
    /** A snapshot may keep an older copy, which lacks only stamps that are later than any of its readers. */
    private char[] stamps = {};

    private long bytes;
    private long chargedTextBytes;

    /** Holds the same columns as the sorted run, in the same way. */
    Additions(Members members, Run sorted, SharedField key, ColumnCache cache) {
        this.members = members;
        rowsByMember =
                Stream.generate(() -> new RowsBySeqNo(0)).limit(members.size()).toList();
        this.key = key;
        this.cache = cache;
        sorted.codes().forEach((field, like) -> codes.put(field, new Codes.Builder(EXPECTED_ROWS, like.dictionary())));
        sorted.texts().keySet().forEach(field -> texts.put(field, new Texts(EXPECTED_ROWS)));
        postings = new ChainedPostings.Builder(codes.get(key).dictionary());
    }

    int size() {
        return origins.size();
    }

    /** A member's write with the number {@code at} ended its row with the number {@code seqNo}, which was added here. */
    void end(int member, long seqNo, long at, char epoch) {
        int row = rowsByMember.get(member).find(seqNo);
        endVersions.mark(row, at);
        stamps[row] = epoch;
    }

    /** False if there is no room for the row's keywords or text, and then nothing more may be added. */
    boolean add(int member, Change change) {
        int shard = members.get(member).settings().shard();
        for (var column : codes.entrySet()) {
            if (!column.getValue().addValue(change.value(column.getKey().column(), shard))) {
                return false;
            }
        }
        for (var column : texts.entrySet()) {
            if (!column.getValue().add((String) change.value(column.getKey().column(), shard), this::tryCharge)) {
                return false;
            }
        }
        rowsByMember.get(member).add(change.seqNo(), origins.size());
        origins.add(Origins.among(members.size()).pack(member, change.seqNo()));
        stamps = ArrayUtil.grow(stamps, size());
        return true;
    }

    private boolean tryCharge(long textBytes) {
        boolean charged = cache.tryChargeProjectedText(textBytes);
        chargedTextBytes += charged ? textBytes : 0;
        return charged;
    }

    /** Once nothing reads the rows any more. */
    void free() {
        cache.releaseProjectedText(chargedTextBytes);
    }

    /** The rows so far, which any thread may read while more are added. */
    Run snapshot() {
        Map<SharedField, Codes> built = new HashMap<>();
        codes.forEach((field, builder) -> built.put(field, builder.build()));
        Map<SharedField, Texts> textsSoFar = new HashMap<>();
        texts.forEach((field, column) -> textsSoFar.put(field, column.snapshot()));
        ChainedPostings chains = postings.catchUp(built.get(key));
        Codes rowOrigins = origins.build();
        bytes = built.values().stream().mapToLong(Codes::bytes).sum()
                + chains.bytes()
                + rowOrigins.bytes()
                + texts.values().stream().mapToLong(Texts::boundsBytes).sum()
                + (long) TRACKING_BYTES_PER_ROW * origins.size();
        Origins packed = Origins.among(members.size());
        char[] stampsSoFar = stamps;
        return new Run(
                (keys, _, rows, take) -> chains.inOrderOf(keys, rows, take),
                (rows, count, into) -> {
                    for (int i = 0; i < count; i++) {
                        into[i] = stampsSoFar[rows[i]];
                    }
                },
                row -> packed.member(rowOrigins.get(row)),
                row -> packed.seqNo(rowOrigins.get(row)),
                endVersions,
                built,
                textsSoFar);
    }

    /** As of the last snapshot, and without the text, which is charged as it comes. */
    long bytes() {
        return bytes;
    }
}
