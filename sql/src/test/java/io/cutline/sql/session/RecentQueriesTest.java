package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.wire.Codec;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which queries a node keeps, for others to warm up on. */
class RecentQueriesTest extends OneSession {
    @Test
    void anotherNodeReplaysRecentQueriesAndSkipsThoseThatFail() {
        run("SELECT 1; SELECT count(*) FROM orders WHERE buyer_id = 7; SELECT count(*) FROM buyers");
        run("SELECT count(*) FROM orders WHERE status = '" + "x".repeat(20_000) + "'");
        session.execute(session.prepare("SELECT 1 FROM orders WHERE status = $1", List.of()), List.of("open"))
                .next();
        var codec = QueryReplay.RECENT.reply();
        RecentQueries.Samples samples =
                codec.decode(codec.encode(service.recentQueries().samples()));
        assertThat(samples.all()).hasSize(3);

        FakeNode returning = new FakeNode();
        returning.drop("buyers");
        SqlService its = returning.service();
        its.recentQueries().adopt(samples);
        assertThat(its.replay(Duration.ofHours(1), () -> true)).isPositive();
        assertThat(returning.queries.stream()
                        .map(query -> query.params().getFirst().value().toString())
                        .distinct())
                .containsExactlyInAnyOrder("7", "open");
        assertThat(returning.holdsNothing()).isTrue();
        assertThat(its.replay(Duration.ZERO, () -> true)).isZero();
    }

    @Test
    void onlyAQueryThatWasAnsweredIsKeptForReplay() throws InterruptedException {
        session.run(QUERY).next().close();
        node.rowsStall = true;
        assertThat(interrupted(() -> node.pass(Duration.ofMinutes(5)))).hasMessageContaining("statement_timeout");
        assertThat(service.recentQueries().samples().all()).isEmpty();

        node.rowsStall = false;
        run(QUERY);
        assertThat(service.recentQueries().samples().all()).hasSize(1);
    }

    @Test
    void queriesThatAnOlderBuildNotedBeforeTheyRanAreNotReplayed() {
        run(QUERY);
        record OlderSamples(List<RecentQueries.Sample> all, int traffic) {}
        byte[] older = Codec.of(OlderSamples.class)
                .encode(new OlderSamples(service.recentQueries().samples().all(), 1));

        SqlService returning = new FakeNode().service();
        returning.recentQueries().adopt(QueryReplay.RECENT.reply().decode(older));
        assertThat(returning.replay(Duration.ofHours(1), () -> true)).isZero();
    }

    @Test
    void aFloodOfOneShapeLeavesTheOthersAndAllAreForgottenInADay() {
        run("SELECT count(*) FROM buyers");
        for (int i = 0; i < 100; i++) {
            run(QUERY + " WHERE buyer_id = " + i);
        }
        RecentQueries.Samples samples = service.recentQueries().samples();
        assertThat(samples.all()).hasSize(1 + 8);

        node.now = node.now.plus(Duration.ofHours(23));
        assertThat(service.replay(Duration.ofHours(1), () -> true)).isEqualTo(101);
        node.now = node.now.plus(Duration.ofHours(2));
        service.recentQueries().adopt(samples);
        assertThat(service.recentQueries().samples().all()).isEmpty();
    }
}
