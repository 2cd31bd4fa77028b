package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.internal.hppc.IntArrayList;

/** The rows of some shards that differ between each shard's base and one cut. A row that ended and its successor are one change. */
abstract class ChangedRows {
    /** One column of those rows. Where there is no row, its code means nothing. */
    interface Codes {
        SharedValues values();

        /** The shards had no value, at their bases or at the cut, whose code is not below this. */
        int size();

        int[] before();

        int[] after();
    }

    abstract int[] shardNumbers();

    abstract long[] baseSeqNos();

    abstract int count();

    abstract boolean hadRow(int change);

    abstract boolean hasRow(int change);

    /** Empty if an epoch has been dropped, and its keys with it. */
    abstract Optional<Vector> keysOf(int[] changes, Column key);

    /**
     * The members that some classes have gained and lost. Empty if their keys are not to be had.
     *
     * @param axes the columns of the tagger's axes
     */
    final Optional<ChangedKeys> changedKeys(ClassTagger tagger, List<? extends Codes> axes, Column key) {
        int[][] oldCodes = axes.stream().map(Codes::before).toArray(int[][]::new);
        int[][] newCodes = axes.stream().map(Codes::after).toArray(int[][]::new);
        IntArrayList changes = new IntArrayList();
        IntArrayList tags = new IntArrayList();
        for (int change = 0, count = count(); change < count; change++) {
            int lost = hadRow(change) ? tagger.tagOf(oldCodes, change) : PassingClasses.NO_TAG;
            int gained = hasRow(change) ? tagger.tagOf(newCodes, change) : PassingClasses.NO_TAG;
            if (lost != gained && lost != PassingClasses.NO_TAG) {
                changes.add(change);
                tags.add(~lost);
            }
            if (lost != gained && gained != PassingClasses.NO_TAG) {
                changes.add(change);
                tags.add(gained);
            }
        }
        return keysOf(changes.toArray(), key).map(keys -> withoutNulls(keys, tags));
    }

    private static ChangedKeys withoutNulls(Vector keys, IntArrayList tags) {
        IntArrayList rows = new IntArrayList(keys.size());
        IntArrayList kept = new IntArrayList(keys.size());
        for (int row = 0; row < keys.size(); row++) {
            if (!keys.isNull(row)) {
                rows.add(row);
                kept.add(tags.get(row));
            }
        }
        return new ChangedKeys(
                rows.size() == keys.size() ? keys : keys.gather(rows.buffer, rows.size()), kept.toArray());
    }
}
