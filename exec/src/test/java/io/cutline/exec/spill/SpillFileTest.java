package io.cutline.exec.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
    private static final Spill.Limits LIMITS = new Spill.Limits(1 << 20, 1 << 20, 0);
    private static final Batch ROWS = new Batch(3, List.of(Vector.of(Type.TEXT, Arrays.asList("one", null, "three"))));

    @TempDir
    Path folder;

    @Test
    void aChangeToAnyByteIsSeen() throws IOException {
        Path path = Files.createFile(folder.resolve("file"));
        try (Spill spill = new SpillFolder(folder.resolve("spill")).forQuery(LIMITS)) {
            Files.createDirectory(folder.resolve("spill"));
            SpillRun run = spill.adopt(FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE))
                    .newRun();
            run.add(ROWS);
            assertThat(run.read(0).row(2)).containsExactly("three");
            byte[] sound = Files.readAllBytes(path);
            for (int i = 0; i < sound.length; i++) {
                byte[] damaged = sound.clone();
                damaged[i] ^= 1;
                Files.write(path, damaged);
                assertThatThrownBy(() -> run.read(0)).hasMessageContaining("damaged");
            }
            Files.write(path, Arrays.copyOf(sound, sound.length - 1));
            assertThatThrownBy(() -> run.read(0)).hasMessageContaining("temporary file");
        }
    }

    @Test
    void theBudgetCountsOnlyFilesThatAreOpen() {
        SpillFolder node = new SpillFolder(folder.resolve("spill"));
        try (Spill spill = node.forQuery(new Spill.Limits(1 << 20, 40, 0))) {
            for (int i = 0; i < 10; i++) {
                try (SpillFile file = spill.newFile()) {
                    file.newRun().add(ROWS);
                }
            }
            SpillRun run = spill.newFile().newRun();
            assertThatThrownBy(() -> Collections.nCopies(10, ROWS).forEach(run::add))
                    .hasMessageContaining("cutline.query_spill");
        }
        assertThat(node.bytes()).isZero();
        assertThat(folder.resolve("spill")).isEmptyDirectory();
    }

    @Test
    void aStartDeletesWhatACrashLeft() throws IOException {
        Path left =
                Files.createFile(Files.createDirectory(folder.resolve("spill")).resolve("left"));
        assertThat(new SpillFolder(folder.resolve("spill")).bytes()).isZero();
        assertThat(left).doesNotExist();
    }
}
