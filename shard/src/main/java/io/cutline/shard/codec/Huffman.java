package io.cutline.shard.codec;

import java.util.Arrays;

/**
 * A canonical Huffman code.
 *
 * @param order the symbols, most frequent first, which is the order of their codes
 * @param widths by symbol, as are the codes
 */
record Huffman(int[] order, byte[] widths, int[] codes) {
    /** A wider code would take weights that add up to the 35th Fibonacci number, which is over nine million. */
    static final int WIDEST = 32;

    /** @param weights of at least two symbols, each at least 1 */
    static Huffman of(int[] weights) {
        int count = weights.length;
        long[] rising = new long[count];
        Arrays.setAll(rising, symbol -> ((long) weights[symbol] << Integer.SIZE) | (count - 1 - symbol));
        Arrays.sort(rising);
        int[] depths = depths(rising);
        Huffman code = new Huffman(new int[count], new byte[count], new int[count]);
        long next = 0;
        for (int rank = 0; rank < count; rank++) {
            int symbol = count - 1 - (int) rising[count - 1 - rank];
            int width = depths[count - 1 - rank];
            code.order[rank] = symbol;
            code.widths[symbol] = (byte) width;
            code.codes[symbol] = (int) (next >>> (WIDEST - width));
            next += 1L << (WIDEST - width);
        }
        if (depths[0] > WIDEST || next != 1L << WIDEST) {
            throw new IllegalArgumentException("the weights are too uneven");
        }
        return code;
    }

    /** Inner nodes are made in rising order of weight, so two queues serve for a heap. */
    private static int[] depths(long[] rising) {
        int leaves = rising.length;
        long[] weights = new long[2 * leaves - 1];
        int[] parents = new int[weights.length];
        for (int leaf = 0; leaf < leaves; leaf++) {
            weights[leaf] = rising[leaf] >>> Integer.SIZE;
        }
        for (int made = leaves, leaf = 0, inner = leaves; made < weights.length; made++) {
            for (int children = 0; children < 2; children++) {
                int child = leaf < leaves && (inner == made || weights[leaf] <= weights[inner]) ? leaf++ : inner++;
                parents[child] = made;
                weights[made] += weights[child];
            }
        }
        int[] depths = new int[weights.length];
        for (int node = weights.length - 2; node >= 0; node--) {
            depths[node] = depths[parents[node]] + 1;
        }
        return depths;
    }
}
