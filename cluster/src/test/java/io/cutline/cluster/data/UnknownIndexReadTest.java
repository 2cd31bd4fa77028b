package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnknownIndexReadTest {
    @Test
    void theDoorForReadsKeepsNoNameThatMeansNoIndex(@TempDir Path folder) {
        WriteStory story = new WriteStory(folder, 1, false, List.of());
        try {
            WeakReference<String> name = admitOnce(story);
            System.gc();

            assertThat(name.refersTo(null)).isTrue();
        } finally {
            Reference.reachabilityFence(story);
        }
    }

    private static WeakReference<String> admitOnce(WriteStory story) {
        String name = "x".repeat(1000);
        story.documents.admitReads(name, 1).close();
        return new WeakReference<>(name);
    }
}
