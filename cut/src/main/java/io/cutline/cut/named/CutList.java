package io.cutline.cut.named;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NamedCut;
import io.cutline.shard.ShardPins.Cost;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Named cuts, with what one replica of each shard keeps for them. A cost is empty where some group has not answered.
 *
 * @param total for all cuts of these indices, where what several keep counts once
 */
public record CutList(List<Entry> cuts, Optional<Cost> total) {
    public record Entry(NamedCut cut, List<Share> indices, Optional<Cost> cost) {}

    /** @param lostShards those that an accepted loss has left without the cut */
    public record Share(NamedCut.Covered index, Optional<Cost> cost, List<Integer> lostShards) {}

    /** @param after tells a pin that was released during the survey from one that is lost */
    static CutList of(List<NamedCut> cuts, PinSurvey survey, ClusterState after) {
        List<IndexInfo> indices = cuts.stream()
                .flatMap(cut -> cut.indicesIn(survey.before()).stream())
                .distinct()
                .toList();
        List<Entry> entries = cuts.stream()
                .map(cut -> cut.isReady() && !cut.isReadyIn(after) ? cut.with(NamedCut.Status.DELETING) : cut)
                .map(cut -> entryOf(cut, survey))
                .toList();
        return new CutList(entries, sum(indices, survey, survey::costOfAll));
    }

    private static Entry entryOf(NamedCut cut, PinSurvey survey) {
        Function<IndexInfo, Cost> cost = index -> survey.costOf(cut.pin(), index);
        List<Share> shares = cut.indices().stream()
                .map(then -> {
                    Optional<IndexInfo> now = then.in(survey.before());
                    List<Integer> lost = now.map(index -> survey.shardsWithout(cut.pin(), index))
                            .orElse(IntStream.range(0, then.seqNos().size())
                                    .boxed()
                                    .toList());
                    return new Share(then, sum(now.stream().toList(), survey, cost), cut.isReady() ? lost : List.of());
                })
                .toList();
        return new Entry(cut, shares, sum(cut.indicesIn(survey.before()), survey, cost));
    }

    private static Optional<Cost> sum(List<IndexInfo> indices, PinSurvey survey, Function<IndexInfo, Cost> cost) {
        return Optional.of(indices.stream().map(cost).reduce(Cost.NONE, Cost::plus))
                .filter(_ -> indices.stream().allMatch(survey::hasAnswered));
    }
}
