package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Notices a file that was loaded before, whole or in part, and has been edited since. Its rows have new ids, and so would count twice.
 * Two files are editions of one if half the rows of either are in the other, by the values of the columns that both have.
 * If most names differ, as after headers were renamed, a row is its values in any order.
 * A file whose figures were all corrected is known by its keys: the first column and those that hold no figure, if they tell its rows apart.
 */
final class EarlierEdition {
    /** The hash of the file that a document is from. Those with other ids count as one more file. */
    private static final String FILE = "CASE WHEN _id ~ '^[0-9a-f]{16}-[0-9]+$' THEN left(_id, 16) ELSE '' END";

    private static final int MOST_SUSPECTS = 20;
    private static final int SAMPLED = 50;

    /** Fewer keys may be shared by chance. */
    private static final int FEWEST_KEYS = 5;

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

    /** Of rows that have been cut down to their keys. */
    private EarlierEdition(Set<RowValues> alike, Set<RowValues> own) {
        shared = Set.of();
        sample = Set.of();
        holdsHalfOfTheFile = holdsHalf(alike, own);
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
            Optional<EarlierEdition> byKeys = ids instanceof Ids.ByLine(String hash)
                    ? withItsKeys(table, hash, other, mappings, rehearsal)
                    : Optional.empty();
            return byKeys.map(List::of)
                    .orElseGet(() -> table.column(query, any.parameters()).stream()
                            .map(hash -> read(table, hash, other, mappings, rehearsal.sample()))
                            .toList());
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

    private static Optional<EarlierEdition> withItsKeys(
            Table table, String hash, String other, JsonNode mappings, Rehearsal rehearsal) {
        List<RowValues> probes = valuesOf(rehearsal.probes().stream().distinct().toList());
        List<String> columns = new ArrayList<>();
        Leaves.forEach(rehearsal.sample().getFirst(), (name, _, _) -> columns.add(name));
        columns.remove(CsvLines.ROW_LABEL);
        Set<String> key = new HashSet<>(RowValues.namesIn(probes));
        boolean hasFigures = key.removeIf(name -> name.equals(CsvLines.ROW_LABEL)
                || (columns.indexOf(name) != 0 && probes.stream().anyMatch(row -> row.hasFigureIn(name))));
        if (!hasFigures || probes.size() < FEWEST_KEYS || keysOf(probes, key).size() < probes.size()) {
            return Optional.empty();
        }
        // A load that an earlier version or --append has let begin may be run again.
        String begun = "SELECT _id FROM %s WHERE _id LIKE '%s-%%' LIMIT 1".formatted(table.name(), hash);
        return Optional.of(new EarlierEdition(
                        keysOf(valuesOf(rowsWithKeysOf(rehearsal.sample(), key, table, other, mappings)), key),
                        keysOf(valuesOf(rehearsal.sample()), key)))
                .filter(edition -> edition.holdsHalfOfTheFile
                        && table.column(begun, List.of()).isEmpty());
    }

    private static List<String> rowsWithKeysOf(
            List<String> own, Set<String> key, Table table, String other, JsonNode mappings) {
        Resemblance alike = Resemblance.toKeysOf(own, mappings, key);
        int most = Math.clamp(MOST_ALIKE_CHARACTERS / widestOf(own), 1, MOST_ALIKE);
        List<String> rows = table.column(
                "SELECT _source FROM %s WHERE %s AND %s LIMIT %d".formatted(table.name(), other, alike.sql(), most),
                alike.parameters());
        if (rows.size() < most) {
            return rows;
        } else if (own.size() == 1) {
            Set<RowValues> wanted = keysOf(valuesOf(own), key);
            return rows.stream()
                    .filter(row -> wanted.contains(RowValues.of(row).only(key)))
                    .limit(1)
                    .toList();
        }
        // A few keys may have taken all the room.
        return own.stream()
                .flatMap(row -> rowsWithKeysOf(List.of(row), key, table, other, mappings).stream())
                .toList();
    }

    private static Set<RowValues> keysOf(List<RowValues> rows, Set<String> key) {
        return rows.stream().map(row -> row.only(key)).collect(Collectors.toSet());
    }

    private static int widestOf(List<String> rows) {
        return rows.stream().mapToInt(String::length).max().orElseThrow();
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
        int widest = widestOf(own);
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
