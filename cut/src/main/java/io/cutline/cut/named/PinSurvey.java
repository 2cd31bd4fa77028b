package io.cutline.cut.named;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NamedCut;
import io.cutline.shard.Pins;
import io.cutline.shard.ShardPins;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The pins of some indices, as far as their groups' leaders have answered. */
final class PinSurvey {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private record Place(UUID index, int shard) {}

    private final ClusterState before;
    private final List<IndexInfo> indices;
    private final Map<Place, ShardPins.Report> reports;

    private PinSurvey(ClusterState before, List<IndexInfo> indices, Map<Place, ShardPins.Report> reports) {
        this.before = before;
        this.indices = indices;
        this.reports = reports;
    }

    static CompletableFuture<PinSurvey> take(Steps steps, ClusterState state, Collection<IndexInfo> indices) {
        Map<Place, ShardPins.Report> reports = new ConcurrentHashMap<>();
        List<IndexInfo> open = indices.stream().filter(IndexInfo::open).toList();
        CompletableFuture<Void> answers = Steps.all(open.stream()
                .flatMap(index -> index.groups().stream()
                        .map(group -> steps.host().reports(index, group).thenAccept(each -> {
                            for (int i = 0; i < each.size(); i++) {
                                reports.put(new Place(index.uuid(), group.firstShard() + i), each.get(i));
                            }
                        }))));
        return steps.awaitAtMost(PATIENCE, answers).thenApply(_ -> new PinSurvey(state, open, Map.copyOf(reports)));
    }

    /** The metadata from before the groups were asked. */
    ClusterState before() {
        return before;
    }

    boolean isComplete() {
        return indices.stream().allMatch(this::hasAnswered);
    }

    boolean hasAnswered(IndexInfo index) {
        return placesOf(index).allMatch(reports::containsKey);
    }

    /** Whether an index of this name was asked, and none of its shards has answered. */
    boolean heardNothingOf(String name) {
        return indices.stream()
                .anyMatch(index -> index.name().equals(name) && placesOf(index).noneMatch(reports::containsKey));
    }

    List<UUID> pinsThat(Predicate<Pins.Pin> pass) {
        return indices.stream()
                .flatMap(this::pinsOf)
                .filter(pass)
                .map(Pins.Pin::id)
                .distinct()
                .toList();
    }

    List<IndexInfo> indicesWith(UUID pin) {
        return indices.stream()
                .filter(index -> pinsOf(index).anyMatch(found -> found.id().equals(pin)))
                .toList();
    }

    /** One for each index that has any. */
    List<Label> labelsOf(UUID pin) {
        return indices.stream()
                .flatMap(index -> pinsOf(index)
                        .filter(found ->
                                found.id().equals(pin) && !found.label().isEmpty())
                        .limit(1))
                .map(found -> Label.decode(found.label()))
                .toList();
    }

    /** The shards that have answered, and have not fixed the pin. */
    List<Integer> shardsWithout(UUID pin, IndexInfo index) {
        return placesOf(index)
                .filter(place ->
                        reports.containsKey(place) && fixedAt(place, pin).isEmpty())
                .map(Place::shard)
                .toList();
    }

    /** Whether some shard is known to lack the pin though it has lost no write. The cut was then never made whole, or is being deleted. */
    boolean showsUnfinished(UUID pin, List<NamedCut.Covered> covered) {
        return covered.stream()
                .flatMap(then -> then.in(before).filter(now -> now.epoch() == then.epoch()).stream())
                .anyMatch(index -> !shardsWithout(pin, index).isEmpty());
    }

    /** The cut as its pins describe it. Empty if none does, or while a group that has not answered may know more. */
    Optional<NamedCut> cutOf(UUID pin) {
        List<Label> labels = labelsOf(pin);
        boolean whole = !labels.isEmpty() && labels.size() == labels.getFirst().indices();
        if (labels.isEmpty() || !(whole ? indicesWith(pin) : indices).stream().allMatch(this::hasAnswered)) {
            return Optional.empty();
        }
        List<NamedCut.Covered> covered = new ArrayList<>();
        for (Label label : labels) {
            List<Long> seqNos = placesOf(label.index().in(before).orElseThrow())
                    .map(place ->
                            fixedAt(place, pin).map(kept -> kept.pin().seqNo()).orElse(-1L))
                    .toList();
            // An alias may have stood for a missing index too.
            covered.add((whole ? label.index() : label.index().withoutAliases()).at(seqNos));
        }
        return Optional.of(labels.getFirst().cut().withIndices(covered));
    }

    ShardPins.Cost costOf(UUID pin, IndexInfo index) {
        return placesOf(index)
                .flatMap(place -> fixedAt(place, pin).stream())
                .map(ShardPins.Kept::cost)
                .reduce(ShardPins.Cost.NONE, ShardPins.Cost::plus);
    }

    ShardPins.Cost costOfAll(IndexInfo index) {
        return reportsOf(index).map(ShardPins.Report::total).reduce(ShardPins.Cost.NONE, ShardPins.Cost::plus);
    }

    private Optional<ShardPins.Kept> fixedAt(Place place, UUID pin) {
        return Stream.ofNullable(reports.get(place))
                .flatMap(report -> report.pins().stream())
                .filter(kept -> kept.pin().fixed() && kept.pin().id().equals(pin))
                .findFirst();
    }

    private Stream<Pins.Pin> pinsOf(IndexInfo index) {
        return reportsOf(index).flatMap(report -> report.pins().stream()).map(ShardPins.Kept::pin);
    }

    private Stream<ShardPins.Report> reportsOf(IndexInfo index) {
        return placesOf(index).flatMap(place -> Stream.ofNullable(reports.get(place)));
    }

    private static Stream<Place> placesOf(IndexInfo index) {
        return IntStream.range(0, index.settings().shards()).mapToObj(shard -> new Place(index.uuid(), shard));
    }
}
