package io.cutline.cut.named;

import com.google.common.collect.Maps;
import io.cutline.core.ErrorCode;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.cut.ReadView;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.Followers;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NamedCut;
import io.cutline.shard.Write;
import io.cutline.shard.Write.Pinning.Step;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Makes one named cut:
 *
 * <ol>
 *   <li>The metadata lists it as being made, so that somebody will tidy up if this node dies.
 *   <li>Every group logs a hold. From there on its replicas drop nothing, however late they apply the next entry.
 *   <li>A cut is taken, which is no earlier than the holds.
 *   <li>Every group fixes its pin at the cut's numbers.
 *   <li>The metadata lists it as ready.
 * </ol>
 *
 * A cut that was taken earlier is only leased until the holds are applied, so each replica is asked whether that was enough.
 */
final class Naming {
    private static final Duration TIME_TO_TIDY_UP = Duration.ofSeconds(2);

    private final Steps steps;
    private final PinHost host;
    private final Cuts cuts;
    private final InstantSource clock;
    private final List<IndexInfo> indices;
    private final NamedCut begun;
    private final long history;

    Naming(Steps steps, Cuts cuts, InstantSource clock, String name, UUID pin, List<IndexInfo> indices) {
        this.steps = steps;
        this.host = steps.host();
        this.cuts = cuts;
        this.clock = clock;
        this.indices = indices;
        history = host.state().history().id();
        List<NamedCut.Covered> covered = indices.stream()
                .map(index -> new NamedCut.Covered(index, List.of()))
                .toList();
        begun = new NamedCut(name, pin, NamedCut.Status.MAKING, 0, 0, 0, covered);
    }

    CompletableFuture<NamedCut> ofThePresent() {
        Cuts.Wanted latest = ReadView.toCopy(indices);
        return listWhile(() -> steps.log(indices, begun.pin(), Step.HOLD)
                .thenCompose(_ -> holding(cuts.acquire(latest), lease -> fix(lease, List::of))));
    }

    CompletableFuture<NamedCut> ofEarlier(long cutId) {
        return holding(cuts.recall(cutId), lease -> {
            indices.forEach(lease.cut()::seqNos);
            return listWhile(() -> Steps.all(indices.stream().map(index -> holdAt(lease.cut(), index)))
                    .thenCompose(_ -> fix(lease, () -> renamedSince(lease.cut()))));
        });
    }

    private static CompletableFuture<NamedCut> holding(
            CompletableFuture<CutLease> cut, Function<CutLease, CompletableFuture<NamedCut>> work) {
        return cut.thenCompose(work).whenComplete((_, _) -> cut.thenAccept(CutLease::close));
    }

    private CompletableFuture<NamedCut> listWhile(Supplier<CompletableFuture<NamedCut>> pinning) {
        return host.change(new CutChange.Begin(begun)).thenCompose(_ -> finishAfter(pinning.get()));
    }

    private CompletableFuture<NamedCut> finishAfter(CompletableFuture<NamedCut> pinned) {
        return pinned.thenCompose(
                        made -> host.change(new CutChange.Finish(made, history)).thenApply(_ -> made))
                .exceptionallyCompose(failure -> steps.awaitAtMost(TIME_TO_TIDY_UP, giveUp())
                        .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Void> giveUp() {
        return host.change(new CutChange.GiveUp(begun.pin()))
                .thenCompose(_ -> steps.log(indices, begun.pin(), Step.END_HOLD))
                .thenCompose(_ -> steps.finishDeletion(begun.pin()));
    }

    private CompletableFuture<Void> holdAt(Cut cut, IndexInfo index) {
        long[] seqNos = cut.seqNos(index);
        return host.log(index, shard -> new Write.Pinning(begun.pin(), Step.HOLD, Optional.of(seqNos[shard]), ""))
                .thenCompose(_ -> host.secure(index, begun.pin()));
    }

    /** The cut is still wanted after every hold was logged. So any release comes after those, and no pin is fixed after a release. */
    private CompletableFuture<NamedCut> fix(CutLease lease, Supplier<List<FormerNames.Former>> renamed) {
        return host.sync().thenCompose(state -> {
            CutChange.stillWanted(begun, state);
            NamedCut made = describe(lease, state, renamed.get());
            return Steps.all(indices.stream().map(index -> fix(made, index, state)))
                    .thenApply(_ -> made);
        });
    }

    private CompletableFuture<Void> fix(NamedCut made, IndexInfo index, ClusterState state) {
        NamedCut.Covered own = made.covered(index).orElseThrow();
        String label = new Label(
                        made.withIndices(List.of(own.at(List.of()))),
                        indices.size(),
                        state.ancestry().tip())
                .encode();
        return host.log(
                index,
                shard -> new Write.Pinning(
                        made.pin(),
                        Step.FIX,
                        Optional.of(own.seqNos().get(shard)),
                        index.groupOf(shard).firstShard() == shard ? label : ""));
    }

    /** The latest change first. Throws if one was to an index of the cut. */
    private List<FormerNames.Former> renamedSince(Cut cut) {
        FormerNames names = host.formerNames();
        return names.since(cut.metadataVersion())
                .filter(_ -> names.hasSeen(cut.metadataVersion(), cut.indices().keySet()))
                .filter(all -> all.stream()
                        .noneMatch(former ->
                                indices.stream().anyMatch(index -> index.uuid().equals(former.index()))))
                .orElseThrow(
                        () -> ErrorCode.CUT_DOES_NOT_COVER.error("an alias may have changed since cut ", cut.id()));
    }

    /** @param state from after the cut, so it has every field that the cut's rows were parsed for */
    private NamedCut describe(CutLease lease, ClusterState state, List<FormerNames.Former> renamed) {
        Cut cut = lease.cut();
        Map<String, List<String>> names = new TreeMap<>(Maps.transformValues(
                state.shown().indices(), index -> List.copyOf(index.aliases().keySet())));
        renamed.forEach(former -> names.put(
                former.names().getFirst(), former.names().stream().skip(1).toList()));
        names.keySet().removeIf(Followers::isHidden);
        Set<String> own = indices.stream().map(IndexInfo::name).collect(Collectors.toSet());
        Set<String> outside = Maps.filterKeys(names, name -> !own.contains(name)).values().stream()
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        List<NamedCut.Covered> covered = indices.stream()
                .map(then -> covered(then, state.requireIndex(then.name()), new ReadView(cut, state), outside))
                .toList();
        return new NamedCut(
                        begun.name(),
                        begun.pin(),
                        NamedCut.Status.READY,
                        cut.id(),
                        cut.metadataVersion(),
                        clock.millis() - lease.ageMillis(),
                        covered)
                .withEveryIndex(names)
                .withFirstAge(lease.ageMillis());
    }

    private static NamedCut.Covered covered(
            IndexInfo held, IndexInfo index, ReadView view, Set<String> aliasesOfOthers) {
        Cut cut = view.cut();
        if (!index.uuid().equals(held.uuid()) || !view.hasNamesOf(index, true)) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error(
                    "an alias of index [",
                    index.name(),
                    "] has changed, or it has been reshaped, since cut ",
                    cut.id());
        }
        List<String> aliases = index.aliases().keySet().stream()
                .filter(alias -> !aliasesOfOthers.contains(alias))
                .toList();
        return new NamedCut.Covered(index, aliases)
                .at(Arrays.stream(cut.seqNos(index)).boxed().toList());
    }
}
