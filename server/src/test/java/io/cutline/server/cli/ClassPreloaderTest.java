package io.cutline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClassPreloaderTest {
    private final List<String> names =
            IntStream.range(0, 1000).mapToObj(i -> "Class" + i).toList();
    private final List<String> initialised = new ArrayList<>();
    private long queued;
    private long longestQueue;

    @Test
    void theCompilersQueueStaysShort() {
        ClassPreloader.pace(names, this::initialise, this::compileSome, Duration.ofHours(1));

        assertThat(initialised).isEqualTo(names);
        assertThat(longestQueue).isLessThanOrEqualTo(1000);
    }

    @Test
    void aCompilerThatIsStuckDoesNotKeepANodeFromStarting() {
        ClassPreloader.pace(names, this::initialise, () -> 1000, Duration.ofMillis(10));

        assertThat(initialised).isEqualTo(names);
    }

    private void initialise(String name) {
        initialised.add(name);
        queued += 5;
        longestQueue = Math.max(longestQueue, queued);
    }

    private long compileSome() {
        queued = Math.max(0, queued - 200);
        return queued;
    }
}
