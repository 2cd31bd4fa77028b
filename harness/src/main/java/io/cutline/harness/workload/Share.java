package io.cutline.harness.workload;

/**
 * One of several load generators' part of the work. It writes only the ids that leave {@code index} when divided by
 * {@code of}, so generators never write the same document and need not talk to each other.
 */
public record Share(int index, int of) {
    public static final Share ALL = new Share(0, 1);

    public Share {
        if (index < 0 || index >= of) {
            throw new IllegalArgumentException("expected I/N with I from 0 to N - 1, not %d/%d".formatted(index, of));
        }
    }

    /** Reads {@code I/N}. */
    public static Share parse(String text) {
        int slash = text.indexOf('/');
        return new Share(Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
    }

    public boolean owns(long id) {
        return id % of == index;
    }

    /** This share's ids, numbered densely, are its slots. */
    long slot(long id) {
        return id / of;
    }

    long id(long slot) {
        return slot * of + index;
    }

    long slotsBelow(long id) {
        return Math.ceilDiv(id - index, of);
    }
}
