package io.cutline.acceptance.sql;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The random joins again and again, with projections and join indices forced, and writes to every table in between. */
class RepeatedQueriesTest {
    private static final int ROUNDS = Integer.getInteger("cutline.sql.rounds", 5);

    @Test
    void everyAnswerEqualsPostgres() throws IOException, SQLException {
        try (Twins twins = new Twins(Strain.DIVIDED)) {
            for (long seed : Dice.seeds().toArray()) {
                Dice dice = new Dice(seed);
                List<Query> queries = RandomJoinsTest.run(seed, Layout.ORDINARY, twins);
                for (int round = 1; round <= ROUNDS; round++) {
                    change(twins, dice);
                    new Report("repeat " + round + ", seed " + seed, twins.compareInTwoZones(queries))
                            .expect(Comparison.Verdict.WRONG, 0)
                            .expect(Comparison.Verdict.REFUSED, 0);
                }
                LineItemsTest.run(seed, Layout.ORDINARY, twins, 3);
            }
        }
    }

    /** Replaces some rows, and ends each table at a new place. */
    private static void change(Twins twins, Dice dice) throws SQLException {
        List<Table> changed = new ArrayList<>();
        for (Table fresh : RandomTables.generate(dice)) {
            List<List<Object>> old = twins.loaded().get(changed.size()).rows();
            List<List<Object>> rows = new ArrayList<>();
            for (int row = 0; row < fresh.rows().size() && (row < 0.8 * old.size() || dice.percent(90)); row++) {
                rows.add((row < old.size() && dice.percent(85) ? old : fresh.rows()).get(row));
            }
            changed.add(new Table(fresh.name(), fresh.fields(), rows));
        }
        twins.change(changed);
    }
}
