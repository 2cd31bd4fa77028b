package io.cutline.shard.pinned;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.Coding;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberingName;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** The numbers of a shard at a pin, which are its rows' ranks, whatever the key. Thread-safe. */
final class PinnedNumbering {
    private static final int ENOUGH_SPELLED_BYTES = 2 << 20;

    final PinnedShard shard;
    final RowRanks ranks;
    private final UUID index;
    private final long digest;

    /** Those that scans have named. A numbering's name has no type, so it can spell no others. */
    private final Map<String, Column> keys = new ConcurrentHashMap<>();

    PinnedNumbering(UUID index, PinnedShard shard, RowRanks ranks) {
        this.index = index;
        this.shard = shard;
        this.ranks = ranks;
        long ofPin =
                Values.mix(shard.pin().getMostSignificantBits()) + shard.pin().getLeastSignificantBits();
        digest = Values.mix(ofPin) + ranks.digest();
    }

    Extent extent(String key) {
        var name = new NumberingName(index, shard.number(), key, NumberingName.AT_PIN, ranks.size(), digest);
        return new Extent(name, ranks.size(), digest, Optional.empty());
    }

    /** False if another column has that name, which a cut's fixed mapping rules out. */
    boolean addKey(Column key) {
        return keys.computeIfAbsent(key.name(), _ -> key).equals(key);
    }

    /** Empty unless it can spell that. */
    Optional<Column> keyOf(NumberingName name) {
        return Optional.ofNullable(keys.get(name.key()))
                .filter(key -> extent(key.name()).name().equals(name));
    }

    /** @param scanner gives the key of every row */
    KeysByNumber spell(ShardReader reader, NumberingName name, Scanner scanner, int from, int to) {
        int most = Math.min(to, ranks.size()) - from;
        IntStream.Builder lengths = IntStream.builder();
        BytesRefBuilder bytes = new BytesRefBuilder();
        var pages = new Scanner.Pages() {
            private int count;

            @Override
            public boolean accept(Batch rows, long throughSeqNo) {
                for (int row = 0; row < rows.rows() && wantsMore(); row++, count++) {
                    lengths.add(append(rows.column(0).get(row), bytes));
                }
                return wantsMore();
            }

            private boolean wantsMore() {
                return count < most && bytes.length() < ENOUGH_SPELLED_BYTES;
            }
        };
        if (most > 0) {
            scanner.scan(reader, ranks.seqNoOf(from) - 1, pages);
        }
        return new KeysByNumber(name, from, lengths.build().toArray(), bytes.toBytesRef().bytes);
    }

    /** Gives its length. */
    private static int append(Object key, BytesRefBuilder into) {
        if (key == null) {
            return KeysByNumber.NULL;
        }
        BytesRef spelled = key instanceof String text ? new BytesRef(text) : KeysByNumber.ofCode(Coding.of(key));
        into.append(spelled);
        return spelled.length;
    }
}
