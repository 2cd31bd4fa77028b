package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class WholeRowsTest extends OneSession {
    @Test
    void aRowBesideAnUnnamedSubqueryIsRefusedOnlyIfAJoinMayMakeItUp() {
        assertThat(session.prepare("SELECT row_to_json(b) FROM buyers b, (SELECT 1)", List.of())
                        .columns())
                .isPresent();
        fails("SELECT row_to_json(b) FROM (SELECT 1 AS k) LEFT JOIN buyers b ON buyer_id = k", ErrorCode.UNSUPPORTED);
    }
}
