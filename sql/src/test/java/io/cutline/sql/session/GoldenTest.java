package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.expr.value.Zone;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.bind.StatementZones;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.SqlException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The files in {@code src/test/golden}: each line that begins with "> " is a query, followed by its plan or its error.
 * Run with {@code -Dcutline.golden.update=true} to rewrite them, and read the difference.
 */
class GoldenTest {
    private final FakeNode node = new FakeNode();

    @ParameterizedTest
    @ValueSource(strings = {"workload", "rewrites", "subqueries", "syntax", "errors"})
    void everyQueryGivesWhatIsWrittenBelowIt(String name) throws IOException {
        node.create("logs-2025", "value long, user.name keyword, userId keyword");
        Path file = Path.of("src/test/golden", name + ".txt");
        String expected = Files.readString(file);
        String actual = expected.lines()
                .filter(line -> line.startsWith("# ") || line.startsWith("> "))
                .map(line -> line + "\n" + (line.startsWith("> ") ? outcome(line.substring(2)) + "\n" : ""))
                .collect(Collectors.joining());
        // Saves editing the files by hand, which is nothing to measure. It is off because the test then checks
        // nothing. Turn it on when plans are meant to change. See journal/planner.md.
        if (Boolean.getBoolean("cutline.golden.update")) {
            Files.writeString(file, actual);
        } else {
            assertThat(actual.lines())
                    .containsExactlyElementsOf(expected.lines().toList());
        }
    }

    private String outcome(String query) {
        try {
            Compiled compiled = Compiled.of(
                    Lexer.statements(query).getFirst(),
                    List.of(),
                    new StatementZones(Zone.UTC),
                    node.state(),
                    BaseTables.NONE,
                    false,
                    _ -> {});
            return "gives " + Lists.map(compiled.columns(), column -> column.name() + " " + column.type())
                    + (compiled.parameterTypes().isEmpty() ? "" : " of " + compiled.parameterTypes())
                    + "\n" + PlanText.of(compiled.plan());
        } catch (SqlException e) {
            return " ".repeat(e.position(query) + 1) + "^\n" + e.code().sqlState() + " " + e.getMessage() + "\n"
                    + e.hint().map(hint -> hint + "\n").orElse("");
        }
    }
}
