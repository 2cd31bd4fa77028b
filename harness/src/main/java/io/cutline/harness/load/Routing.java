package io.cutline.harness.load;

import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * Picks out the ids that a node will send to some shards of an index. If nodes came to route otherwise, loaders would still
 * send every id once between them, and only be slower.
 *
 * @param wanted the numbers of those shards
 */
record Routing(int shards, BitSet wanted) {
    static final Routing EVERY_ID = new Routing(1, BitSet.valueOf(new long[] {1}));

    /** How long a range must be to hold about so many of the ids. */
    long span(int ids) {
        return (long) ids * shards / wanted.cardinality();
    }

    /** A loader tries billions of ids, so it counts in decimal digits and makes no strings. */
    LongStream idsIn(long from, long to) {
        LongStream.Builder ids = LongStream.builder();
        byte[] digits = digitsOf(from);
        for (long id = from; id < to; id++) {
            if (wanted.get(Math.floorMod(MurmurHash3.hash32x86(digits), shards))) {
                ids.add(id);
            }
            int last = digits.length - 1;
            while (last >= 0 && digits[last] == '9') {
                digits[last--] = '0';
            }
            if (last >= 0) {
                digits[last]++;
            } else {
                digits = digitsOf(id + 1);
            }
        }
        return ids.build();
    }

    private static byte[] digitsOf(long id) {
        return Long.toString(id).getBytes(StandardCharsets.US_ASCII);
    }
}
