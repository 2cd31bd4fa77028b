package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fault check, with each fault dealt just as an index is sealed for its switch. It judges no speed. */
class ReshapeFaultsTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @Test
    void noPromiseIsBrokenAcrossSwitches() throws Exception {
        String options = "--no-timing --beside reshapes --faults kill@metadata-leader,pause,partition,kill-all";

        assertThat(FaultCheck.run(dir, options, 0, Map.of())).containsPattern("\nReshapes +kept .*switches");
    }
}
