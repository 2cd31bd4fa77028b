package io.cutline.shard;

/** A shard exactly as it was after one sequence number. It stays so until closed. */
public interface ShardReader extends AutoCloseable {
    int shard();

    /** As in {@link ShardStore.Settings}. */
    int group();

    long seqNo();

    @Override
    void close();
}
