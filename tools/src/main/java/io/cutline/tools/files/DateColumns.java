package io.cutline.tools.files;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The columns of an index that hold dates. Equal sources do not show that they are equal, since the rules of time zones decide too.
 *
 * @param byNestedField each table's, with the empty name for that of the documents
 */
record DateColumns(Map<String, List<String>> byNestedField) {
    static final DateColumns NONE = new DateColumns(Map.of());

    /** A query that reads a column in every shard. */
    static String count(String index, String nestedField, String column) {
        return "SELECT count(%s) FROM public.%s".formatted(CutReader.quote(column), tableOf(index, nestedField));
    }

    List<String> ofDocuments() {
        return byNestedField.getOrDefault("", List.of());
    }

    boolean hasNested() {
        return byNestedField.keySet().stream().anyMatch(field -> !field.isEmpty());
    }

    private static String tableOf(String index, String nestedField) {
        return CutReader.quote(nestedField.isEmpty() ? index : index + "." + nestedField);
    }

    /** For each table, a query of one column of text, which has each row's key and dates. */
    List<String> queries(String index) {
        return byNestedField.entrySet().stream()
                .map(table -> {
                    boolean isNested = !table.getKey().isEmpty();
                    String dates = table.getValue().stream()
                            .map(column -> ", '|', " + CutReader.quote(column) + "::text")
                            .collect(Collectors.joining());
                    return "SELECT concat(_id%s%s) AS dates FROM public.%s"
                            .formatted(isNested ? ", '|', _position" : "", dates, tableOf(index, table.getKey()));
                })
                .toList();
    }
}
