package io.cutline.shard.column;

import io.cutline.core.data.Column;
import java.util.OptionalLong;
import java.util.function.Function;

/** One column of one index, across all of a node's shards. */
public final class SharedField {
    private final ColumnCache cache;
    private final Column column;
    private final int slot;
    private final Function<Column, SharedField> siblings;
    private volatile Dictionary dictionary;
    private volatile long askedAtTick;
    private volatile boolean speculative;
    private volatile boolean wantsPostings;
    private volatile boolean hashed;
    private volatile long projectedAtTick;
    private volatile long projectedRows;
    private volatile long servedAtTick = -1;

    /** In how many ticks it was served since {@link #countedSinceTick}. Both are guarded by this. */
    private int servedTicks;

    private long countedSinceTick;
    private volatile long learntAtTick = -1;
    private volatile long learntKeys;

    SharedField(
            ColumnCache cache, Column column, int slot, Dictionary dictionary, Function<Column, SharedField> siblings) {
        this.cache = cache;
        this.siblings = siblings;
        this.slot = slot;
        this.column = column;
        this.dictionary = dictionary;
    }

    ColumnCache cache() {
        return cache;
    }

    /** As {@link ColumnCache#isShort}. */
    public boolean isCacheShort() {
        return cache.isShort();
    }

    public Column column() {
        return column;
    }

    /** Asks for another column of its index. */
    public SharedField sibling(Column other) {
        return siblings.apply(other);
    }

    /** Whether a scan has used postings of this column, or the first may well, so that a new segment should have them ready. */
    boolean wantsPostings() {
        return wantsPostings || (speculative && dictionary != null);
    }

    /** A small number that no other current field of the index has. */
    int slot() {
        return slot;
    }

    void wantPostings() {
        if (!wantsPostings) {
            wantsPostings = true;
        }
    }

    /** New segments need none, until a scan lacks them again: a projection has taken their place. */
    public void doWithoutPostings() {
        wantsPostings = false;
    }

    /** Null unless the column is text. */
    public Dictionary dictionary() {
        return dictionary;
    }

    /** Whether segments have {@link KeywordHashes} in place of its codes. */
    public boolean isHashed() {
        return hashed;
    }

    void goByHashes() {
        hashed = true;
    }

    synchronized void replaceDictionary(Dictionary fresh) {
        Dictionary old = dictionary;
        dictionary = fresh;
        old.retire();
        fresh.succeed(old);
    }

    /** Says that a projection holds, or is being given, the codes of this many rows. */
    public void projectedAt(long tick, long rows) {
        projectedRows = rows;
        projectedAtTick = tick;
        askedAt(tick);
    }

    /** Says that so many numbers of other indices stand for its values. */
    public void learntAt(long tick, long keys) {
        learntKeys = keys;
        learntAtTick = tick;
        askedAt(tick);
    }

    /** Says that they still do, or are about to. */
    public void stillLearntAt(long tick) {
        learntAt(tick, Math.max(1, learntKeys));
    }

    /** Whether a join index has been by it. */
    boolean isJoined() {
        return learntAtTick >= 0;
    }

    long keysLearntSince(long tick) {
        return learntAtTick >= tick ? learntKeys : 0;
    }

    /** Says that a large projection has given a scan this field. Its arrays are then too large to keep only to fall back on. */
    public void servedAt(long tick) {
        if (servedAtTick != tick) {
            countServed(tick);
        }
    }

    private synchronized void countServed(long tick) {
        if (servedAtTick < tick) {
            servedAtTick = tick;
            countedSinceTick = servedTicks++ == 0 ? tick : countedSinceTick;
        }
    }

    boolean wasEverServed() {
        return servedAtTick >= 0;
    }

    /** The first of the ticks in which it was served, once they are so many. The count then starts again. */
    synchronized OptionalLong takeServedStretch(int leastTicks) {
        if (servedTicks < leastTicks) {
            return OptionalLong.empty();
        }
        servedTicks = 0;
        return OptionalLong.of(countedSinceTick);
    }

    /** 0 if no projection has held it since that tick. */
    long rowsProjectedSince(long tick) {
        return projectedAtTick >= tick ? projectedRows : 0;
    }

    long askedAtTick() {
        return askedAtTick;
    }

    /** Whether it is built ahead of need, and no scan has asked for it yet. */
    boolean isSpeculative() {
        return speculative;
    }

    void speculateAt(long tick) {
        askedAtTick = tick;
        speculative = true;
    }

    void askedAt(long tick) {
        askedAtTick = tick;
        speculative = false;
    }
}
