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

    /** For each column, a query that reads it in every shard. */
    List<String> counts(String index) {
        return byNestedField.entrySet().stream()
                .flatMap(table -> table.getValue().stream()
                        .map(column -> "SELECT count(%s) FROM public.%s"
                                .formatted(CutReader.quote(column), tableOf(index, table.getKey()))))
                .toList();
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
