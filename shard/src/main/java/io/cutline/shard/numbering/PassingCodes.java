package io.cutline.shard.numbering;

import java.util.Arrays;
import java.util.BitSet;
import org.apache.lucene.util.ArrayUtil;

/** The codes of a {@link ValueTable} that pass a condition, one by one and as rising ranges. */
final class PassingCodes {
    private final BitSet codes;
    private int[] lows = {};
    private int[] highs = {};
    private int ranges;

    PassingCodes(BitSet codes) {
        this.codes = codes;
        for (int low = codes.nextSetBit(0); low >= 0; low = codes.nextSetBit(highs[ranges - 1] + 1)) {
            lows = ArrayUtil.grow(lows, ranges + 1);
            highs = ArrayUtil.grow(highs, ranges + 1);
            lows[ranges] = low;
            highs[ranges++] = codes.nextClearBit(low) - 1;
        }
    }

    boolean has(int code) {
        return codes.get(code);
    }

    /** False only if no code between the two passes, both included. */
    boolean mayHaveAny(int least, int most) {
        return ranges > 0 && lows[0] <= most && highs[ranges - 1] >= least;
    }

    int low(int range) {
        return lows[range];
    }

    /** It passes too. */
    int high(int range) {
        return highs[range];
    }

    /** How many ranges lie wholly below a code. */
    int rangesBelow(int code) {
        int found = Arrays.binarySearch(highs, 0, ranges, code);
        return found >= 0 ? found : ~found;
    }

    /** How many begin at or below it. */
    int rangesBegunBy(int code) {
        int found = Arrays.binarySearch(lows, 0, ranges, code);
        return found >= 0 ? found + 1 : ~found;
    }
}
