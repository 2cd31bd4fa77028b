package io.cutline.cut.named;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.cut.Cuts;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NamedCut;
import io.cutline.shard.Pins;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Makes, lists and deletes named cuts, from any node. Futures fail with a {@link CutlineException}. Thread-safe. */
public final class NamedCuts {
    private static final int SWEEPS_FOR_A_REQUEST = 5;
    private static final int ATTEMPTS_AT_THE_PRESENT = 10;

    private final PinHost host;
    private final Steps steps;
    private final Cuts cuts;
    private final InstantSource clock;
    private final RandomGenerator random;
    private final Caretaker caretaker;

    /** It tidies up until the scheduler stops. */
    public NamedCuts(ClusterNode node, Cuts cuts, Scheduler scheduler) {
        this(new ClusterPinHost(node), cuts, scheduler, InstantSource.system(), new SecureRandom());
    }

    NamedCuts(PinHost host, Cuts cuts, Scheduler scheduler, InstantSource clock, RandomGenerator random) {
        this.host = host;
        this.steps = new Steps(host, scheduler);
        this.cuts = cuts;
        this.clock = clock;
        this.random = random;
        caretaker = new Caretaker(steps);
        scheduler.repeat(Caretaker.TICK, caretaker::tick);
    }

    /**
     * Completes once every group has logged its pin.
     *
     * @param indices picks open ones from the newest metadata, or throws
     * @param cutId of a cut that an answer has lately named. Without one, the cut holds every write acknowledged so far
     */
    public CompletableFuture<NamedCut> make(
            String name, Function<ClusterState, List<IndexInfo>> indices, OptionalLong cutId) {
        return make(name, indices, cutId, cutId.isPresent() ? 1 : ATTEMPTS_AT_THE_PRESENT);
    }

    /** A name that moves meanwhile spoils an attempt. The next one picks the indices afresh. */
    private CompletableFuture<NamedCut> make(
            String name, Function<ClusterState, List<IndexInfo>> indices, OptionalLong cutId, int attempts) {
        UUID pin = new UUID(random.nextLong(), random.nextLong());
        return newestState()
                .thenCompose(state -> {
                    Naming naming = new Naming(steps, cuts, clock, name, pin, indices.apply(state));
                    return cutId.isPresent() ? naming.ofEarlier(cutId.getAsLong()) : naming.ofThePresent();
                })
                .exceptionallyCompose(
                        failure -> attempts > 1 && CutlineException.of(failure).code() == ErrorCode.CUT_DOES_NOT_COVER
                                ? make(name, indices, cutId, attempts - 1)
                                : CompletableFuture.failedFuture(failure));
    }

    /**
     * Completes once no node can answer from it. If a group cannot be told, it fails with UNAVAILABLE and goes on by itself.
     *
     * @param permit throws if the caller may not
     */
    public CompletableFuture<Void> delete(String name, Consumer<NamedCut> permit) {
        ClientPresence asker = ClientPresence.current();
        return newestState().thenCompose(state -> {
            NamedCut cut = NamedCut.called(name, state).orElseThrow(() -> NamedCut.notFound(name));
            permit.accept(cut);
            return asker.call(() -> host.change(new CutChange.Withdraw(cut.pin())))
                    .thenCompose(_ -> steps.finishDeletion(cut.pin()).exceptionally(failure -> {
                        throw ErrorCode.UNAVAILABLE.error(
                                "cut [",
                                name,
                                "] is being deleted, which ends by itself: ",
                                CutlineException.of(failure).getMessage());
                    }));
        });
    }

    /** The pin of the cut of this name, unless that may be newer than a request that was read at that time. */
    public Optional<UUID> meantBy(String name, long readNanos) {
        return host.meantBy(name, readNanos);
    }

    /** @param wanted picks the cuts, each with only those of its indices that are to be shown */
    public CompletableFuture<CutList> list(Function<ClusterState, List<NamedCut>> wanted) {
        return newestState().thenCompose(state -> {
            List<NamedCut> picked = wanted.apply(state);
            List<IndexInfo> indices = state.indices().values().stream()
                    .filter(index ->
                            picked.stream().anyMatch(cut -> cut.covered(index).isPresent()))
                    .toList();
            return PinSurvey.take(steps, state, indices)
                    .thenCompose(survey -> host.sync().thenApply(after -> CutList.of(picked, survey, after)));
        });
    }

    /** Comes before an index is deleted. The metadata refuses that for the cuts that it lists, so this sees that it lacks none. */
    public CompletableFuture<Void> findThoseOf(String index) {
        return findThoseOf(index, false);
    }

    /** @param forced goes on even if none of its shards answers. That is for a hidden index, whose loss cannot be accepted */
    public CompletableFuture<Void> findThoseOf(String index, boolean forced) {
        return host.sync()
                .thenCompose(state -> recover(state, SWEEPS_FOR_A_REQUEST))
                .thenAccept(found -> {
                    host.state().index(index).ifPresent(doomed -> NamedCut.requireNoneOf(doomed, host.state()));
                    if (found.filter(survey -> hasUnlistedCut(index, survey)).isPresent()) {
                        throw ErrorCode.INDEX_IN_CUT.error(
                                "index [",
                                index,
                                "] is in a named cut that the metadata has forgotten. ",
                                "It is listed again, and can be deleted, once all shards have leaders");
                    } else if (found.filter(survey -> !forced && survey.heardNothingOf(index))
                            .isPresent()) {
                        throw ErrorCode.UNAVAILABLE.error(
                                "index [",
                                index,
                                "] may be in a named cut that the metadata has forgotten, and none of its shards answers. ",
                                Followers.isHidden(index)
                                        ? "Start its nodes, or add ?force=true"
                                        : "Start its nodes, or first run: cutline admin accept-data-loss " + index);
                    }
                });
    }

    private boolean hasUnlistedCut(String name, PinSurvey survey) {
        ClusterState state = host.state();
        return survey.pinsThat(Pins.Pin::fixed).stream()
                .filter(pin -> NamedCut.withPin(pin, state).isEmpty() && Caretaker.mayBePromised(pin, survey, state))
                .flatMap(pin -> survey.indicesWith(pin).stream())
                .anyMatch(index -> index.name().equals(name));
    }

    private CompletableFuture<ClusterState> newestState() {
        return host.sync()
                .thenCompose(state -> recover(state, SWEEPS_FOR_A_REQUEST))
                .thenApply(_ -> host.state());
    }

    /** After a loss of the metadata, a request does not wait for the leader to look for the forgotten cuts. */
    private CompletableFuture<Optional<PinSurvey>> recover(ClusterState state, int sweeps) {
        if (!caretaker.mayHaveForgotten(state)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return caretaker
                .sweep()
                .thenApply(Optional::of)
                .exceptionallyCompose(
                        failure -> sweeps > 1 && CutlineException.of(failure).code() == ErrorCode.VERSION_CONFLICT
                                ? recover(state, sweeps - 1)
                                : CompletableFuture.failedFuture(failure));
    }
}
