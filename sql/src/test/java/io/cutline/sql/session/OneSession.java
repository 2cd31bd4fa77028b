package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.exec.Engine;
import io.cutline.sql.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/** A session on a {@link FakeNode}, which must hold nothing once it is closed. */
abstract class OneSession {
    static final String QUERY = "SELECT count(*) FROM orders";

    final FakeNode node = new FakeNode();
    final SqlService service = node.service();
    final Session session =
            service.open(Map.of("user", "ann", "TimeZone", "Asia/Tokyo", "options", "-c cutline.cache=off"));

    @AfterEach
    void closingFreesEverything() {
        session.close();
        assertThat(node.holdsNothing()).isTrue();
        assertThat(node.memory.used()).isZero();
    }

    Throwable interrupted(Runnable interruption) throws InterruptedException {
        CompletableFuture<?> running = CompletableFuture.runAsync(() -> run(QUERY), Thread::startVirtualThread);
        node.waits.take();
        interruption.run();
        return running.handle((_, failure) -> failure).join();
    }

    Engine.Query lastQuery() {
        return node.queries.getLast();
    }

    /** For each statement its first value, or its tag if it gives no rows. */
    List<Object> run(String statements) {
        List<Object> outcomes = new ArrayList<>();
        session.run(statements).forEachRemaining(result -> {
            try (result) {
                outcomes.add(result.next().map(rows -> rows.row(0).getFirst()).orElse(result.tag(0)));
            }
        });
        return outcomes;
    }

    void fails(String statements, ErrorCode code) {
        assertThatExceptionOfType(CutlineException.class)
                .isThrownBy(() -> run(statements))
                .extracting(CutlineException::code)
                .isEqualTo(code);
    }
}
