package io.cutline.shard;

import io.cutline.core.data.Column;
import java.util.Optional;

/** A shard exactly as it was after one sequence number. It stays so until closed. */
public interface ShardReader extends AutoCloseable {
    int shard();

    /** As in {@link ShardStore.Settings}. */
    int group();

    long seqNo();

    /** Its documents, and the superseded rows up to its number that the shard still has. */
    long rows();

    /**
     * The first of its documents in which scans would give NULL for a value of this field. The first call for a field that was mapped
     * late may parse every source.
     *
     * @param field its {@link io.cutline.core.data.Mapping.Field#column}
     */
    Optional<Misfit> findMisfit(Column field);

    /** Whether it keeps memory that the node wants back, and that a new reader at the same number would not need. It still works. */
    boolean isOverdue();

    @Override
    void close();
}
