package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import io.cutline.sql.parse.Lexer;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CommentedKeysTest extends OneSession {
    private static Optional<String> keyAfter(String comment) {
        return Lexer.read(comment + "\nSELECT 1", _ -> {}).getFirst().cutKey();
    }

    @Test
    void aRemarkOrAStatementThatIsCommentedOutNamesNoKey() {
        assertThat(keyAfter("-- cutline.cut_key='a'")).contains("a");
        assertThat(keyAfter("/* app='x',cutline.cut_key='a' */")).contains("a");
        assertThat(keyAfter("-- /* cutline.cut_key='a' */ SELECT 1;")).isEmpty();
        assertThat(keyAfter("-- connects with -c cutline.cut_key=superset")).isEmpty();
        assertThat(keyAfter("/* connects with -c cutline.cut_key=superset */")).isEmpty();
        fails("/* cutline.cut_key=a */ SELECT 1", ErrorCode.SYNTAX_ERROR);
    }
}
