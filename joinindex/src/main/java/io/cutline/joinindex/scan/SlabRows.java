package io.cutline.joinindex.scan;

import io.cutline.core.data.Utf8Text;
import io.cutline.joinindex.slab.Rows;
import io.cutline.joinindex.slab.SlabView;
import io.cutline.joinindex.slab.Stored;
import io.cutline.joinindex.slab.Wanted;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import java.util.Map;
import java.util.function.IntPredicate;

/** The run or the tail of a slab, and what a scan wants of it. */
final class SlabRows implements RowValues {
    final SlabView slab;
    final Rows rows;
    final Wanted wanted;
    private final Map<SharedField, Stored> columns;

    SlabRows(SlabView slab, Rows rows, Wanted wanted, Map<SharedField, Stored> columns) {
        this.slab = slab;
        this.rows = rows;
        this.wanted = wanted;
        this.columns = columns;
    }

    @Override
    public CodeReader codes(SharedField field) {
        return rows.codes(columns.get(field));
    }

    @Override
    public int readText(SharedField field, int[] picked, int count, Object[] into, int offset, IntPredicate admits) {
        return rows.texts(columns.get(field)).read(picked, count, into, offset, admits);
    }

    @Override
    public void readUtf8(SharedField field, int[] picked, int count, Utf8Text.Builder into) {
        rows.texts(columns.get(field)).read(picked, count, into);
    }
}
