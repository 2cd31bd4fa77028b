package io.cutline.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeldMappingsTest {
    /** Of fields that are offered, one that clashes with an earlier one is passed over. */
    @ParameterizedTest
    @CsvSource({"x, x.y", "x.y, x"})
    void aGroupsFieldIsOfferedBeforeOneThatClashesWithIt(String held, String found) {
        var own = new Mapping.Field(held, FieldType.LONG);
        var groups = new HeldMappings(Set.of(new Mapping(List.of(own))));

        assertThat(groups.inPlaceOf(List.of(new Mapping.Field(found, FieldType.LONG))))
                .startsWith(own);
    }
}
