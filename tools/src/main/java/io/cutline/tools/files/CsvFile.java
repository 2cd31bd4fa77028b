package io.cutline.tools.files;

import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A table of text, whose every row has been seen before any is given a type. */
final class CsvFile implements DataFile {
    private final CsvLayout layout;
    private final FileOptions options;
    private final Map<String, String> known;
    private final Map<String, CsvColumn> columns = new LinkedHashMap<>();
    private Optional<CsvLines.Line> repeatedHeader = Optional.empty();

    CsvFile(CsvLayout layout, FileOptions options, Optional<Index> index) throws IOException {
        this.layout = layout;
        this.options = options;
        this.known = index.map(Index::types).orElse(options.types);
        boolean mapsAll = index.map(Index::isDynamic).orElse(true);
        Map<String, ColumnSurvey> surveys = survey();
        boolean namesNoField = Collections.disjoint(known.keySet(), surveys.keySet());
        boolean headerIsInDoubt = namesNoField && options.columns.isEmpty() && !options.header;
        if (headerIsInDoubt) {
            requireNoValueAsName(surveys);
        }
        if (!mapsAll && !known.isEmpty() && !surveys.isEmpty() && namesNoField) {
            throw new Ambiguity(
                    "line %d names no field of the index; give --skip with the number of lines above the header, or --columns"
                            .formatted(layout.skip() + 1));
        }
        List<DecimalMark> proven = surveys.entrySet().stream()
                .filter(each -> !"keyword".equals(known.get(each.getKey())))
                .flatMap(each -> each.getValue().numbers().provenMark().stream())
                .distinct()
                .toList();
        List<String> doubts = new ArrayList<>();
        surveys.forEach((name, survey) -> {
            try {
                columns.put(
                        name,
                        survey.settle(
                                Optional.ofNullable(known.get(name)),
                                layout.delimiter() == ';' ? DecimalMark.COMMA : DecimalMark.POINT,
                                proven.size() == 1 ? Optional.of(proven.getFirst()) : Optional.empty()));
            } catch (Ambiguity e) {
                if ((mapsAll && !options.isLeftUnmapped(name)) || known.containsKey(name)) {
                    doubts.add(e.getMessage());
                }
                columns.put(name, CsvColumn.ofText("keyword"));
            }
        });
        repeatedHeader
                .filter(line -> columns.keySet().containsAll(line.cells().keySet()))
                .filter(line -> CsvRows.row(line, columns, new Ids.ByLine("")) instanceof Row.Document)
                .ifPresent(line -> doubts.add(
                        "line %d repeats the header, but would fit as a row too; give --header-rows skip or --header-rows load"
                                .formatted(line.number())));
        if (!doubts.isEmpty()) {
            throw new Ambiguity(String.join("\n", doubts));
        } else if (headerIsInDoubt
                && !surveys.isEmpty()
                && surveys.keySet().stream().allMatch(name -> fitsItsColumn(name, surveys.get(name)))) {
            throw new Ambiguity(
                    "line %d would fit as a row, so it may be the header or the first row; give --header, or --columns if the file has none"
                            .formatted(layout.skip() + 1));
        }
    }

    private Map<String, ColumnSurvey> survey() throws IOException {
        Map<String, ColumnSurvey> surveys = new LinkedHashMap<>();
        var totals = new Totals(name -> surveys.get(name).numbers());
        try (CsvLines lines = lines()) {
            lines.names().forEach(name -> surveys.put(name, new ColumnSurvey(name, options, layout.missing())));
            for (var line = lines.next(); line.isPresent(); line = lines.next()) {
                for (var cell : line.get().cells().entrySet()) {
                    surveys.get(cell.getKey()).add(line.get().number(), cell.getValue());
                }
                if (!options.noTotals) {
                    totals.see(line.get());
                }
            }
            lines.requireNoEmptyRowInDoubt();
            repeatedHeader = lines.repeatedHeader();
        }
        totals.end();
        surveys.computeIfPresent(CsvLines.ROW_LABEL, (_, labels) -> labels.hasCells() ? labels : null);
        return surveys;
    }

    private void requireNoValueAsName(Map<String, ColumnSurvey> surveys) throws Ambiguity {
        for (var column : surveys.entrySet()) {
            if (column.getValue().isNamedLikeItsCells()) {
                throw new Ambiguity(
                        "line %d has %s, which may be a column's name or its first value; give --columns if the file has no header, or --header, or a --type for that column"
                                .formatted(layout.skip() + 1, Json.write(column.getKey())));
            }
        }
    }

    /** Whether a column's name could be one of its cells. What the name means is no evidence. */
    private boolean fitsItsColumn(String name, ColumnSurvey survey) {
        var asRow = new CsvLines.Line(0, Map.of(name, name), Optional.empty());
        return survey.isNamedLikeNoValue()
                || options.nulls.contains(name)
                || CsvRows.row(asRow, columns, new Ids.ByLine("")) instanceof Row.Document;
    }

    private CsvLines lines() throws IOException {
        return new CsvLines(layout, options, known.keySet());
    }

    @Override
    public Proposal propose() {
        return new Proposal(types(), known, options::isLeftUnmapped);
    }

    private Map<String, String> types() {
        Map<String, String> types = new LinkedHashMap<>();
        columns.forEach((name, column) -> types.put(name, column.type()));
        return types;
    }

    @Override
    public Map<String, String> columnTypes() throws IOException {
        return new Proposal(types(), Map.of(), options::isLeftUnmapped).types();
    }

    @Override
    public Rows open(Ids ids) throws IOException {
        return new CsvRows(lines(), columns, ids);
    }
}
