package io.cutline.server.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrillTest {
    @TempDir
    Path temp;

    /** A query that fails ends the drill, and the node would stay cold with only a warning to show for it. */
    @Test
    void everyExerciseIsAnsweredAndNothingIsLeftBehind() throws IOException {
        Path folder = temp.resolve("drill");
        assertThat(Drill.run(folder, 300, () -> false)).isEqualTo(300);
        assertThat(folder).doesNotExist();
    }
}
