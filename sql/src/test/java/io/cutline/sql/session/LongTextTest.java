package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.sql.parse.Lexer;
import org.junit.jupiter.api.Test;

class LongTextTest {
    @Test
    void oneLongLiteralIsChargedBeforeItIsRead() {
        String unterminated = "SELECT '" + "x".repeat(10_000_000);
        assertThatThrownBy(() -> Lexer.statements(unterminated, MemoryAccount.small()))
                .hasMessageContaining("bytes");
    }
}
