package io.cutline.core.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class DurableTest {
    /** It opens as any folder does, and the kernel fails each sync of it. */
    private static final Path UNSYNCABLE = Path.of("/proc/self");

    @Test
    void aFailedSyncOfAFolderIsAnError() {
        assertThatIOException().isThrownBy(() -> Durable.syncFolder(UNSYNCABLE));
    }

    /** An archive takes files, and cannot sync a folder. */
    @Test
    void soIsASecondTryAtAMark(@TempDir Path folder) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(folder.resolve("a.zip"), Map.of("create", "true"))) {
            Path mark = archive.getPath("/mark");
            assertThatIOException().isThrownBy(() -> Durable.mark(mark, true));
            assertThat(mark).exists();
            assertThatIOException().isThrownBy(() -> Durable.mark(mark, true));
        }
    }

    @Test
    void soIsOneThatLuceneAsksFor() throws IOException {
        try (MappedFolder folder = new MappedFolder(UNSYNCABLE)) {
            assertThatIOException().isThrownBy(folder::syncMetaData);
        }
    }
}
