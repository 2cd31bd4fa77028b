package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrayValuesTest {
    @ParameterizedTest
    @CsvSource({
        "REAL, 0, -0",
        "REAL_ARRAY, {0}, {-0}",
        "DOUBLE_ARRAY, {0}, {-0}",
        "NUMERIC_ARRAY, {1.0}, {1.00}",
        "INTERVAL_ARRAY, {1 mon}, {30 days}"
    })
    void equalValuesThatPrintDifferentlyHaveSpellingsAndOneHash(Type type, String oneText, String otherText) {
        Object one = TextFormat.parse(type, oneText);
        Object other = TextFormat.parse(type, otherText);
        assertThat(Values.compare(one, other)).isZero();
        assertThat(TextFormat.format(type, one)).isNotEqualTo(TextFormat.format(type, other));
        assertThat(type.hasSpellings()).isTrue();
        assertThat(SeededHash.ofBoxed(one)).isEqualTo(SeededHash.ofBoxed(other));
    }

    @Test
    void arraysThatWereMadeToCollideDoNotInATable() {
        List<SqlArray> arrays = LongStream.range(0, 1000)
                .mapToObj(i -> SqlArray.of(Type.BIGINT, List.of(i, 31 * (1000 - i))))
                .toList();
        assertThat(arrays.stream().map(SqlArray::hashCode).distinct()).hasSize(1);
        assertThat(arrays.stream().map(SeededHash::ofBoxed).distinct()).hasSize(1000);
    }
}
