package io.cutline.shard;

/** A shard exactly as it was after one sequence number. It stays so until closed. */
public interface ShardReader extends AutoCloseable {
    int shard();

    /** As in {@link ShardStore.Settings}. */
    int group();

    long seqNo();

    /** Its documents, and the superseded rows up to its number that the shard still has. */
    long rows();

    /** Whether it keeps memory that the node wants back, and that a new reader at the same number would not need. It still works. */
    boolean isOverdue();

    @Override
    void close();
}
