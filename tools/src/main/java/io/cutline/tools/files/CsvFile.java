package io.cutline.tools.files;

import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** A table of text, whose every row has been seen before any is given a type. */
final class CsvFile implements DataFile {
    private static final Pattern TOTAL = Pattern.compile("(?i)(grand )?(totals?|sum|summe|gesamt\\w*|totale|totaal):?");

    private final CsvLayout layout;
    private final FileOptions options;
    private final Map<String, String> known;
    private final Map<String, CsvColumn> columns = new LinkedHashMap<>();

    private final Lottery<CsvLines.Line> sample = new Lottery<>();
    private CsvLines.Line last = new CsvLines.Line(0, Map.of(), Optional.empty());
    private boolean hasFaults;

    CsvFile(CsvLayout layout, FileOptions options, Optional<Index> index) throws IOException {
        this.layout = layout;
        this.options = options;
        this.known = index.map(Index::types).orElse(options.types);
        boolean mapsAll = index.map(Index::isDynamic).orElse(true);
        Map<String, ColumnSurvey> surveys = survey();
        boolean namesNoField = Collections.disjoint(known.keySet(), surveys.keySet());
        if (namesNoField && options.columns.isEmpty() && !options.header) {
            requireHeader(surveys);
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
                if (mapsAll || known.containsKey(name)) {
                    doubts.add(e.getMessage());
                }
                columns.put(name, CsvColumn.ofText("keyword"));
            }
        });
        if (!doubts.isEmpty()) {
            throw new Ambiguity(String.join("\n", doubts));
        }
    }

    private Map<String, ColumnSurvey> survey() throws IOException {
        Map<String, ColumnSurvey> surveys = new LinkedHashMap<>();
        try (CsvLines lines = lines()) {
            lines.names().forEach(name -> surveys.put(name, new ColumnSurvey(name, options, layout.missing())));
            for (var line = lines.next(); line.isPresent(); line = lines.next()) {
                last = line.get();
                hasFaults |= last.fault().isPresent();
                long length = 0;
                for (var cell : last.cells().entrySet()) {
                    surveys.get(cell.getKey()).add(last.number(), cell.getValue());
                    length += cell.getValue().length();
                }
                if (length <= Rehearsal.LONGEST_SAMPLED) {
                    sample.offer(last);
                }
            }
        }
        if (last.cells().values().stream().map(String::strip).anyMatch(TOTAL.asMatchPredicate())
                && last.cells().keySet().stream()
                        .anyMatch(name -> surveys.get(name).numbers().endWithTheirSum())) {
            throw new Ambiguity("line %d is the total of the lines above it, which would then count twice; take it out"
                    .formatted(last.number()));
        }
        surveys.computeIfPresent(CsvLines.ROW_LABEL, (_, labels) -> labels.hasCells() ? labels : null);
        return surveys;
    }

    private void requireHeader(Map<String, ColumnSurvey> surveys) throws Ambiguity {
        for (var column : surveys.entrySet()) {
            if (column.getValue().isNamedLikeItsCells()) {
                throw new Ambiguity(
                        "line %d has %s, which may be a column's name or its first value; give --columns if the file has no header, or --header, or a --type for that column"
                                .formatted(layout.skip() + 1, Json.write(column.getKey())));
            }
        }
        if (surveys.keySet().stream().anyMatch(name -> name.length() > 1)
                && surveys.values().stream().anyMatch(ColumnSurvey::hasCells)
                && surveys.values().stream().noneMatch(ColumnSurvey::hasNameOfItsOwn)) {
            throw new Ambiguity(
                    "line %d looks like the lines below it, so it may be the header or the first row; give --header, or --columns if the file has none"
                            .formatted(layout.skip() + 1));
        }
    }

    private CsvLines lines() throws IOException {
        return new CsvLines(layout, options, known.keySet());
    }

    @Override
    public Proposal propose() {
        return new Proposal(types(), known);
    }

    private Map<String, String> types() {
        Map<String, String> types = new LinkedHashMap<>();
        columns.forEach((name, column) -> types.put(name, column.type()));
        return types;
    }

    @Override
    public Map<String, String> columnTypes() throws IOException {
        return new Proposal(types(), Map.of()).types();
    }

    /** The survey was one, unless there are bad rows to count or ids to compare. */
    @Override
    public Rehearsal rehearse(Ids ids, boolean replacing) throws IOException {
        List<Row.Document> sound = sample.kept().stream()
                .map(line -> CsvRows.row(line, columns, ids))
                .filter(Row.Document.class::isInstance)
                .map(Row.Document.class::cast)
                .toList();
        return replacing
                        || hasFaults
                        || sound.isEmpty()
                        || sound.size() < sample.kept().size()
                ? Rehearsal.of(this, ids, replacing)
                : new Rehearsal(last.number(), sound);
    }

    @Override
    public Rows open(Ids ids) throws IOException {
        return new CsvRows(lines(), columns, ids);
    }
}
