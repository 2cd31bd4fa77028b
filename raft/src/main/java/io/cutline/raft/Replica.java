package io.cutline.raft;

import java.io.IOException;

/** An open replica of a group: its member of the Raft group, and the state behind it. */
public interface Replica extends AutoCloseable {
    RaftReplica raft();

    /** For each of its shards, in order. */
    long[] documentCounts();

    /** Whether it would soon refuse writes, if it led, for want of disk space. */
    boolean isShortOfSpace();

    /** Whether it would serve, if it led. Never waits, and sets any check going that it still needs. */
    default boolean isCleared() {
        return true;
    }

    /** Reads its files against their checksums. Slow. Damage is a {@link CorruptReplicaException}. */
    void verify() throws IOException;

    @Override
    void close();
}
