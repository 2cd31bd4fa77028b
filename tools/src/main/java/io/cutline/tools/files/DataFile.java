package io.cutline.tools.files;

import io.cutline.tools.client.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** A file of any format that {@code load} takes. */
interface DataFile {
    /** The mapping of a new index for it. */
    Proposal propose() throws IOException;

    Rows open(Ids ids) throws IOException;

    /**
     * The types of its columns that a dynamic index cannot tell from their first values.
     *
     * @param isSettled whether the index or the user has a rule for a field's strings, so that nothing need be asked about them
     */
    Map<String, String> columnTypes(Predicate<String> isSettled) throws IOException;

    /** @param isDynamic whether it maps the fields that it lacks */
    record Index(Map<String, String> types, boolean isDynamic) {}

    /**
     * @param name as the user gave it, for its ending
     * @param index if that exists
     */
    static DataFile of(Path path, String name, FileOptions options, Optional<Index> index) throws IOException {
        if (TextFile.startsWith(path, "PK\3\4") || TextFile.startsWith(path, "\u00d0\u00cf\u0011\u00e0")) {
            throw new IOException("it is a workbook or a zip archive; save the sheet as CSV, or unpack it");
        }
        String ending = name.toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "").replaceFirst(".*\\.", "");
        TextFile text = TextFile.of(path, options.encoding);
        if (options.delimiter.isEmpty() && !ending.matches("[ct]sv")) {
            if (TextFile.startsWith(path, ParquetRows.MAGIC)) {
                options.requireNoneForCells("Parquet", false);
                return new ParquetFile(
                        path,
                        ParquetFooter.checkedColumns(path),
                        options,
                        index.map(Index::types).orElse(options.types));
            }
            int first = text.firstMark();
            if (first == '[') {
                return ofJson(ids -> new JsonArrayRows(text, ids), options);
            } else if (first == '{' || ending.contains("json")) {
                JsonTable.requireNone(text);
                if (options.backslashes.isEmpty()) {
                    CopiedJson.requireNone(text);
                }
                return ofJson(ids -> new JsonRows(text, ids, options.backslashes.orElse(false)), options);
            }
        }
        CsvLayout layout = CsvLayout.of(text, options, ending.equals("tsv") ? '\t' : ',');
        return new CsvFile(layout, options, index);
    }

    private static DataFile ofJson(Opener objects, FileOptions options) throws IOException {
        options.requireNoneForCells("JSON", true);
        return new Typed(ids -> new BulkRows(objects.open(new Ids.ByLine("")), ids, options), options);
    }

    interface Opener {
        Rows open(Ids ids) throws IOException;
    }

    /** A file whose values have types of their own. */
    record Typed(Opener opener, FileOptions options) implements DataFile {
        @Override
        public Proposal propose() throws IOException {
            return survey(options.types, options::isLeftUnmapped);
        }

        @Override
        public Map<String, String> columnTypes(Predicate<String> isSettled) throws IOException {
            return survey(Map.of(), isSettled.or(options::isLeftUnmapped)).typesOfStrings();
        }

        private Proposal survey(Map<String, String> chosen, Predicate<String> isLeftOut) throws IOException {
            try (Rows rows = open(new Ids.ByLine(""))) {
                var proposal = new Proposal(rows.declaredTypes(), chosen, isLeftOut);
                for (var row = rows.next(); row.isPresent(); row = rows.next()) {
                    if (row.get() instanceof Row.Document document) {
                        for (String source : document.documents()) {
                            proposal.show(document.line(), Json.parseExactly(source));
                        }
                    }
                }
                return proposal;
            }
        }

        @Override
        public Rows open(Ids ids) throws IOException {
            return opener.open(ids);
        }
    }
}
