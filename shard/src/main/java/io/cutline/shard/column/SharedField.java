package io.cutline.shard.column;

import io.cutline.core.data.Column;

/** One column of one index, across all of a node's shards. */
public final class SharedField {
    private final Column column;
    private volatile Dictionary dictionary;
    private volatile long askedAtTick;
    private volatile boolean wantsPostings;

    SharedField(Column column, Dictionary dictionary) {
        this.column = column;
        this.dictionary = dictionary;
    }

    public Column column() {
        return column;
    }

    /** Whether a scan has used postings of this column, so that a new segment should have them ready. */
    public boolean wantsPostings() {
        return wantsPostings;
    }

    void wantPostings() {
        if (!wantsPostings) {
            wantsPostings = true;
        }
    }

    /** Null unless the column is text. */
    Dictionary dictionary() {
        return dictionary;
    }

    void replaceDictionary(Dictionary fresh) {
        Dictionary old = dictionary;
        dictionary = fresh;
        old.retire();
    }

    long askedAtTick() {
        return askedAtTick;
    }

    void askedAt(long tick) {
        askedAtTick = tick;
    }
}
