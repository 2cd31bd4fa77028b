package io.cutline.tools.files;

import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A table of text, whose every row has been seen before any is given a type. */
final class CsvFile implements DataFile {
    private final CsvLayout layout;
    private final FileOptions options;
    private final Map<String, String> known;
    private final Map<String, CsvColumn> columns = new LinkedHashMap<>();

    /** The columns that the index fills from another of the file's, with that other. {@code COPY} writes both. */
    private final Map<String, String> subFields = new HashMap<>();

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
            if (subFields.containsKey(name)) {
                columns.put(name, CsvColumn.leftOut(known.get(name)));
                return;
            }
            try {
                columns.put(
                        name,
                        survey.settle(
                                layout.delimiter() == ';' ? DecimalMark.COMMA : DecimalMark.POINT,
                                proven.size() == 1 ? Optional.of(proven.getFirst()) : Optional.empty()));
            } catch (Ambiguity e) {
                if ((mapsAll && !options.isLeftUnmapped(name)) || known.containsKey(name)) {
                    doubts.add(e.getMessage());
                }
                columns.put(name, CsvColumn.ofText("keyword"));
            }
        });
        if (doubts.isEmpty() && surveys.values().stream().anyMatch(ColumnSurvey::hasCells)) {
            options.dates.forEach(option -> doubtAbout(option, surveys).ifPresent(doubts::add));
        }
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

    /** A format must serve some column. Several may share a unit to count by only if their numbers are of one size. */
    private Optional<String> doubtAbout(DateOption option, Map<String, ColumnSurvey> surveys) {
        List<String> served = columns.keySet().stream()
                .filter(name -> FieldSpec.of(columns.get(name).type()).isDate())
                .filter(name -> option.column()
                        .map(own -> own.equals(name)
                                && options.dateFormatOf(name).orElseThrow().equals(option.spelling()))
                        .orElseGet(
                                () -> surveys.get(name).dates().givenThatFit().contains(option.spelling())))
                .toList();
        if (served.isEmpty()) {
            return Optional.of(option.doesNothing());
        }
        long sizes = served.stream()
                .map(name -> surveys.get(name).dates().mostDigits())
                .distinct()
                .count();
        return option.spelling().countsUnits() && sizes > 1
                ? Optional.of("the dates in %s may count different units; give each its own, as in %s"
                        .formatted(
                                String.join(" and ", served),
                                DateOption.naming(
                                        served.getFirst(), option.spelling().pattern())))
                : Optional.empty();
    }

    private Map<String, ColumnSurvey> survey() throws IOException {
        Map<String, ColumnSurvey> surveys = new LinkedHashMap<>();
        Totals totals;
        try (CsvLines lines = lines()) {
            totals = new Totals(lines.names(), name -> surveys.get(name).numbers());
            lines.names()
                    .forEach(name -> surveys.put(
                            name,
                            new ColumnSurvey(name, Optional.ofNullable(known.get(name)), options, layout.missing())));
            surveys.keySet()
                    .forEach(name -> parentOf(name)
                            .filter(surveys::containsKey)
                            .ifPresent(parent -> subFields.put(name, parent)));
            for (var line = lines.next(); line.isPresent(); line = lines.next()) {
                requireSubFieldsAgree(line.get());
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

    private Optional<String> parentOf(String name) {
        String outer = name.substring(0, Math.max(0, name.lastIndexOf('.')));
        return Optional.of(outer)
                .filter(_ -> known.containsKey(name)
                        && known.containsKey(outer)
                        && !known.get(outer).matches("nested|object"));
    }

    /** Only text is sure to be spelled alike in both. */
    private void requireSubFieldsAgree(CsvLines.Line line) throws Ambiguity {
        for (var each : subFields.entrySet()) {
            String own = line.cells().get(each.getKey());
            String parent = line.cells().get(each.getValue());
            if (own != null
                    && !own.equals(parent)
                    && (parent == null
                            || Stream.of(each.getKey(), each.getValue())
                                    .allMatch(name ->
                                            known.get(name).matches("keyword|wildcard|text|match_only_text")))) {
                throw new Ambiguity("%s, which the index fills from %s, and that has another value; take the column out"
                        .formatted(new Cell(line.number(), each.getKey(), own), each.getValue()));
            }
        }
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
    public Map<String, String> columnTypes(Predicate<String> isSettled) throws IOException {
        return new Proposal(types(), Map.of(), options::isLeftUnmapped).types();
    }

    @Override
    public Rows open(Ids ids) throws IOException {
        return new CsvRows(lines(), columns, ids);
    }
}
