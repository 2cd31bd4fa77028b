package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.access.Caller;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A request is charged by its length, so it must not have a part of itself, or of its answer, made many times over. */
class RepetitionTest {
    @Test
    void aLongKeyIsRefusedBeforeItIsJoinedToTheKeysBelowIt() {
        ObjectNode settings = Json.object();
        settings.putObject("k".repeat(100)).put("below", 1);
        assertThatThrownBy(() -> SettingsJson.parse(settings))
                .hasMessageContaining("is not supported in settings")
                .hasMessageNotContaining("below");
    }

    @Test
    void aColumnThatIsNamedTwiceIsShownOnce() {
        CatTable table = new CatTable("id", "sql");
        table.add(1, "SELECT");
        Request request = new Request(Map.of("h", "sql,id,sql"), new byte[0], null, null, Caller.UNRESTRICTED, false);
        assertThat(table.toReply(request)).isEqualTo(new Reply.Text("text/plain; charset=UTF-8", "SELECT 1\n"));
    }

    @Test
    void aNewIndexsAliasesAreCountedBeforeAnyIsAdded() {
        var request = Json.object();
        var aliases = request.putObject("aliases");
        for (int i = 0; i < 1000; i++) {
            aliases.putObject("a" + i);
        }
        assertThat(IndexDefinition.of("t", List.of(), request).aliases()).hasSize(1000);
        aliases.putObject("more");
        assertThatThrownBy(() -> IndexDefinition.of("t", List.of(), request))
                .hasMessageContaining("may have 1000 aliases");
    }
}
