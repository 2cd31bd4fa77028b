package io.cutline.cut.named;

import io.cutline.cluster.ClusterNode;
import io.cutline.cluster.meta.Command;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardPins;
import io.cutline.shard.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** That of a real node. */
final class ClusterPinHost implements PinHost {
    /** For a follower to apply the hold. */
    private static final Duration MOST_LAG = Duration.ofSeconds(5);

    private static final Duration LOOK_EVERY = Duration.ofMillis(10);

    /** A node commits its shards one after another. */
    private static final Duration TIME_TO_SECURE = Duration.ofSeconds(45);

    record Hold(String index, List<Integer> shards, UUID pin) {}

    record Verdict(boolean secured) {}

    private static final Rpc<Hold, Verdict> SECURE = Rpc.of("cut.secure", Rpc.Lane.BULK, Hold.class, Verdict.class);

    private final ClusterNode node;

    ClusterPinHost(ClusterNode node) {
        this.node = node;
        node.detours()
                .serve(
                        SECURE,
                        (_, hold) -> CompletableFuture.supplyAsync(
                                () -> new Verdict(hold.shards().stream().allMatch(shard -> secureHere(hold, shard))),
                                Thread.ofPlatform().name("secure-hold").daemon()::start));
    }

    @Override
    public FormerNames formerNames() {
        return node.catalog().formerNames();
    }

    @Override
    public ClusterState state() {
        return node.catalog().state();
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return node.metadata().syncPatiently();
    }

    @Override
    public boolean leadsMetadata() {
        return node.metadataBlob().leadingTerm().isPresent();
    }

    @Override
    public Optional<UUID> meantBy(String name, long readNanos) {
        return node.knownIndices().cutMeantBy(name, readNanos);
    }

    @Override
    public CompletableFuture<Long> change(CutChange change) {
        return node.metadata()
                .submit(new Command.ChangeCuts(change))
                .thenCompose(version -> node.metadata().spread(version).thenApply(_ -> version));
    }

    @Override
    public CompletableFuture<Void> spreadToLeased(long version) {
        return node.metadata().spreadToLeased(version);
    }

    @Override
    public CompletableFuture<Void> log(IndexInfo index, IntFunction<Write.Pinning> byShard) {
        return node.documents().pin(index, byShard);
    }

    @Override
    public CompletableFuture<List<ShardPins.Report>> reports(IndexInfo index, GroupInfo group) {
        return node.documents().pins(index, group);
    }

    @Override
    public CompletableFuture<Void> secure(IndexInfo index, UUID pin) {
        return Steps.all(index.groups().stream()
                .flatMap(group -> group.readers().stream())
                .distinct()
                .map(host -> secureOn(host, index, pin)));
    }

    private CompletableFuture<Void> secureOn(String host, IndexInfo index, UUID pin) {
        List<Integer> shards = IntStream.range(0, index.settings().shards())
                .filter(shard -> index.groupOf(shard).readers().contains(host))
                .boxed()
                .toList();
        return node.detours()
                .call(host, SECURE, new Hold(index.name(), shards, pin), TIME_TO_SECURE)
                .handle((verdict, failure) -> {
                    if (failure != null || !verdict.secured()) {
                        throw ErrorCode.CUT_DOES_NOT_COVER.error(
                                "to name an earlier cut, every replica must show that it still has it, and node ",
                                host,
                                " does not for index [",
                                index.name(),
                                "]. Leave out \"cut\" to name the present");
                    }
                    return null;
                });
    }

    private boolean secureHere(Hold hold, int number) {
        long start = System.nanoTime();
        try {
            while (System.nanoTime() - start < MOST_LAG.toNanos()) {
                Optional<Shard> shard =
                        state().index(hold.index()).flatMap(index -> node.data().opened(index, number));
                if (shard.isPresent() && shard.get().pins().secure(hold.pin())) {
                    return true;
                }
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
