package io.cutline.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AgentTest {
    /** When this fails, the code that a bug breaks has changed, and the bug must follow it. */
    @ParameterizedTest
    @EnumSource
    void everyBugCanStillBePlanted(PlantedBug bug) throws IOException {
        assertThat(Agent.plant(bug.standIns))
                .isNotEmpty()
                .allSatisfy(changed -> assertThat(ClassFile.of().verify(changed.getDefinitionClassFile()))
                        .isEmpty());
    }

    @Test
    void aCallThatIsGoneIsAnError() {
        assertThatThrownBy(() -> Agent.plant(List.of(Stale.class))).hasMessageContaining("no longer makes the call");
    }

    static final class Stale {
        private Stale() {}

        @StandIn(in = Agent.class)
        static int length(String text) {
            return 0;
        }
    }
}
