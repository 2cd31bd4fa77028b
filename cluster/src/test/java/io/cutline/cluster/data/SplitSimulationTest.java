package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.SplitStory.Bug;
import io.cutline.simulation.Seeds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Splits under crashes, power cuts, old and empty disks, pauses and partitions, at each of their steps. */
class SplitSimulationTest {
    @TempDir
    Path folder;

    private final LongAdder groups = new LongAdder();
    private final LongAdder vouchedForParents = new LongAdder();
    private final LongAdder vouchedForChildren = new LongAdder();
    private final LongAdder stories = new LongAdder();

    private Optional<String> run(long seed, Bug bug) {
        try {
            SplitStory story = new SplitStory(seed, bug, folder.resolve("seed " + seed));
            Optional<String> violation = story.run();
            groups.add(story.groupCount());
            vouchedForParents.add(story.vouchedInSplits[0]);
            vouchedForChildren.add(story.vouchedInSplits[1]);
            stories.increment();
            return violation;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void noWriteIsLostOrDoubledNoCutTearsAndTheIndexRecovers() {
        Seeds.run(60, 400, seed -> assertThat(run(seed, Bug.NONE)).isEmpty());
        System.out.printf("%d stories ended with %d groups%n", stories.sum(), groups.sum());
        assertThat(groups.sum()).as("groups at the ends").isGreaterThanOrEqualTo(stories.sum() / 10 * 30);
        System.out.printf(
                "Sealed groups were vouched for %s times, and new children %s%n",
                vouchedForParents, vouchedForChildren);
        assertThat(List.of(vouchedForParents.sum(), vouchedForChildren.sum()))
                .as("instants that were vouched for in the middle of a split")
                .allMatch(count -> count > stories.sum());
    }

    @ParameterizedTest
    @CsvSource({
        "TRUSTED_FROM_DISK,replaced",
        "OUTCOMES_NOT_INHERITED,twice",
        "SEALED_PARENT_VOUCHES,torn",
        "PARENT_TRUSTS_ITS_OWN_METADATA,torn",
        "OPEN_CHILD_REPORTS_ITS_FIRST_TERM,torn",
        "FINISHED_WITHOUT_A_MAJORITY,recover"
    })
    void aPlantedBugIsCaught(Bug bug, String symptom) {
        Optional<String> violation = LongStream.range(0, 1000)
                .mapToObj(seed ->
                        run(seed, bug).filter(what -> what.contains(symptom)).map(what -> "seed " + seed + ": " + what))
                .flatMap(Optional::stream)
                .findFirst();
        System.out.println(
                bug + ": " + violation.orElse("not caught").lines().findFirst().orElseThrow());
        assertThat(violation).isPresent();
    }
}
