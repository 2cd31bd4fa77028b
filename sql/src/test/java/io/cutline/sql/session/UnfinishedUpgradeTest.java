package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.access.Caller;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.expr.value.Regex;
import io.cutline.core.wire.WireLevel;
import io.cutline.sql.Accounts;
import io.cutline.sql.Session;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Until an upgrade is finished, what an earlier build would refuse is neither stored nor answered in another way. */
class UnfinishedUpgradeTest {
    private final FakeNode node = new FakeNode();
    private final Session session =
            node.service().with(Accounts.NONE, node::changeViews).open(Map.of(), Caller.UNRESTRICTED);

    @AfterEach
    void finishUpgrade() {
        WireLevel.startProcessAt(WireLevel.NEWEST);
    }

    private void run(String statement) {
        session.execute(session.prepare(statement, List.of()), List.of()).close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
             9 | SELECT status FROM orders ORDER BY 1 FETCH FIRST 1 ROW WITH TIES
             9 | SELECT unaccent(status) FROM orders
             9 | SELECT unaccent('é')
             9 | SELECT status FROM orders WHERE created_at::time < '12:00'
             9 | SELECT status FROM orders WHERE status % 'open'
             9 | SELECT _source::jsonb ->> 'a' AS a FROM orders
             9 | SELECT value::text FROM json_array_elements('[1]')
             9 | SELECT json_build_array(1)::text
             9 | SELECT random()
             9 | SELECT current_setting('app.x', true)
             9 | SELECT 'textin'::regproc::int8
             9 | SELECT 1::information_schema.cardinal_number
             9 | SELECT to_date(status, 'IYYY-IW') FROM orders
             9 | SELECT query FROM pg_stat_statements
             9 | SELECT status COLLATE pg_c_utf8 FROM orders
            10 | SELECT status FROM orders GROUP BY 1 HAVING random() < 0.5
            10 | SELECT t FROM generate_series(1, 2) t(n)
            10 | SELECT time '10:00' + '1 hour' AS later
            """)
    void aViewWaitsForTheLevelOfWhatItUses(int level, String query) {
        WireLevel.startProcessAt(level - 1);
        assertThatThrownBy(() -> run("CREATE VIEW v AS " + query)).hasMessageContaining("needs wire level " + level);
        assertThat(node.state().views()).isEmpty();

        WireLevel.startProcessAt(level);
        run("CREATE VIEW v AS " + query);
    }

    @Test
    void otherViewsNeedNotWait() {
        WireLevel.startProcessAt(8);
        run("CREATE VIEW v AS SELECT lower(status) AS random, to_date(status, 'YYYY-MM-DD') FROM orders LIMIT 1");
        run("CREATE VIEW w AS SELECT relname::text FROM pg_class");
        assertThat(node.state().views()).containsOnlyKeys("v", "w");
    }

    @Test
    void unicodesLettersAreNotTakenForThoseOfAscii() {
        WireLevel.startProcessAt(8);
        assertThatThrownBy(() -> run("SELECT lower(status COLLATE pg_c_utf8) FROM orders"))
                .hasMessageContaining("needs wire level 9");
        assertThatThrownBy(() -> Regex.compile("müller", Letters.inForce(), true, _ -> {}))
                .hasMessageContaining("needs wire level 9");
        assertThat(Regex.compile("müller", Letters.inForce(), false, _ -> {}).isIn("müller"))
                .isTrue();
    }
}
