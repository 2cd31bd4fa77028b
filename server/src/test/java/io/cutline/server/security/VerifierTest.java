package io.cutline.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifierTest {
    @ParameterizedTest
    @ValueSource(strings = {"\u00ad\u00ad\u00ad\u00ad\u00ad\u00ad\u00ad\u00ad", "copied from\u200b a page"})
    void aPasswordThatSomeClientCouldNotUseIsRefused(String password) {
        assertThatThrownBy(() -> Verifier.of(password)).isInstanceOf(CutlineException.class);
        assertThat(Verifier.of("a password").matches(password)).isFalse();
    }
}
