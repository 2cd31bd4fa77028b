package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.PageRequest;
import io.cutline.shard.feed.RowDigest;
import io.cutline.shard.feed.ShardFeed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads the changes of a group's shards for a follower, within the node's memory for documents under way. */
record GroupFeed(GroupFiles files, WriteGate gate) {
    private static final int ROWS_OF_A_DIGEST = 8192;
    private static final int BYTES_OF_A_DIGEST = 2 << 20;

    Result survey() {
        return new Result.Standings(
                files.shards().stream().map(shard -> shard.feed().standing()).toList());
    }

    Result digest(Operation.DigestRows rows) {
        // It needs no delete, so none can have been forgotten.
        FeedPosition from = new FeedPosition(rows.afterSeqNo(), rows.atSeqNo(), Long.MAX_VALUE);
        PageRequest request = new PageRequest(rows.shard(), from, rows.atSeqNo(), ROWS_OF_A_DIGEST);
        ShardFeed feed = files.shard(rows.shard()).feed();
        Charges charges = new Charges();
        try {
            ChangePage page = feed.read(request, BYTES_OF_A_DIGEST, charges);
            if (page instanceof ChangePage.Read read && read.changes().isEmpty() && read.unfitBytes() > 0) {
                page = feed.read(request, read.unfitBytes(), charges);
            }
            return page instanceof ChangePage.Read read
                    ? new Result.Digested(
                            Optional.of(RowDigest.of(read.changes())),
                            read.next().afterSeqNo())
                    : new Result.Digested(Optional.empty(), rows.afterSeqNo());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            charges.release();
        }
    }

    Result begin() {
        return new Result.FeedBegun(
                files.shards().stream().map(shard -> shard.feed().beginning()).toList());
    }

    /** The pages stay charged until the reply is ready, even if the caller gives up. */
    <T> CompletableFuture<T> read(Operation.ReadChanges read, Function<Result, CompletableFuture<T>> reply) {
        Charges charges = new Charges();
        try {
            return reply.apply(pages(read, charges))
                    .whenComplete((_, _) -> charges.release())
                    .copy();
        } catch (IOException e) {
            charges.release();
            throw new UncheckedIOException(e);
        } catch (RuntimeException e) {
            charges.release();
            throw e;
        }
    }

    private Result pages(Operation.ReadChanges read, Charges charges) throws IOException {
        List<ChangePage> pages = new ArrayList<>();
        List<Integer> lapsing = new ArrayList<>();
        long usedBytes = 0;
        for (PageRequest request : read.shards()) {
            ShardFeed feed = files.shard(request.shard()).feed();
            ChangePage page = feed.read(request, read.mostBytes() - usedBytes, charges);
            pages.add(page);
            if (page instanceof ChangePage.Read given) {
                usedBytes += given.changes().stream().mapToLong(Change::bytes).sum();
            }
            charges.add(usedBytes - charges.bytes);
            if (read.feed()
                    .filter(name -> feed.kept().isDueToMove(name, request.from()))
                    .isPresent()) {
                lapsing.add(request.shard());
            }
        }
        List<String> lateDates = read.dates().stream()
                .filter(field ->
                        files.shards().stream().anyMatch(shard -> shard.feed().isLate(field)))
                .map(Mapping.Field::name)
                .toList();
        return new Result.Changes(pages, lapsing, lateDates);
    }

    private final class Charges implements MemoryAccount {
        private int bytes;

        @Override
        public void add(long more) {
            int count = Math.toIntExact(more);
            if (count <= 0) {
                gate.releaseRead(-count);
            } else if (!gate.admitRead(count, bytes)) {
                throw ErrorCode.OVERLOADED.error("the shard's leader has too many documents under way");
            }
            bytes += count;
        }

        void release() {
            add(-bytes);
        }
    }
}
