package io.cutline.shard.scan;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.SharedField;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * A prefilter for a range or a prefix of a keyword. A segment keeps its distinct keywords in order, so it can name those in the
 * range. If they are few, their postings give the rows.
 *
 * @param high inclusive, like {@code low}. Both are UTF-8, whose bytes sort as text does
 */
record NearText(SharedField field, BytesRef low, BytesRef high) implements Condition {
    /** What listing a keyword and looking it up costs, in rows of a scan that compares text. */
    private static final int KEYWORD_COST = 64;

    private static final int MOST_KEYWORDS = 1 << 14;

    /** No UTF-8 has this byte. */
    private static final byte ABOVE_ALL = (byte) 0xFF;

    static NearText from(SharedField field, String low) {
        return new NearText(field, new BytesRef(low), new BytesRef(new byte[] {ABOVE_ALL}));
    }

    static NearText through(SharedField field, String high) {
        return new NearText(field, new BytesRef(), new BytesRef(high));
    }

    static NearText startingWith(SharedField field, String prefix) {
        BytesRefBuilder high = new BytesRefBuilder();
        high.copyChars(prefix);
        high.append(ABOVE_ALL);
        return new NearText(field, new BytesRef(prefix), high.get());
    }

    NearText intersect(NearText other) {
        return new NearText(
                field,
                low.compareTo(other.low) > 0 ? low : other.low,
                high.compareTo(other.high) < 0 ? high : other.high);
    }

    @Override
    public RowTest bind(Slice slice, MemoryAccount memory, long[] scratch) {
        return new RowTest() {
            @Override
            public int keep(int[] rows, int count) {
                return count;
            }

            @Override
            public long shortcutCost() {
                return KEYWORD_COST;
            }

            @Override
            public Shortcut shortcut() {
                return slice.keywordsBetween(field, low, high, Math.min(MOST_KEYWORDS, slice.rows() / KEYWORD_COST))
                        .map(keywords -> {
                            var list = new InList(field, new WantedCodes(Vector.of(Type.TEXT, keywords)), false);
                            RowTest listed = list.bind(slice, memory, scratch);
                            return listed == null ? new Shortcut(0, _ -> {}) : listed.shortcut();
                        })
                        .orElse(null);
            }
        };
    }
}
