package io.cutline.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
    @Test
    void itsQueriesAreAnsweredUntilItIsStoppedAndNoFileStays(@TempDir Path data) throws IOException {
        Path folder = data.resolve("rehearsal");
        Files.writeString(Files.createDirectories(folder.resolve("a-0")).resolve("segments_1"), "left by a crash");
        AtomicInteger asked = new AtomicInteger();

        assertThat(Rehearsal.run(folder, 1000, () -> asked.incrementAndGet() <= 40))
                .isEqualTo(40);
        assertThat(folder).doesNotExist();
    }
}
