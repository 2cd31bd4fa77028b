package io.cutline.joinindex.slab;

/** Takes apart pairs of ints that were sorted as longs. */
final class Halves {
    private Halves() {}

    static int[] high(long[] pairs) {
        int[] halves = new int[pairs.length];
        for (int i = 0; i < pairs.length; i++) {
            halves[i] = (int) (pairs[i] >>> Integer.SIZE);
        }
        return halves;
    }

    static int[] low(long[] pairs) {
        int[] halves = new int[pairs.length];
        for (int i = 0; i < pairs.length; i++) {
            halves[i] = (int) pairs[i];
        }
        return halves;
    }
}
