package io.cutline.joinindex.classes;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.shard.numbering.ClassCode;
import io.cutline.shard.numbering.ClassRows;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClassIdsTest {
    private static final int CODES = 9;

    @ParameterizedTest
    @CsvSource({"0,5,true", "3,0,false", "3,20,false", "3,400,true", "1,30,true"})
    void sortedIdsRiseWithTheClassesAndEachKeepsItsCodes(int width, int count, boolean isDense) {
        SplittableRandom random = new SplittableRandom(count);
        List<ClassCode> codes = LongStream.range(0, CODES)
                .mapToObj(code -> ClassCode.of(code * 5 % CODES))
                .toList();
        var rows = new ClassRows(
                Stream.generate(() -> codes).limit(width).toList(),
                Stream.generate(() -> random.ints(count, 0, CODES).toArray())
                        .limit(width)
                        .toList());
        ClassIds first = new ClassIds(width, 1 << 20);
        int[] ids = first.intern(rows, count);
        int[] newIds = new int[first.count()];

        ClassIds sorted = first.sorted(newIds);

        assertThat(sorted.intern(rows, count))
                .isEqualTo(Arrays.stream(ids).map(id -> newIds[id]).toArray());
        assertThat(sorted.count()).isEqualTo(isDense ? (int) Math.pow(CODES, width) : first.count());
        for (int id = 1; id < sorted.count(); id++) {
            assertThat(sorted.compare(id - 1, id)).isNegative();
        }
    }
}
