package io.cutline.core.data;

import io.cutline.core.wire.Added;
import java.util.List;
import java.util.Optional;

/**
 * A named, typed column of an index or of a result.
 *
 * @param fullText whether it is a field mapped as {@code text}, which SQL's type does not tell from a {@code keyword}
 * @param field present where the rest does not tell how a source gives its value
 * @param nesting that of the {@link Table} for whose rows it has values. Where the field is one of the document, each element has its document's value
 */
public record Column(
        String name,
        Type type,
        @Added(tag = 1) boolean fullText,
        @Added(tag = 2) Optional<Mapping.Field> field,
        @Added(tag = 3) List<String> nesting) {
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

    public Column(String name, Type type, boolean fullText, Optional<Mapping.Field> field) {
        this(name, type, fullText, field, List.of());
    }

    /** Whose rows a scan of these columns gives. All are of one table, and with none it is that of the documents. */
    public static List<String> nestingOf(List<Column> columns) {
        return columns.isEmpty() ? List.of() : columns.getFirst().nesting;
    }

    public boolean isNested() {
        return !nesting.isEmpty();
    }

    /** The same, as a column of another table of its index. */
    public Column in(List<String> table) {
        return new Column(name, type, fullText, field, table);
    }

    /** Whether it is the document's id, which in a nested table is not unique. */
    public boolean isId() {
        return name.equals(ID.name);
    }

    /** Whether it is an array of what a nested field's elements hold, as from {@link #gathered}. */
    public boolean isGathered() {
        return type.isArray()
                && field.filter(own -> !own.has(FieldOption.ARRAY)).isPresent();
    }

    /** For a field of elements that is no array: the documents' column that has its value in each element, in turn. */
    public Column gathered() {
        return new Column(name, type.array(), false, field);
    }

    /** How many nested fields lie around each of its values. */
    public int depth() {
        return isGathered() ? 0 : field.map(own -> own.nesting().size()).orElse(0);
    }
}
