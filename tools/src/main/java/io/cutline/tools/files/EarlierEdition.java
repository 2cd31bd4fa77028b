package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Notices a file that was loaded before, whole or in part, and has been edited since. Its rows have new ids, and so would count twice.
 * Two files are editions of one if half the rows of either are in the other, by the values of the columns that both have.
 * If most names differ, as after headers were renamed, a row is its values in any order.
 */
final class EarlierEdition {
    /** The hash of the file that a document is from. Those with other ids count as one more file. */
    private static final String FILE = "CASE WHEN _id ~ '^[0-9a-f]{16}-[0-9]+$' THEN left(_id, 16) ELSE '' END";

    private static final int MOST_SUSPECTS = 20;
    private static final int SAMPLED = 50;
    private static final int MOST_ALIKE = 1000;
    private static final int MOST_ALIKE_CHARACTERS = MOST_ALIKE * Rehearsal.LONGEST_NARROW;

    private final Set<String> shared;
    private final Set<RowValues> sample;
    private final boolean holdsHalfOfTheFile;
    private final Set<RowValues> found = new HashSet<>();

    /**
     * @param earlier a sample of the other file
     * @param alike those of its rows that may be in the sample of this one
     */
    private EarlierEdition(List<RowValues> earlier, List<RowValues> alike, List<RowValues> own) {
        Set<String> earlierNames = RowValues.namesIn(earlier);
        Set<String> ownNames = RowValues.namesIn(own);
        shared = new HashSet<>(earlierNames);
        shared.retainAll(ownNames);
        // Rows are numbered anew when one is put in or taken out.
        shared.remove(CsvLines.ROW_LABEL);
        if (2 * shared.size() < Math.min(earlierNames.size(), ownNames.size())) {
            shared.clear();
        }
        sample = inSharedColumns(earlier);
        holdsHalfOfTheFile = holdsHalf(inSharedColumns(alike), inSharedColumns(own));
    }

    /** The files in the index that have some rows like those of the rehearsed one. */
    static List<EarlierEdition> suspects(Table table, JsonNode mappings, Ids ids, Rehearsal rehearsal) {
        if (rehearsal.sample().isEmpty()) {
            return List.of();
        }
        try {
            Resemblance any = Resemblance.to(rehearsal.probes(), mappings);
            String other = hasOtherId(ids);
            String query = "SELECT %1$s FROM %2$s WHERE %3$s AND %4$s GROUP BY 1 ORDER BY count(*) DESC LIMIT %5$d"
                    .formatted(FILE, table.name(), any.sql(), other, MOST_SUSPECTS);
            return table.column(query, any.parameters()).stream()
                    .map(hash -> read(table, hash, other, mappings, rehearsal.sample()))
                    .toList();
        } catch (RestClient.Failure e) {
            // Such a node answers 503 for ever.
            if (e.mayPass() && !e.getMessage().contains("--no-queries")) {
                throw e;
            } else if (ids instanceof Ids.ByField) {
                // To write rows that bring their ids takes no right to query.
                return List.of();
            }
            throw new IllegalStateException(
                    "cannot look whether these rows were loaded before; --append loads them without that: "
                            + e.getMessage(),
                    e);
        }
    }

    /** The condition that this load would give a document's row another id than it has. */
    private static String hasOtherId(Ids ids) {
        return switch (ids) {
            case Ids.ByLine(String hash) -> FILE + " <> '" + hash + "'";
            case Ids.ByField(String field) -> {
                String key = "'" + field.replace("'", "''") + "'";
                String path = key.replaceFirst("\\.(?=[^.]*$)", "' ->> '").replace(".", "' -> '");
                yield "(%s <> '' OR _id <> coalesce(_source ->> %s, %s))"
                        .formatted(FILE, key, field.contains(".") ? "_source -> " + path : "NULL");
            }
        };
    }

    private static EarlierEdition read(Table table, String hash, String other, JsonNode mappings, List<String> own) {
        String rows = "SELECT _source FROM %s WHERE %s AND %s"
                .formatted(table.name(), other, hash.isEmpty() ? FILE + " = ''" : "_id LIKE '" + hash + "-%'");
        Resemblance alike = Resemblance.to(own, mappings);
        List<Object> parameters = new ArrayList<>(alike.parameters());
        parameters.add(own.stream()
                .filter(row -> row.length() <= Rehearsal.LONGEST_NARROW)
                .map(String::strip)
                .toList());
        int widest = own.stream().mapToInt(String::length).max().orElseThrow();
        String sameFirst = " AND %s GROUP BY 1 ORDER BY _source = ANY ($%d::text[]) DESC LIMIT %d"
                .formatted(alike.sql(), parameters.size(), Math.clamp(MOST_ALIKE_CHARACTERS / widest, 1, MOST_ALIKE));
        return new EarlierEdition(
                valuesOf(table.column(
                        rows + " ORDER BY md5(_id) LIMIT " + Math.clamp(MOST_ALIKE_CHARACTERS / widest, 1, SAMPLED),
                        List.of())),
                valuesOf(table.column(rows + sameFirst, parameters)),
                valuesOf(own));
    }

    private static List<RowValues> valuesOf(List<String> sources) {
        return sources.stream().map(RowValues::of).toList();
    }

    static boolean isAmong(List<EarlierEdition> suspects, DataFile file, Ids ids) throws IOException {
        if (suspects.isEmpty()) {
            return false;
        } else if (suspects.stream().anyMatch(each -> each.holdsHalfOfTheFile)) {
            return true;
        }
        try (Rows rows = file.open(ids)) {
            for (var row = rows.next(); row.isPresent(); row = rows.next()) {
                if (row.get() instanceof Row.Document document) {
                    RowValues values = RowValues.of(document.source());
                    suspects.forEach(each -> each.lookFor(values));
                }
            }
        }
        return suspects.stream().anyMatch(each -> holdsHalf(each.found, each.sample));
    }

    private void lookFor(RowValues row) {
        RowValues values = comparable(row);
        if (sample.contains(values)) {
            found.add(values);
        }
    }

    private RowValues comparable(RowValues row) {
        return shared.isEmpty() ? row.withoutNames() : row.only(shared);
    }

    private Set<RowValues> inSharedColumns(List<RowValues> rows) {
        return rows.stream()
                .map(this::comparable)
                .filter(row -> !row.byName().isEmpty())
                .collect(Collectors.toSet());
    }

    private static boolean holdsHalf(Set<RowValues> rows, Set<RowValues> of) {
        return !of.isEmpty() && 2 * of.stream().filter(rows::contains).count() >= of.size();
    }
}
