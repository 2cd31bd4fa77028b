package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.plan.logical.Plan;
import org.junit.jupiter.api.Test;

class NumberTriesTest {
    private final NumberTries tries = new NumberTries();
    private final Plan statement = Plans.scan("orders", 1);

    @Test
    void afterADeclineOneQueryAtATimeTriesUntilOneIsServed() {
        tries.noteDeclined(statement);

        assertThat(tries.mayTry(statement, "first")).isTrue();
        assertThat(tries.mayTry(statement, "second")).isFalse();
        tries.leave("second");
        assertThat(tries.mayTry(statement, "third")).isFalse();
        assertThat(tries.mayTry(Plans.scan("orders", 2), "other")).isTrue();

        tries.leave("first");
        assertThat(tries.mayTry(statement, "fourth")).isTrue();
        tries.noteServed(statement);
        assertThat(tries.mayTry(statement, "fifth")).isTrue();
    }
}
