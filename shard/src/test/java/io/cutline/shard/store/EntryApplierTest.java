package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import org.junit.jupiter.api.Test;

class EntryApplierTest {
    @Test
    void aBugInParsingIsARefusalOfTheDocument() {
        assertThatThrownBy(() -> EntryApplier.failingAlone(() -> Integer.valueOf("x")))
                .isInstanceOfSatisfying(
                        CutlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_DOCUMENT));
    }
}
