package io.cutline.tools.files;

import java.io.IOException;
import java.util.ArrayList;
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

    /**
     * @param known the types that need no guess
     * @param guessing whether the other columns get a type, or stay text
     */
    CsvFile(CsvLayout layout, FileOptions options, Map<String, String> known, boolean guessing) throws IOException {
        this.layout = layout;
        this.options = options;
        this.known = known;
        Map<String, ColumnSurvey> surveys = survey();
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
                                Optional.ofNullable(known.getOrDefault(name, guessing ? null : "keyword")),
                                layout.delimiter() == ';' ? DecimalMark.COMMA : DecimalMark.POINT,
                                proven.size() == 1 ? Optional.of(proven.getFirst()) : Optional.empty()));
            } catch (Ambiguity e) {
                doubts.add(e.getMessage());
            }
        });
        if (!doubts.isEmpty()) {
            throw new Ambiguity(String.join("\n", doubts));
        }
    }

    private Map<String, ColumnSurvey> survey() throws IOException {
        Map<String, ColumnSurvey> surveys = new LinkedHashMap<>();
        var last = new CsvLines.Line(0, Map.of(), Optional.empty());
        try (CsvLines lines = lines()) {
            lines.names().forEach(name -> surveys.put(name, new ColumnSurvey(name, options)));
            for (var line = lines.next(); line.isPresent(); line = lines.next()) {
                last = line.get();
                for (var cell : last.cells().entrySet()) {
                    surveys.get(cell.getKey()).add(last.number(), cell.getValue());
                }
            }
        }
        if (last.cells().values().stream().map(String::strip).anyMatch(TOTAL.asMatchPredicate())
                && last.cells().keySet().stream()
                        .anyMatch(name -> surveys.get(name).numbers().endWithTheirSum())) {
            throw new Ambiguity("line %d is the total of the lines above it, which would then count twice; take it out"
                    .formatted(last.number()));
        }
        return surveys;
    }

    private CsvLines lines() throws IOException {
        return new CsvLines(layout, options.nulls, known.keySet());
    }

    @Override
    public Proposal propose() {
        Map<String, String> types = new LinkedHashMap<>();
        columns.forEach((name, column) -> types.put(name, column.type()));
        return new Proposal(types, known);
    }

    @Override
    public Rows open(Ids ids) throws IOException {
        return new CsvRows(lines(), columns, ids);
    }
}
