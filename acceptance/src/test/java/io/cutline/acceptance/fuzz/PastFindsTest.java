package io.cutline.acceptance.fuzz;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class PastFindsTest {
    private static Victim victim;

    @BeforeAll
    static void start(@TempDir Path folder) {
        victim = new Victim(folder);
    }

    @AfterAll
    static void stop() {
        victim.close();
    }

    @ParameterizedTest
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    @ValueSource(strings = {"pg", "sql", "http", "ports", "codecs", "values"})
    void noSeedOrPastFindShowsABug(String name) throws IOException {
        Target target = Target.named(name, () -> victim);
        for (String line : Target.corpus(name)) {
            assertThatCode(() -> target.check(Target.unescape(line)))
                    .as("%s", line)
                    .doesNotThrowAnyException();
        }
    }

    /** A change to the log's format would otherwise blind the targets without a sign. */
    @Test
    void anErrorInTheLogIsAFind() {
        LoggerFactory.getLogger(PastFindsTest.class).error("planted by a test");
        assertThatThrownBy(() -> victim.request("GET /", new byte[0])).hasMessageContaining("planted by a test");
    }
}
