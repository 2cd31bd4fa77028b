package io.cutline.core.disk;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class DurableTest {
    /** It opens as any folder does, and the kernel fails each sync of it. */
    private static final Path UNSYNCABLE = Path.of("/proc/self");

    @Test
    void aFailedSyncOfAFolderIsAnError() {
        assertThatIOException().isThrownBy(() -> Durable.syncFolder(UNSYNCABLE));
    }

    @Test
    void soIsOneThatLuceneAsksFor() throws IOException {
        try (MappedFolder folder = new MappedFolder(UNSYNCABLE)) {
            assertThatIOException().isThrownBy(folder::syncMetaData);
        }
    }
}
