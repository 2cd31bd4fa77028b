package io.cutline.server.feed;

import com.google.common.collect.Maps;
import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.cluster.write.FeedCalls;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.wire.WireLevel;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.cut.ReadView;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.shard.Write;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.PageRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads a page of an index's changes, from all its shards at one cut. Its methods block. */
public final class ChangeFeed {
    private static final Duration MAX_STALENESS = Duration.ofSeconds(30);
    private static final int PAGE_BYTES = 8 << 20;
    private static final int LEAST_BYTES_OF_A_GROUP = 32 << 10;
    private static final int LEAST_BYTES_OF_A_ROUND = PAGE_BYTES / 8;

    /**
     * @param after empty for a first copy
     * @param feed the name under which deletes are to be kept for it, from {@code after} on
     */
    public record Wanted(IndexInfo index, Optional<FeedCursor> after, Optional<String> feed, int mostChanges) {}

    /**
     * @param shards by number
     * @param isWhole whether a follower that has applied it equals the index at the cut
     */
    public record Page(List<ChangePage.Read> shards, FeedCursor next, boolean isWhole, long[] cutSeqNos) {}

    private final FeedCalls calls;
    private final Cuts cuts;

    public ChangeFeed(FeedCalls calls, Cuts cuts) {
        this.calls = calls;
        this.cuts = cuts;
    }

    /** @param charge is told of the bytes of changes before they are asked for, and may refuse them */
    public Page read(Wanted wanted, MetadataView catalog, LongConsumer charge) {
        try {
            return readOnce(wanted, catalog, charge);
        } catch (CutlineException | CompletionException failure) {
            // A first page is of whichever index of a reshape has the name.
            IndexInfo then = wanted.index();
            ClusterState state = catalog.state();
            if (wanted.after().isPresent() || !Followers.hasSwitchedSince(then, state)) {
                throw failure;
            }
            var anew =
                    new Wanted(state.requireIndex(then.name()), Optional.empty(), wanted.feed(), wanted.mostChanges());
            return read(anew, catalog, charge);
        }
    }

    private Page readOnce(Wanted wanted, MetadataView catalog, LongConsumer charge) {
        IndexInfo index = requireReadable(wanted.index());
        FeedCursor from = wanted.after().orElseGet(() -> beginning(index));
        from.requireFits(index);
        var cutWanted = new Cuts.Wanted(
                List.of(index),
                from.cutId(),
                wanted.after().isEmpty(),
                MAX_STALENESS,
                ReadView.leastVersion(index, false));
        try (CutLease lease = cuts.acquire(cutWanted).join()) {
            ReadView view = ReadView.at(lease.cut(), catalog, CompletableFuture::join);
            if (view.state()
                    .current(index)
                    .filter(now -> !now.name().equals(index.name()) || !view.hasNamesOf(now, false))
                    .isPresent()) {
                throw ErrorCode.CUT_UNAVAILABLE.error("[", index.name(), "] has just been reshaped: ask again");
            }
            long[] cut = lease.cut().seqNos(index);
            List<ChangePage.Read> pages = pages(wanted, from.shards(), cut, charge);
            List<FeedPosition> next = pages.stream().map(ChangePage.Read::next).toList();
            boolean isWhole = IntStream.range(0, cut.length)
                    .allMatch(shard -> next.get(shard).afterSeqNo() == cut[shard]);
            return new Page(
                    pages,
                    new FeedCursor(index.uuid(), index.epoch(), lease.cut().id(), next),
                    isWhole,
                    cut);
        }
    }

    /** For a follower that needs no cut. No number may be below that of an earlier call. */
    public List<ChangePage.Read> readThrough(
            IndexInfo index, List<FeedPosition> from, long[] seqNos, Optional<String> feed, int mostChanges) {
        return pages(new Wanted(index, Optional.empty(), feed, mostChanges), from, seqNos, _ -> {});
    }

    /** Ends a named feed's hold on deletes, if it has one. */
    public void release(IndexInfo index, String feed) {
        Write.KeepDeletes end = new Write.KeepDeletes(feed, Optional.empty());
        inEachGroup(
                requireReadable(index), group -> calls.keepDeletes(index, group, byShard(shardsOf(group), _ -> end)));
    }

    private static IndexInfo requireReadable(IndexInfo index) {
        if (!WireLevel.allows(9)) {
            throw ErrorCode.UNSUPPORTED.error(
                    "the feed of changes needs a finished upgrade: cutline admin finish-upgrade");
        }
        if (!index.open()) {
            throw index.notOpen();
        }
        index.requireWhole();
        return index;
    }

    static RuntimeException mustBeginAgain(String why) {
        return ErrorCode.CUT_DOES_NOT_COVER.error(why, ". Empty the copy, and begin again without [after]");
    }

    private FeedCursor beginning(IndexInfo index) {
        List<FeedPosition> shards = inEachGroup(index, group -> calls.begin(index, group)).stream()
                .flatMap(List::stream)
                .toList();
        return new FeedCursor(index.uuid(), index.epoch(), 0, shards);
    }

    /** A backlog counts writes that later ones have replaced, so a shard may leave most of its share unused. The others then get that. */
    private List<ChangePage.Read> pages(Wanted wanted, List<FeedPosition> from, long[] cut, LongConsumer charge) {
        IndexInfo index = wanted.index();
        Map<GroupInfo, Operation.ReadChanges> first =
                byGroup(index, PageShares.first(wanted.mostChanges(), from, cut), PAGE_BYTES, wanted.feed());
        charge.accept(first.values().stream()
                .mapToLong(Operation.ReadChanges::mostBytes)
                .sum());
        List<ChangePage.Read> pages = round(index, first, charge);
        while (true) {
            List<Change> changes =
                    pages.stream().flatMap(page -> page.changes().stream()).toList();
            long roomBytes =
                    PAGE_BYTES - changes.stream().mapToLong(Change::bytes).sum();
            List<PageRequest> further = PageShares.further(wanted.mostChanges() - changes.size(), pages, cut);
            if (roomBytes < LEAST_BYTES_OF_A_ROUND || further.stream().allMatch(each -> each.mostChanges() == 0)) {
                return pages;
            }
            // Only the position that the follower has sent may move its hold.
            List<ChangePage.Read> more = round(index, byGroup(index, further, roomBytes, Optional.empty()), charge);
            pages = IntStream.range(0, cut.length)
                    .mapToObj(joining(pages, more, further))
                    .toList();
        }
    }

    private static IntFunction<ChangePage.Read> joining(
            List<ChangePage.Read> earlier, List<ChangePage.Read> later, List<PageRequest> asked) {
        return shard -> asked.get(shard).mostChanges() == 0
                ? earlier.get(shard)
                : new ChangePage.Read(
                        Stream.concat(earlier.get(shard).changes().stream(), later.get(shard).changes().stream())
                                .toList(),
                        later.get(shard).next(),
                        later.get(shard).unfitBytes());
    }

    /** Each group gets bytes in proportion to the changes that it is asked for. */
    private static Map<GroupInfo, Operation.ReadChanges> byGroup(
            IndexInfo index, List<PageRequest> requests, long roomBytes, Optional<String> feed) {
        long changes = requests.stream().mapToLong(PageRequest::mostChanges).sum();
        return Maps.toMap(index.groups(), group -> {
            List<PageRequest> own = shardsOf(group).stream().map(requests::get).toList();
            long most = own.stream().mapToLong(PageRequest::mostChanges).sum();
            int bytes = most == 0 ? 0 : (int) Math.max(LEAST_BYTES_OF_A_GROUP, roomBytes * most / changes);
            return new Operation.ReadChanges(own, bytes, feed);
        });
    }

    private List<ChangePage.Read> round(
            IndexInfo index, Map<GroupInfo, Operation.ReadChanges> reads, LongConsumer charge) {
        List<PageRequest> requests =
                reads.values().stream().flatMap(read -> read.shards().stream()).toList();
        List<ChangePage.Read> pages = new ArrayList<>();
        inEachGroup(index, group -> read(index, group, reads.get(group))).forEach(pages::addAll);

        // A document that is wider than its group's share would stop its shard for good. One such is read in each
        // round.
        IntStream.range(0, pages.size())
                .filter(shard ->
                        pages.get(shard).changes().isEmpty() && pages.get(shard).unfitBytes() > 0)
                .boxed()
                .max(Comparator.comparing(requests::get, Comparator.comparingInt(PageRequest::mostChanges)))
                .ifPresent(shard -> {
                    int bytes = pages.get(shard).unfitBytes();
                    charge.accept(bytes);
                    var alone = new Operation.ReadChanges(List.of(requests.get(shard)), bytes, Optional.empty());
                    pages.set(
                            shard,
                            read(index, index.groupOf(shard), alone).join().getFirst());
                });
        return pages;
    }

    /** A hold moves only to what the follower has sent back, since it may ask for the same page again. */
    private CompletableFuture<List<ChangePage.Read>> read(
            IndexInfo index, GroupInfo group, Operation.ReadChanges read) {
        return calls.read(index, group, read).thenCompose((Result.Changes result) -> {
            List<ChangePage.Read> pages = result.pages().stream()
                    .map(page -> requireRead(index, page))
                    .toList();
            if (result.dueToMove().isEmpty()) {
                return CompletableFuture.completedFuture(pages);
            }
            IntFunction<Write.KeepDeletes> hold = shard -> new Write.KeepDeletes(
                    read.feed().orElseThrow(),
                    Optional.of(
                            read.shards().get(shard - group.firstShard()).from().sinceMillis()));
            return calls.keepDeletes(index, group, byShard(result.dueToMove(), hold))
                    .thenApply(_ -> pages);
        });
    }

    private static ChangePage.Read requireRead(IndexInfo index, ChangePage page) {
        return switch (page) {
            case ChangePage.Read read -> read;
            case ChangePage.Forgotten _ ->
                throw mustBeginAgain("[" + index.name() + "] no longer keeps the deletes since the position");
            case ChangePage.Unreadable _ ->
                throw ErrorCode.CUT_UNAVAILABLE.error(
                        "a shard of [", index.name(), "] has just changed its leader: ask again");
        };
    }

    private static List<Integer> shardsOf(GroupInfo group) {
        return IntStream.range(group.firstShard(), group.firstShard() + group.shardCount())
                .boxed()
                .toList();
    }

    private static <T> Map<Integer, T> byShard(List<Integer> shards, IntFunction<T> each) {
        return shards.stream().collect(Collectors.toMap(shard -> shard, each::apply));
    }

    /** In the order of the shards. */
    private static <T> List<T> inEachGroup(IndexInfo index, Function<GroupInfo, CompletableFuture<T>> call) {
        List<CompletableFuture<T>> each = index.groups().stream()
                .sorted(Comparator.comparingInt(GroupInfo::firstShard))
                .map(call)
                .toList();
        CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new)).join();
        return each.stream().map(CompletableFuture::join).toList();
    }
}
