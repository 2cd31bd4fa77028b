package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import io.cutline.exec.IdleHolder;
import io.cutline.sql.Prepared;
import io.cutline.sql.Session;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.StatementText;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OneRequestTest extends OneSession {
    private static Caller limited(String name, Limit.Resource resource, long value) {
        return new Caller(
                name,
                () -> Rights.ALL,
                () -> true,
                () -> Map.of(resource, new Limit(resource, value, "small")),
                Audit.NONE);
    }

    @Test
    void aLaterStatementGetsOnlyTheTimeThatIsLeft() throws InterruptedException {
        session.asOneRequest(Duration.ofSeconds(4));
        session.set("statement_timeout", "10s");
        node.nanoTime += Duration.ofSeconds(5).toNanos();
        node.rowsStall = true;
        var results = session.executeTogether(List.of(new Session.Call(session.prepare(QUERY, List.of()), List.of())));
        var running = CompletableFuture.runAsync(results::next, Thread::startVirtualThread);
        node.waits.take();
        node.pass(Duration.ofSeconds(1));
        assertThat(running)
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableThat()
                .withMessageContaining("statement_timeout");
    }

    @Test
    void theTimeoutCoversTheWorkBetweenStatementsAndTheAnswer() {
        Session.RequestLimits limits = session.asOneRequest(Duration.ZERO);
        session.set("statement_timeout", "10s");
        limits.check();
        node.nanoTime += Duration.ofSeconds(10).toNanos();
        assertThatThrownBy(limits::check).hasMessageContaining("statement_timeout");
        assertThat(limits.maySend()).as("to tell of the timeout").isTrue();
        node.nanoTime += Duration.ofSeconds(2).toNanos();
        assertThat(limits.maySend()).isFalse();
    }

    @Test
    void anEvictedAnswerGivesItsMemoryBackAndIsNotSentOn() {
        Session.RequestLimits limits = session.asOneRequest(Duration.ZERO);
        session.chargeParameters(10 << 20);
        assertThat(((IdleHolder) limits).heldBytes()).isGreaterThan(9 << 20);
        ((IdleHolder) limits).evict(ErrorCode.OUT_OF_MEMORY.error("needed"));
        assertThat(node.memory.used()).isZero();
        assertThat(limits.maySend()).isFalse();
    }

    @Test
    void anAnswerCountsAsAnOpenQueryUntilItHasGone() {
        Caller ana = limited("ana", Limit.Resource.CONCURRENT_QUERIES, 1);
        try (Session other = service.open(Map.of(), ana)) {
            try (Session answering = service.open(Map.of(), ana)) {
                answering.asOneRequest(Duration.ZERO).beginAnswer();
                assertThatThrownBy(() -> other.run(QUERY).next()).hasMessageContaining("concurrent_queries");
            }
            other.run(QUERY).next().close();
        }
    }

    @Test
    void aLimitedUsersSessionsTogetherKeepAQuarterOfTheMemoryForQueries() {
        KeptByUsers kept = new KeptByUsers(MemoryPool.alone(MemoryUse.QUERIES, 100 << 20));
        Caller ana = limited("ana", Limit.Resource.QUERY_MEMORY, 4 << 20);
        Caller bo = limited("bo", Limit.Resource.QUERY_MEMORY, 4 << 20);
        try (SessionMemory second = memoryOf(kept, ana);
                SessionMemory others = memoryOf(kept, bo)) {
            try (SessionMemory first = memoryOf(kept, ana)) {
                first.keep("a", taking(20 << 20));
                assertThatThrownBy(() -> second.keep("b", taking(10 << 20))).hasMessageContaining("role [small]");
                assertThatThrownBy(() -> second.setParameters(10 << 20)).hasMessageContaining("role [small]");
                others.keep("c", taking(10 << 20));
            }
            second.keep("b", taking(10 << 20));
        }
    }

    @Test
    void usersWithoutLimitsLeaveRoomForRunningQueriesAndForAnothersStatements() {
        KeptByUsers kept = new KeptByUsers(MemoryPool.alone(MemoryUse.QUERIES, 10 << 20));
        try (SessionMemory first = memoryOf(kept, Caller.UNRESTRICTED);
                SessionMemory second = memoryOf(kept, Caller.UNRESTRICTED);
                SessionMemory others = memoryOf(kept, limited("bo", Limit.Resource.CONCURRENT_QUERIES, 4))) {
            first.keep("a", taking(7600 << 10));
            assertThatThrownBy(() -> second.keep("b", taking(200 << 10))).hasMessageContaining("of all sessions");
            others.keep("c", taking(200 << 10));
            first.release(_ -> true);
            second.keep("b", taking(200 << 10));
        }
    }

    @Test
    void statementsLeaveRoomAlsoWhereOtherUsesHaveTakenMostOfTheLimit() {
        MemoryPool pool = MemoryPool.of(new NodeSettings(Map.of(), 256 << 20, 4));
        ChildPool queries = pool.child(MemoryUse.QUERIES);
        ChildPool dictionaries = pool.child(MemoryUse.COLUMNS);
        dictionaries.addRevoker(_ -> {});
        while (queries.makeRoom(2 * queries.guaranteedBytes())) {
            dictionaries.record(queries.guaranteedBytes() / 100);
        }
        try (SessionMemory memory = memoryOf(new KeptByUsers(queries), Caller.UNRESTRICTED)) {
            memory.keep("a", taking(queries.guaranteedBytes() * 14 / 10));
            assertThatThrownBy(() -> memory.keep("b", taking(queries.guaranteedBytes() * 2 / 10)))
                    .hasMessageContaining("of all sessions");
        }
    }

    private static Prepared taking(long bytes) {
        return new PreparedCommand(
                new Statement.Empty(), new StatementText(List.of(), (int) bytes / 4, Optional.empty()), List.of());
    }

    private SessionMemory memoryOf(KeptByUsers kept, Caller caller) {
        return new SessionMemory(node, Long.MAX_VALUE, () -> 0, kept.shareOf(caller));
    }
}
