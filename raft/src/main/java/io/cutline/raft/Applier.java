package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;

/**
 * Ratis's state machine: puts parts together and hands them to the {@link Machine}. It never throws at Ratis, whose
 * shutdown can hang on that. It fails the replica instead, and ignores what follows.
 */
final class Applier extends BaseStateMachine {
    /** A trim looks at every file of the log. */
    private static final int BYTES_BETWEEN_TRIMS = 64 << 10;

    private final Wiring wiring;
    private final Supplier<RaftLog> log;
    private final LogCache cache;
    /** Where the earlier parts of an entry are in the log. They are read again, since every group may be halfway through one. */
    private final EntryParts<Long> parts = new EntryParts<>(LogEntryProto::getIndex);

    private boolean halted;
    private long untrimmedBytes;
    private volatile long appliedIndex;
    private volatile Machine.Position durable;

    /** @param appliedIndex how far an earlier run took the machine, which may be past what is durable */
    Applier(Wiring wiring, Machine.Position durable, long appliedIndex, Supplier<RaftLog> log, LogCache cache) {
        this.wiring = wiring;
        this.log = log;
        this.cache = cache;
        this.durable = durable;
        this.appliedIndex = Math.max(appliedIndex, durable.index());
        setLastAppliedTermIndex(TermIndex.valueOf(durable.term(), durable.index()));
    }

    long appliedIndex() {
        return appliedIndex;
    }

    Machine.Position durable() {
        return durable;
    }

    /** Ratis reads this position several times as it starts, and must find it unchanged, so it moves only here. */
    void refreshDurable() {
        durable = wiring.machine().durable();
    }

    /** Once this returns, the machine is given no more entries. */
    synchronized void halt() {
        halted = true;
    }

    @Override
    public SnapshotInfo getLatestSnapshot() {
        Machine.Position position = durable;
        return position.index() < 0 ? null : new FileListSnapshotInfo(List.of(), position.term(), position.index());
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        RaftClientRequest request = transaction.getClientRequest();
        CompletableFuture<Object> outcome = request != null && request.getMessage() instanceof EntryChunk part
                ? part.outcome()
                : new CompletableFuture<>();
        LogEntryProto entry = transaction.getLogEntry();
        Runnable reply = apply(entry, outcome);
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        reply.run();
        untrimmedBytes += entry.getSerializedSize();
        if (untrimmedBytes >= BYTES_BETWEEN_TRIMS) {
            untrimmedBytes = 0;
            cache.trimBefore(entry.getIndex());
        }
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Gives back the step that tells the submitter, to be run outside the lock. */
    private synchronized Runnable apply(LogEntryProto entry, CompletableFuture<Object> outcome) {
        if (!EntryChunk.isOfItsTerm(entry)) {
            return () -> outcome.completeExceptionally(new NotAppended(ErrorCode.UNAVAILABLE, "the term has changed"));
        }
        if (!parts.add(entry) || halted || entry.getIndex() <= appliedIndex) {
            return () -> {};
        }
        try {
            wiring.folder().markApplied(entry.getIndex(), log.get().getLastCommittedIndex());
            Object result = EntryChunk.has(entry, EntryChunk.MARKER)
                    ? Long.valueOf(entry.getIndex())
                    : wiring.machine()
                            .apply(
                                    new Machine.Position(entry.getTerm(), entry.getIndex()),
                                    parts.bytes(),
                                    () -> join(entry));
            return () -> outcome.complete(result);
        } catch (Throwable failure) {
            halted = true;
            return () -> wiring.fail().accept(failure);
        }
    }

    private byte[] join(LogEntryProto last) throws IOException {
        ByteBuffer whole = ByteBuffer.allocate(parts.bytes());
        for (long index : parts.earlier()) {
            EntryChunk.bodyOf(log.get().get(index)).copyTo(whole);
            cache.trimBefore(index);
        }
        EntryChunk.bodyOf(last).copyTo(whole);
        return whole.array();
    }

    @Override
    public synchronized void notifyTermIndexUpdated(long term, long index) {
        super.notifyTermIndexUpdated(term, index);
        if (!halted) {
            appliedIndex = Math.max(appliedIndex, index);
        }
    }

    @Override
    public synchronized void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
        if (halted) {
            return;
        }
        try {
            wiring.folder()
                    .writeConfiguration(LogEntryProto.newBuilder()
                            .setTerm(term)
                            .setIndex(index)
                            .setConfigurationEntry(voters)
                            .build());
        } catch (IOException e) {
            halted = true;
            wiring.fail().accept(e);
        }
    }

    /** Ratis calls this before each sync of the log, and waits. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            wiring.folder().syncNewSegments(cache.stream(), log.get().getFlushIndex(), index);
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Ratis calls this just before it closes the log, also when it closes itself. */
    @Override
    public void close() {
        cache.stopEviction();
    }

    /** A leader closes its log next, with no call to {@link #close}. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        wiring.fail().accept(cause);
        cache.stopEviction();
    }
}
