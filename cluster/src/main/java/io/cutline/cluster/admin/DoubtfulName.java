package io.cutline.cluster.admin;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.write.FeedCalls;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.ReshapeChange;
import io.cutline.shard.feed.ShardStanding;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Comes before {@code accept-data-loss}, where the metadata may have forgotten a reshape's switch. That override opens whichever index has
 * the name, so the name first goes to the follower if that was opened later than all that is left of the holder.
 *
 * @param acceptingLoss carries the override out for an index of that name
 */
record DoubtfulName(MetadataClient metadata, FeedCalls calls, Function<String, CompletableFuture<Void>> acceptingLoss) {
    /** Enough for an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** An earlier build would refuse the entry. */
    private static final int HIDDEN_LOSS_SINCE = 10;

    void settle(String name) throws InterruptedException, ExecutionException {
        ClusterState state = metadata.syncPatiently().get();
        if (Followers.isHidden(name)) {
            throw ErrorCode.INDEX_NOT_FOUND.error("no such index [", name, "]");
        }
        Optional<IndexInfo> doubtful = inDoubt(name, state);
        if (doubtful.isEmpty()) {
            return;
        }
        IndexInfo holder = doubtful.get();
        IndexInfo follower = Followers.of(holder, state).orElseThrow();
        CompletableFuture<Heard> asked = ask(follower);
        Heard ofHolder = ask(holder).get();
        Heard ofFollower = asked.get();
        // A holder that is whole is better than a follower that is not, which it has followed.
        if (!ofHolder.isWhole() && !ofFollower.isWhole() && WireLevel.allows(HIDDEN_LOSS_SINCE)) {
            acceptingLoss.apply(follower.name()).get();
            ofFollower =
                    ask(Followers.of(holder, metadata.state()).orElse(follower)).get();
            if (!ofFollower.isWhole()) {
                throw ErrorCode.UNAVAILABLE.error(
                        "the hidden index of [", name, "] may have later writes, and is not open yet: try again");
            }
        }
        if (ofFollower.isWhole()
                && ofFollower.openedIn()
                        > Math.max(ofHolder.openedIn(), holder.tenureSoFar().openTurn())) {
            Overrides.lookAgainOnConflict(BootClock.nanoTime(), () -> giveToFollower(name));
        }
    }

    private static Optional<IndexInfo> inDoubt(String name, ClusterState state) {
        return state.index(name)
                .filter(index -> index.reshape()
                        .filter(reshape -> reshape.isInDoubt(state))
                        .isPresent());
    }

    private void giveToFollower(String name) throws InterruptedException, ExecutionException {
        ClusterState state = metadata.syncPatiently().get();
        Optional<Reshape> doubtful = inDoubt(name, state).flatMap(IndexInfo::reshape);
        if (doubtful.isPresent()) {
            long turn = doubtful.get().turn();
            if (doubtful.get().history() != state.history().id()) {
                turn = submit(new ReshapeChange.Claim(name, turn));
            }
            submit(new ReshapeChange.Recover(name, turn, true));
        }
    }

    private long submit(ReshapeChange change) throws InterruptedException, ExecutionException {
        return metadata.submit(new Command.ChangeReshape(change)).get();
    }

    /** @param openedIn the last turn in which any shard that answered was told to take writes */
    private record Heard(boolean isWhole, long openedIn) {}

    private CompletableFuture<Heard> ask(IndexInfo index) {
        List<CompletableFuture<List<ShardStanding>>> groups = index.groups().stream()
                .map(group -> calls.survey(index, group)
                        .orTimeout(PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
                        .exceptionally(_ -> List.of()))
                .toList();
        return CompletableFuture.allOf(groups.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    List<ShardStanding> shards = groups.stream()
                            .flatMap(group -> group.join().stream())
                            .toList();
                    return new Heard(
                            shards.size() == index.settings().shards(),
                            shards.stream()
                                    .mapToLong(shard -> shard.seal().openedIn())
                                    .max()
                                    .orElse(0));
                });
    }
}
