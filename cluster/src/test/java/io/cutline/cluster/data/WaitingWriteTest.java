package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.data.GroupCalls.Request;
import io.cutline.cluster.ticket.Ticket;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.OtherClocks;
import io.cutline.raft.LeaderLog;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that others have passed at its leader goes back to its sender, which alone can tell whether its client still waits. */
class WaitingWriteTest {
    private static final GroupInfo GROUP = new GroupInfo(new UUID(0, 1), 0, 1, List.of("n0"), List.of("n0"));
    private static final int WIDE_BYTES = 2 << 20;

    /** Of one document, which is not wide. */
    private static final int LARGE_BYTES = Shard.WIDE_SOURCE_BYTES - 1000;

    private final ThreadScheduler holds = new ThreadScheduler("holds");
    private final HandClock clock = new HandClock();
    private final ListShard shard = new ListShard();
    private final ChildPool underWay = MemoryPool.alone(MemoryUse.WRITES, 16 << 20);
    private final CompletableFuture<Void> room = new CompletableFuture<>();
    private final AtomicInteger roomsTaken = new AtomicInteger();
    private final AtomicInteger roomsClosed = new AtomicInteger();
    private volatile CompletableFuture<Boolean> quorum = CompletableFuture.completedFuture(true);
    private GroupMachine machine;
    private WriteGate gate;
    private GroupLeader leader;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        shard.reserveRoom = () -> {
            room.join();
            roomsTaken.incrementAndGet();
            return Optional.of(roomsClosed::incrementAndGet);
        };
        Timeline timeline = new Timeline(holds);
        machine = new GroupMachine(
                folder, GROUP, (_, _) -> shard, timeline, GroupMemory.in(MemoryPool.withLimits(Map.of())));
        gate = new WriteGate(folder, underWay);
        leader = new GroupLeader(new Log(), machine, timeline, gate, clock, InstantSource.system(), OtherClocks.NONE);
    }

    @AfterEach
    void close() {
        machine.close();
        holds.close();
    }

    @Test
    void aWideWriteThatWaitedForRoomIsNotLoggedUnlessItComesAgain() {
        waitForRoomWhileAnotherPasses(request("abandoned", WIDE_BYTES));
        clock.advance(Duration.ofSeconds(2));

        assertThat(shard.ids()).containsExactly("later");
        assertThat(roomsClosed).hasValue(1);
        clock.advance(Duration.ofSeconds(8));
        assertThat(shard.ids()).containsExactly("later");
        assertThat(underWay.usedBytes()).isZero();
    }

    @Test
    void aWideWriteThatComesAgainHasTheRoomThatItWaitedFor() {
        Request wide = request("awaited", WIDE_BYTES);
        waitForRoomWhileAnotherPasses(wide);
        assertThat(roomsClosed).hasValue(0);
        assertThat(leader.answer(wide).join()).isInstanceOf(Reply.Done.class);
        clock.advance(Duration.ofSeconds(2));

        assertThat(shard.ids()).containsExactly("later", "awaited");
        assertThat(roomsTaken).hasValue(1);
        assertThat(roomsClosed).hasValue(1);
        assertThat(underWay.usedBytes()).isZero();
    }

    @Test
    void aWideWriteThatWasSentBackNeedsOnlyAConfirmation() {
        Request wide = request("awaited", WIDE_BYTES);
        waitForRoomWhileAnotherPasses(wide);
        assertThat(leader.answer(confirmation(wide, 1)).join()).isInstanceOf(Reply.Done.class);

        assertThat(shard.ids()).containsExactly("later", "awaited");
        assertThat(roomsTaken).hasValue(1);
        assertThat(underWay.usedBytes()).isZero();
    }

    @Test
    void aConfirmationOfAnotherAttemptLogsNothing() {
        Request wide = request("awaited", WIDE_BYTES);
        waitForRoomWhileAnotherPasses(wide);

        assertThat(leader.answer(confirmation(wide, 2)).join())
                .isInstanceOfSatisfying(
                        Reply.SendAgain.class,
                        again -> assertThat(again.reason()).isEqualTo(Reply.SendAgain.Reason.NOT_KEPT));
        assertThat(shard.ids()).containsExactly("later");
        assertThat(underWay.usedBytes()).isZero();
    }

    @Test
    void writesThatWereSentBackGiveUpTheirRoomOnceTheirPlacesHaveLapsed() {
        List<Request> slow = fillWithWritesThatAreSentBack(Duration.ofSeconds(5));
        assertThat(leader.answer(bulk()).join()).isInstanceOf(Reply.Refused.class);

        clock.advance(Duration.ofMillis(100));
        assertThat(leader.answer(bulk()).join()).isInstanceOf(Reply.Done.class);
        assertThat(leader.answer(confirmation(slow.getFirst(), 1)).join()).isInstanceOf(Reply.SendAgain.class);
        assertThat(leader.answer(confirmation(slow.getLast(), 1)).join()).isInstanceOf(Reply.Done.class);
        clock.advance(Duration.ofSeconds(12));
        assertThat(underWay.usedBytes()).isZero();
    }

    @Test
    void aSlowSenderIsSureOfOnlyAPartOfTheRoom() {
        List<Request> slow = fillWithWritesThatAreSentBack(Duration.ofSeconds(1));

        assertThat(leader.answer(bulk()).join()).isInstanceOf(Reply.Done.class);
        assertThat(leader.answer(confirmation(slow.getFirst(), 1)).join()).isInstanceOf(Reply.Done.class);
    }

    @Test
    void writesThatWereSentBackKeepNoLargeDocumentFromBeingRead() {
        fillWithWritesThatAreSentBack(Duration.ofSeconds(5));
        clock.advance(Duration.ofMillis(100));

        assertThat(gate.admitRead(WIDE_BYTES)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWideWriteThatWasSentBackGivesUpItsTurnToAnother(boolean waitsAlready) {
        CompletableFuture<Void> turnEnded = new CompletableFuture<>();
        shard.reserveRoom = () -> Optional.of(() -> turnEnded.complete(null));
        assertThat(leader.answer(withOldTicket(request("slow", WIDE_BYTES), Duration.ofSeconds(3)))
                        .join())
                .isInstanceOf(Reply.SendAgain.class);
        shard.reserveRoom = () -> {
            turnEnded.join();
            return Optional.of(() -> {});
        };

        clock.advance(Duration.ofMillis(waitsAlready ? 400 : 600));
        assertThat(turnEnded).isNotDone();
        CompletableFuture<Reply> sound = leader.answer(request("sound", WIDE_BYTES));
        assertThat(turnEnded.isDone()).isEqualTo(!waitsAlready);
        clock.advance(Duration.ofMillis(200));

        assertThat(turnEnded).isDone();
        assertThat(sound.join()).isInstanceOf(Reply.Done.class);
    }

    /** A sender's first attempt does not say how far away it is. */
    @Test
    void aWideWriteOfASenderThatProvesSlowNeedsOnlyAConfirmation() {
        room.complete(null);
        Request slow = withOldTicket(request("slow", WIDE_BYTES), Duration.ZERO);
        assertThat(leader.answer(slow).join()).isInstanceOf(Reply.SendAgain.class);
        clock.advance(Duration.ofMillis(2400));
        assertThat(roomsClosed).hasValue(1);

        assertThat(leader.answer(confirmation(slow, 1)).join()).isInstanceOf(Reply.Done.class);
        assertThat(underWay.usedBytes()).isZero();
    }

    @Test
    void aWideWriteThatHasGivenUpItsTurnStillNeedsOnlyAConfirmation() {
        room.complete(null);
        Request slow = withOldTicket(request("slow", WIDE_BYTES), Duration.ofMillis(2400));
        assertThat(leader.answer(slow).join()).isInstanceOf(Reply.SendAgain.class);
        clock.advance(Duration.ofMillis(600));
        assertThat(leader.answer(request("other", WIDE_BYTES)).join()).isInstanceOf(Reply.Done.class);
        assertThat(roomsClosed).hasValue(2);
        clock.advance(Duration.ofMillis(1800));

        assertThat(leader.answer(confirmation(slow, 1)).join()).isInstanceOf(Reply.Done.class);
        assertThat(shard.ids()).containsExactly("other", "slow");
        assertThat(roomsTaken).hasValue(3);
        assertThat(roomsClosed).hasValue(3);
        assertThat(underWay.usedBytes()).isZero();
    }

    private List<Request> fillWithWritesThatAreSentBack(Duration roundTrip) {
        List<Request> sent = new ArrayList<>();
        while (underWay.allowanceBytes() - underWay.usedBytes() > LARGE_BYTES + 100) {
            sent.add(withOldTicket(request("slow " + sent.size(), LARGE_BYTES), roundTrip));
            assertThat(leader.answer(sent.getLast()).join()).isInstanceOf(Reply.SendAgain.class);
        }
        return sent;
    }

    private static Request withOldTicket(Request of, Duration roundTrip) {
        var ticket = new Ticket(Ticket.UNHEARD, roundTrip.toNanos());
        return new Request(GROUP.id(), 1, -1, of.operation(), of.expires(), of.stale(), Optional.of(ticket));
    }

    private Request confirmation(Request of, int writeCount) {
        var ticket = new Ticket(((GroupCalls.Leading.Yes) leader.leading()).count(), 0);
        var confirm = new Operation.Confirm(((Operation.Apply) of.operation()).id(), writeCount);
        return new Request(GROUP.id(), 1, -1, confirm, of.expires(), of.stale(), Optional.of(ticket));
    }

    @Test
    void aWideWriteThatSoonFindsRoomIsSentOnce() {
        CompletableFuture<Reply> reply = leader.answer(request("wide", WIDE_BYTES));
        clock.advance(Duration.ofMillis(500));
        room.complete(null);

        assertThat(reply.join()).isInstanceOf(Reply.Done.class);
    }

    @Test
    void noWritePassesOneThatWaitsForAQuorum() {
        CompletableFuture<Boolean> slow = new CompletableFuture<>();
        quorum = slow;
        var _ = leader.answer(request("earlier", 10));
        clock.advance(Duration.ofMillis(500));
        quorum = CompletableFuture.completedFuture(true);
        CompletableFuture<Reply> later = leader.answer(request("later", 10));
        clock.advance(Duration.ofMillis(500));
        slow.complete(true);

        assertThat(later.join()).isInstanceOf(Reply.Done.class);
        assertThat(shard.ids()).containsExactly("earlier", "later");
    }

    private void waitForRoomWhileAnotherPasses(Request wide) {
        CompletableFuture<Reply> reply = leader.answer(wide);
        clock.advance(Duration.ofMillis(1500));
        assertThat(leader.answer(request("later", 10)).join()).isInstanceOf(Reply.Done.class);
        room.complete(null);
        assertThat(reply.join()).isInstanceOf(Reply.SendAgain.class);
    }

    /** It is neither stale nor expired within any test. */
    private static Request request(String id, int bytes) {
        return request(List.of(new Write.Create(id, new byte[bytes])));
    }

    /** Too large for the reserve of small requests. */
    private static Request bulk() {
        return request(
                List.of(new Write.Create("a", new byte[LARGE_BYTES]), new Write.Create("b", new byte[LARGE_BYTES])));
    }

    private static Request request(List<Write> writes) {
        Operation apply =
                new Operation.Apply(UUID.randomUUID(), Mapping.EMPTY, List.of(new WriteEntry.ShardWrites(0, writes)));
        Optional<LeaderTime> end =
                Optional.of(new LeaderTime(1, Duration.ofSeconds(19).toNanos()));
        return new Request(GROUP.id(), 1, -1, apply, end, end, Optional.empty());
    }

    /** The gate has threads of its own, which a simulation does not allow. */
    private static final class HandClock implements Scheduler {
        private record Due(long nanos, Runnable task) {}

        private final AtomicLong nanos = new AtomicLong();
        private final List<Due> timers = new CopyOnWriteArrayList<>();

        void advance(Duration time) {
            long now = nanos.addAndGet(time.toNanos());
            for (Due due : List.copyOf(timers)) {
                if (due.nanos() <= now && timers.remove(due)) {
                    due.task().run();
                }
            }
        }

        @Override
        public long nanoTime() {
            return nanos.get();
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            Due due = new Due(nanos.get() + delay.toNanos(), task);
            timers.add(due);
            return () -> timers.remove(due);
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }
    }

    private final class Log implements LeaderLog {
        private long index;

        @Override
        public RaftReplica.Status status() {
            return new RaftReplica.Status(RaftReplica.Role.LEADER, 1, Optional.empty(), GROUP.members(), -1, -1);
        }

        @Override
        public CompletableFuture<Object> submit(long term, byte[] entry) {
            try {
                return CompletableFuture.completedFuture(machine.apply(new Machine.Position(term, index++), entry));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public CompletableFuture<Boolean> confirmLeadership(long term) {
            return quorum;
        }
    }
}
