package io.cutline.testjob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TestJobTest {
    /** Only a job that names it runs it. */
    static class Sample {
        @Test
        void fails() {
            throw new AssertionError("as\nplanned");
        }

        @Test
        void lacksSomething() {
            abort("no tool");
        }

        @ParameterizedTest
        @ValueSource(ints = {1, 2, 3, 4})
        void hasCases(int number) {
            assertThat(number).isPositive();
        }

        @TestFactory
        Stream<DynamicTest> makesTests() {
            return Stream.of("a", "b")
                    .map(name ->
                            DynamicTest.dynamicTest(name, () -> assertThat(name).hasSize(1)));
        }
    }

    static class Unready {
        @BeforeAll
        static void setUp() {
            assertThat(List.of()).withFailMessage("no cluster").isNotEmpty();
        }

        @Test
        void isNeverReached() {
            throw new AssertionError("reached");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 11})
    void thePartsTogetherRunEachTestOnce(int parts) {
        List<String> all = IntStream.range(0, parts)
                .boxed()
                .flatMap(part -> outcomes(part, parts, Sample.class).stream())
                .toList();
        assertThat(all).doesNotHaveDuplicates().hasSize(8);
        assertThat(all).filteredOn(line -> line.startsWith("passed\t")).hasSize(6);
        assertThat(all).anyMatch(line -> line.matches("failed\t.*fails\\(\\)\t.*as planned"));
        assertThat(all).anyMatch(line -> line.matches("skipped\t.*lacksSomething\\(\\)\t.*no tool"));
    }

    @Test
    void theCasesOfOneTestAreDealtAmongTheParts() {
        for (int part = 0; part < 4; part++) {
            assertThat(outcomes(part, 4, Sample.class))
                    .filteredOn(line -> line.contains("hasCases"))
                    .hasSize(1);
        }
    }

    @Test
    void aClassThatCannotBeSetUpFails() {
        assertThat(outcomes(0, 1, Unready.class)).singleElement().asString().matches("failed\t.*no cluster");
    }

    private static List<String> outcomes(int part, int parts, Class<?> tests) {
        return TestJob.run(part, parts, List.of(tests.getName())).stream()
                .filter(line -> !line.startsWith("seconds"))
                .toList();
    }
}
