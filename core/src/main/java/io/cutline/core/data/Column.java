package io.cutline.core.data;

import io.cutline.core.wire.Added;
import java.util.List;
import java.util.Optional;

/**
 * A named, typed column of an index or of a result.
 *
 * @param fullText whether it is a field mapped as {@code text}, which SQL's type does not tell from a {@code keyword}
 * @param field present where the rest does not tell how a source gives its value
 */
public record Column(
        String name,
        Type type,
        @Added(tag = 1) boolean fullText,
        @Added(tag = 2) Optional<Mapping.Field> field) {
    public static final Column ID = new Column("_id", Type.TEXT);
    public static final Column SHARD = new Column("_shard", Type.INTEGER);
    public static final Column SEQ_NO = new Column("_seq_no", Type.BIGINT);

    /** The document's {@code _version}. A field may have that name, but none may start with a dot. */
    public static final Column VERSION = new Column(".version", Type.BIGINT);

    /** The whole document, as the JSON that was stored. */
    public static final Column SOURCE = new Column("_source", Type.TEXT);

    /** The columns that every index has, and that {@code *} leaves out. */
    public static final List<Column> HIDDEN = List.of(ID, SHARD, SEQ_NO, SOURCE, VERSION);

    public Column(String name, Type type) {
        this(name, type, false);
    }

    public Column(String name, Type type, boolean fullText) {
        this(name, type, fullText, Optional.empty());
    }
}
