package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.raft.LeaderLog;
import io.cutline.cluster.raft.RaftReplica;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private final Simulation sim = new Simulation(1);
    private final SimNode node = sim.start("a");

    private record LeaderIn(long term) implements LeaderLog {
        @Override
        public RaftReplica.Status status() {
            return new RaftReplica.Status(RaftReplica.Role.LEADER, term, Optional.of("a"), List.of("a"), 0, 0);
        }

        @Override
        public CompletableFuture<Object> submit(long term, byte[] entry) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Boolean> confirmLeadership(long term) {
            return CompletableFuture.completedFuture(true);
        }
    }

    /** An instant that is clear of what came before and of what comes next. */
    private long instant() {
        sim.run(Duration.ofMillis(50));
        long now = node.nanoTime();
        sim.run(Duration.ofMillis(50));
        return now;
    }

    private static Optional<Long> numberAt(Timeline timeline, long instant) {
        return timeline.committedAt(new LeaderIn(2), instant, instant).join().map(vouched -> vouched.seqNos()[0]);
    }

    @Test
    void aNewLeaderVouchesBackToTheLastEntryThatAnEarlierOneMayHaveRevealed() {
        Timeline timeline = new Timeline(node);
        timeline.committed(new long[] {1});
        long beforeLastEntry = instant();
        timeline.committed(new long[] {2});
        long beforeElection = instant();
        timeline.leads(2);
        timeline.committed(new long[] {3});

        assertThat(numberAt(timeline, beforeLastEntry)).isEmpty();
        assertThat(numberAt(timeline, beforeElection)).contains(2L);
    }

    @Test
    void aChildVouchesBackToItsParentsLastEntry() {
        Timeline parent = new Timeline(node);
        long beforeLastEntry = instant();
        parent.committed(new long[] {7});
        long beforeChild = instant();
        Timeline child = new Timeline(node);
        child.committed(new long[] {7});
        child.succeed(parent);

        assertThat(numberAt(child, beforeLastEntry)).isEmpty();
        assertThat(numberAt(child, beforeChild)).contains(7L);
    }
}
