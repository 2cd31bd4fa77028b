package io.cutline.server.reshape;

import io.cutline.cluster.ClusterNode;
import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.write.FeedCalls;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.WireLevel;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.cut.ReadView;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.ReshapeChange;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.feed.ChangeFeed;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.RereadDates;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.KeptDeletes;
import io.cutline.shard.feed.RowDigest;
import io.cutline.shard.feed.ShardStanding;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster, for one driver. */
final class ClusterReshapeHost implements ReshapeHost {
    /** That of a reshape which began at wire level 9. */
    private static final String EARLIER_FEED = "cutline.reshape";

    private static final Logger LOG = LoggerFactory.getLogger(ClusterReshapeHost.class);
    private static final int CHANGES_IN_A_PAGE = 50_000;

    private final ClusterNode node;
    private final Cuts cuts;
    private final FeedCalls calls;
    private final ChangeFeed feed;
    private final FollowerWarmer warmer;

    /** Of the index that was read last. */
    private Optional<EarlierDates> earlierDates = Optional.empty();

    /**
     * The rows that were written below wire level 8, and whose dates go by other zone rules than a copy's would.
     *
     * @param belowSeqNos by shard
     * @param guessing the fields of dates that no shard has mapped late
     */
    private record EarlierDates(
            UUID index, Mapping mapping, RereadDates reread, long[] belowSeqNos, Mapping guessing) {}

    ClusterReshapeHost(ClusterNode node, Cuts cuts, FollowerWarmer warmer) {
        this.node = node;
        this.cuts = cuts;
        this.warmer = warmer;
        calls = node.documents().feedCalls();
        feed = new ChangeFeed(calls, cuts);
    }

    @Override
    public ClusterState state() {
        return node.catalog().state();
    }

    @Override
    public ClusterState sync() {
        return node.catalog().sync().join();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(
                        delay.toNanos(),
                        TimeUnit.NANOSECONDS,
                        Thread.ofPlatform().name("reshape-timer").daemon()::start)
                .execute(task);
    }

    @Override
    public long change(ReshapeChange change) {
        long version = node.metadata().submit(new Command.ChangeReshape(change)).join();
        if (state().version() < version) {
            node.metadata().syncPatiently().join();
        }
        switch (change) {
            case ReshapeChange.Claim claim ->
                LOG.info("This node drives the reshape of index [{}], in turn {}", claim.index(), version);
            case ReshapeChange.Advance step
            when step.from() != step.to() -> LOG.info("The reshape of index [{}] is {}", step.index(), step.to());
            case ReshapeChange.Switch done -> LOG.info("Index [{}] has been switched", done.index());
            case ReshapeChange.Discard done -> LOG.info("The former index of [{}] is being deleted", done.index());
            default -> {}
        }
        return version;
    }

    @Override
    public void setSeal(IndexInfo index, long turn, boolean closed) {
        calls.setSeal(index, turn, closed).join();
    }

    @Override
    public List<ShardStanding> survey(IndexInfo index) {
        return index.groups().stream().map(group -> calls.survey(index, group)).toList().stream()
                .flatMap(call -> call.join().stream())
                .toList();
    }

    @Override
    public List<ChangePage.Read> read(IndexInfo index, List<FeedPosition> from, long[] seqNos, boolean holdsDeletes) {
        if (earlierDates
                .filter(known ->
                        known.index().equals(index.uuid()) && known.mapping().equals(index.mapping()))
                .isEmpty()) {
            earlierDates = Optional.of(earlierDatesOf(index, seqNos));
        }
        return feed.readThrough(
                index, from, seqNos, Optional.of(feedOf(index)).filter(_ -> holdsDeletes), CHANGES_IN_A_PAGE);
    }

    private EarlierDates earlierDatesOf(IndexInfo index, long[] seqNos) {
        long[] below = new long[seqNos.length];
        if (index.mapping().fields().stream().anyMatch(RereadDates::holdsDates)) {
            var pages = IntStream.range(0, below.length)
                    .mapToObj(shard -> node.documents().tombstones(index, shard, Long.MAX_VALUE, 1))
                    .toList();
            Arrays.setAll(
                    below,
                    shard -> Math.min(pages.get(shard).join().shippedZonesFrom().orElseThrow(), seqNos[shard] + 1));
        }
        return new EarlierDates(
                index.uuid(), index.mapping(), new RereadDates(index.mapping()), below, guessingIn(index));
    }

    private Mapping guessingIn(IndexInfo index) {
        List<Mapping.Field> dates = Lists.filter(index.mapping().fields(), RereadDates::holdsDates);
        var question = new Operation.ReadChanges(List.of(), 0, Optional.empty(), dates);
        Set<String> late = index.groups().stream()
                .filter(_ -> !dates.isEmpty())
                .map(group -> calls.read(index, group, question))
                .toList()
                .stream()
                .flatMap(call -> call.join().lateDates().stream())
                .collect(Collectors.toSet());
        return new Mapping(Lists.filter(dates, field -> !late.contains(field.name())));
    }

    @Override
    public Mapping guessingFields() {
        return earlierDates.orElseThrow().guessing();
    }

    @Override
    public Optional<String> describeDrift(IndexInfo index, int shard, Change change) {
        EarlierDates earlier = earlierDates.orElseThrow();
        return change.seqNo() >= earlier.belowSeqNos()[shard]
                ? Optional.empty()
                : change.source()
                        .flatMap(earlier.reread()::firstThatMoves)
                        .map(field -> "field [" + field
                                + "] was read by earlier rules of time zones: write the document again");
    }

    @Override
    public List<WriteResult> write(IndexInfo index, List<Write> writes) {
        return node.documents().write(index, writes).join();
    }

    @Override
    public void releaseDeletes(IndexInfo index) {
        feed.release(index, feedOf(index));
    }

    private static String feedOf(IndexInfo holder) {
        return holder.reshape()
                                .filter(reshape ->
                                        reshape.terms().changedFields().isEmpty())
                                .isEmpty()
                        && WireLevel.allows(10)
                ? KeptDeletes.OF_A_RESHAPE
                : EARLIER_FEED;
    }

    @Override
    public void atHeldNumbers(IndexInfo index, Consumer<long[]> work) {
        try (CutLease lease = cuts.acquire(ReadView.toCopy(List.of(index))).join()) {
            work.accept(lease.cut().seqNos(index));
        }
    }

    /** As many shards at once as the index has leaders' nodes, so that it takes about one core of each. */
    @Override
    public RowDigest digest(IndexInfo index, long[] seqNos) {
        Queue<Integer> left = IntStream.range(0, seqNos.length)
                .boxed()
                .sorted(Comparator.comparingInt(
                        shard -> shard - index.groupOf(shard).firstShard()))
                .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
        long lanes = index.groups().stream()
                .map(group -> group.target().getFirst())
                .distinct()
                .count();
        return Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> digestEach(index, seqNos, left), Thread::startVirtualThread))
                .limit(lanes)
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .reduce(RowDigest.NONE, RowDigest::plus);
    }

    private RowDigest digestEach(IndexInfo index, long[] seqNos, Queue<Integer> left) {
        RowDigest sum = RowDigest.NONE;
        try {
            for (Integer shard = left.poll(); shard != null; shard = left.poll()) {
                for (long after = -1; after < seqNos[shard]; ) {
                    var part = calls.digest(index, new Operation.DigestRows(shard, after, seqNos[shard]))
                            .join();
                    sum = sum.plus(part.digest()
                            .orElseThrow(() -> ErrorCode.CUT_UNAVAILABLE.error(
                                    "the check has lost its cut, and will begin again")));
                    after = part.throughSeqNo();
                }
            }
            return sum;
        } catch (RuntimeException e) {
            left.clear();
            throw e;
        }
    }

    @Override
    public CompletableFuture<Void> warm(IndexInfo follower, long documents) {
        return warmer.warm(follower, documents);
    }
}
