package io.cutline.snapshot.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.wire.WireLevel;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It lowers the level of the process")
class RecordsTest {
    /** Its segments would be copied to nodes that cannot read them. */
    @Test
    void aSnapshotOfAHigherLevelWaitsForTheUpgrade() throws IOException {
        byte[] newer = Records.seal(String.class, "newer");
        WireLevel.startProcessAt(WireLevel.OLDEST);
        try {
            assertThat(Records.unseal(String.class, Records.seal(String.class, "own"), "key"))
                    .isEqualTo("own");
            assertThatThrownBy(() -> Records.unseal(String.class, newer, "key")).hasMessageContaining("finish-upgrade");
        } finally {
            WireLevel.ofProcess().raiseTo(WireLevel.NEWEST);
        }
        assertThat(Records.unseal(String.class, newer, "key")).isEqualTo("newer");
    }
}
