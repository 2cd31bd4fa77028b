package io.cutline.server.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An id is the number of times that its delete gets 429. */
class DeleterTest {
    private final List<String> sent = new ArrayList<>();
    private final List<Duration> pauses = new ArrayList<>();
    private final Deleter deleter =
            new Deleter(deletes -> deletes.stream().map(this::apply).toList(), this::pause, false);
    private int pausesUntilCancelled = Integer.MAX_VALUE;

    private WriteResult apply(Write delete) {
        sent.add(delete.id());
        return Collections.frequency(sent, delete.id()) <= Integer.parseInt(delete.id())
                ? new WriteResult.Failed(ErrorCode.OVERLOADED, "no room")
                : new WriteResult.Applied(WriteResult.Effect.DELETED, new Version(sent.size(), 1, 1));
    }

    private void pause(Duration time) {
        if (pauses.size() == pausesUntilCancelled) {
            throw ErrorCode.CANCELLED.error("cancelled");
        }
        pauses.add(time);
    }

    private void delete(String... ids) {
        deleter.delete(
                "orders",
                Stream.of(ids)
                        .<Write>map(id -> new Write.Delete(id, Optional.empty()))
                        .toList());
    }

    private Stream<String> reported(String... pointers) {
        ObjectNode report = Json.object();
        deleter.addTo(report);
        return Stream.of(pointers).map(pointer -> report.at(pointer).asText());
    }

    @Test
    void onlyWhatWasRefusedIsSentAgainAndEachIsCountedOnce() {
        delete("0", "2", "1");
        assertThat(sent).containsExactly("0", "2", "1", "2", "1", "2");
        assertThat(pauses).map(Duration::toMillis).containsExactly(100L, 200L);
        assertThat(reported("/total", "/deleted", "/batches", "/retries/bulk", "/failures/0/id"))
                .containsExactly("3", "3", "1", "2", "");
    }

    @Test
    void itGivesUpAfterTenRetriesAndNamesWhatIsLeft() {
        assertThatThrownBy(() -> delete("10", "11")).hasMessage("no room");
        assertThat(reported("/deleted", "/retries/bulk", "/failures/0/id", "/failures/0/status"))
                .containsExactly("1", "10", "11", "429");
    }

    @Test
    void nothingIsSentOnceItIsCancelled() {
        pausesUntilCancelled = 1;
        assertThatThrownBy(() -> delete("1", "2")).hasMessage("cancelled");
        assertThat(sent).containsExactly("1", "2", "1", "2");
        assertThat(deleter.deleted()).isOne();
    }
}
