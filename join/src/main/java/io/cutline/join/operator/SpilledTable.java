package io.cutline.join.operator;

import io.cutline.core.data.Type;
import io.cutline.join.spill.Run;
import java.util.List;

/** A table that is on disk, in {@link Partitions} by its keys. */
public record SpilledTable(List<Type> types, List<JoinTable.Key> keys, List<Run> partitions) implements Table {
    public long rows() {
        return partitions.stream().mapToLong(Run::rows).sum();
    }

    @Override
    public boolean mayMatch() {
        return true;
    }

    @Override
    public void replay(Context context, Sink sink) {
        for (Run partition : partitions) {
            if (!context.emit(partition, sink)) {
                return;
            }
        }
    }
}
