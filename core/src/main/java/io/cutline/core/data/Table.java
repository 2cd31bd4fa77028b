package io.cutline.core.data;

import io.cutline.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/**
 * One of the tables that an index is: that of its documents, or that of a nested field, which has a row for each element. An element
 * has no life of its own, and shares its document's id and sequence number.
 *
 * @param nesting the names of the nested fields from the document down to the elements. Empty for the documents
 */
public record Table(Mapping mapping, List<String> nesting) {
    /** Counts from 1 within each document, or within each element of the nested field around. */
    public static final String POSITION = "_position";

    /** Of one nested field in one document. */
    public static final int MAX_ELEMENTS = 10_000;

    public static final int MAX_DEPTH = 8;

    /** Those that {@code *} stands for. */
    public List<Mapping.Field> fields() {
        return mapping.fields().stream()
                .filter(field ->
                        field.type() != FieldType.NESTED && field.nesting().equals(nesting))
                .toList();
    }

    /** The columns that {@code *} leaves out. */
    public List<Column> hidden() {
        List<Column> hidden = new ArrayList<>();
        Column.HIDDEN.forEach(column -> hidden.add(column.in(nesting)));
        for (int depth = 1; depth <= nesting.size(); depth++) {
            hidden.add(position(nesting.subList(0, depth)).in(nesting));
        }
        return hidden;
    }

    /** What SQL calls the table of an index or alias that has this nesting. */
    public static String nameOf(String index, List<String> nesting) {
        return nesting.isEmpty() ? index : index + "." + nesting.getLast();
    }

    public String nameIn(String index) {
        return nameOf(index, nesting);
    }

    /** What SQL calls a column in its table. */
    public static String nameOf(Column column) {
        return column.isNested() && column.depth() == column.nesting().size()
                ? column.name().substring(column.nesting().getLast().length() + 1)
                : column.name();
    }

    /** Its field is in no mapping. */
    public static Column position(List<String> nesting) {
        return new Mapping.Field(nesting.getLast() + "." + POSITION, FieldType.INTEGER)
                .within(nesting)
                .column();
    }

    public static boolean isPosition(Mapping.Field field) {
        return field.has(FieldOption.NESTING) && field.nameInTable().equals(POSITION);
    }

    /** The names of the columns that tell the rows of such a table apart. */
    public static List<String> keyOf(List<String> nesting) {
        List<String> names = new ArrayList<>(List.of(Column.ID.name()));
        nesting.forEach(nested -> names.add(nested + "." + POSITION));
        return names;
    }

    /** Gives back a field whose name no hidden column of its table has. */
    public static Mapping.Field checked(Mapping.Field field) {
        if (field.nesting().size() > MAX_DEPTH) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    "field [", field.name(), "] lies in more than ", MAX_DEPTH, " nested fields");
        }
        String name = field.nameInTable();
        if (new Table(Mapping.EMPTY, field.nesting())
                .hidden().stream().anyMatch(column -> nameOf(column).equals(name))) {
            throw ErrorCode.BAD_DOCUMENT.error("field name [", field.name(), "] is reserved");
        }
        return field;
    }
}
