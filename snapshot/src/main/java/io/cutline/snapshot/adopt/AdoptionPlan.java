package io.cutline.snapshot.adopt;

import io.cutline.cluster.data.PreparedReplica;
import io.cutline.cluster.meta.Era;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.Adoption;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.snapshot.adopt.AdoptionSurvey.Copy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The index that some prepared replicas make: the best of each group. It has no doubts only if it is proved to lack no acknowledged write. */
public record AdoptionPlan(IndexSettings settings, Mapping mapping, int lastEpoch, Adoption adoption) {
    private static final int MOST_REASONS = 12;

    /** Among sound replicas this is Raft's own order, so the best of a majority has every committed write. */
    private static final Comparator<Copy> BY_WORTH = Comparator.<Copy, Boolean>comparing(
                    copy -> copy.replica().isSound())
            .thenComparingLong(copy -> copy.replica().logged().lineage().last().term())
            .thenComparingLong(copy -> copy.replica().logged().lastIndex())
            .thenComparing(copy -> !copy.isForgotten());

    /**
     * @param copies at least one
     * @param silent the nodes that did not answer
     * @param shards how many the index had, by the operator's word
     * @param wantsItsEnd whether the index is wanted as it was when it was deleted, and not as some side of an override had it
     */
    public static AdoptionPlan of(List<Copy> copies, List<String> silent, OptionalInt shards, boolean wantsItsEnd) {
        List<String> doubts = new ArrayList<>();
        List<Copy> unproved = new ArrayList<>();
        List<Copy> chosen = new ArrayList<>();
        List<Adoption.Part> parts = new ArrayList<>();
        copies.stream()
                .collect(Collectors.groupingBy(copy -> copy.replica().firstShard(), TreeMap::new, Collectors.toList()))
                .forEach((first, ofGroup) -> {
                    Copy best = Collections.max(ofGroup, BY_WORTH);
                    chosen.add(best);
                    if (!mostServedToTheEnd(best, ofGroup)) {
                        unproved.add(best);
                    }
                    parts.add(new Adoption.Part(first, best.replica().seqNos(), equalsOf(best, ofGroup)));
                    doubtsAbout(best, ofGroup)
                            .forEach(doubt ->
                                    doubts.add(describe(first, best.replica().endShard()) + ": " + doubt));
                });
        if (!silent.isEmpty() && !unproved.isEmpty()) {
            // Stale replicas name stale voters, so the later writes may be on any node.
            doubts.addFirst("the nodes " + abridge(silent) + " did not answer, and may have later writes");
        }
        List<IndexInfo> definitions = Stream.concat(chosen.stream(), copies.stream())
                .flatMap(copy -> copy.replica().definition().stream())
                .toList();
        IndexSettings settings = settingsOf(definitions.stream().findFirst(), copies, shards);
        doubts.addAll(gapsAmong(chosen, settings.shards()));
        if (chosen.stream().map(Copy::isForgotten).distinct().count() > 1) {
            doubts.add("some shards are from forgotten/ and some from deleted/, so they may be of different times");
        } else if (wantsItsEnd && chosen.getFirst().isForgotten()) {
            doubts.add(
                    "the best replicas are in forgotten/, and the index went on without them if it was deleted later");
        }
        if (chosen.stream()
                .flatMap(copy -> copy.replica().definition().stream())
                .anyMatch(IndexInfo::lostWrites)) {
            doubts.add("the index was known to have lost writes");
        }
        if (chosen.stream().map(Copy::replica).anyMatch(PreparedReplica::mayHaveFollowed)) {
            doubts.addFirst(
                    "it was hidden or sealed by a reshape, so the other index of that name may have writes that it lacks");
        }
        Mapping mapping = mappingOf(chosen, doubts);
        return new AdoptionPlan(
                settings, mapping, lastEpochOf(copies, definitions), new Adoption(parts, abridge(doubts)));
    }

    /** Each log's term shows its own epoch, even where no definition is left. */
    private static int lastEpochOf(List<Copy> copies, List<IndexInfo> definitions) {
        return IntStream.concat(
                        definitions.stream().mapToInt(IndexInfo::lastEpoch),
                        copies.stream()
                                .mapToInt(copy -> Era.of(copy.replica()
                                                .logged()
                                                .lineage()
                                                .last()
                                                .term())
                                        .number()))
                .max()
                .orElseThrow();
    }

    /** The first few, since an index can have thousands of groups. */
    public static List<String> abridge(List<String> reasons) {
        int more = reasons.size() - MOST_REASONS;
        return more <= 0
                ? reasons
                : Stream.concat(reasons.stream().limit(MOST_REASONS), Stream.of("and " + more + " more"))
                        .toList();
    }

    private static List<Adoption.Source> equalsOf(Copy best, List<Copy> ofGroup) {
        PreparedReplica wanted = best.replica();
        return ofGroup.stream()
                .filter(copy -> copy.equals(best)
                        || (copy.replica().isSound()
                                && copy.replica().group().equals(wanted.group())
                                && copy.replica().seqNos().equals(wanted.seqNos())
                                && copy.replica()
                                        .logged()
                                        .lineage()
                                        .last()
                                        .equals(wanted.logged().lineage().last())))
                .map(Copy::source)
                .toList();
    }

    /** If so, these were the group's last voters, and the best of them has every write. No other node need be heard. */
    private static boolean mostServedToTheEnd(Copy best, List<Copy> ofGroup) {
        Set<String> served = nodesOf(ofGroup.stream()
                .filter(copy -> copy.replica().isSound() && copy.replica().servedToTheEnd())
                .filter(copy -> copy.replica().group().equals(best.replica().group())));
        return !best.replica().voters().isEmpty()
                && best.replica().voters().stream()
                        .allMatch(voters ->
                                2 * voters.stream().filter(served::contains).count() > voters.size());
    }

    private static List<String> doubtsAbout(Copy best, List<Copy> ofGroup) {
        List<String> doubts = new ArrayList<>();
        best.replica().flaws().forEach(flaw -> doubts.add("in " + best.source() + ", " + flaw));
        // A node's forgotten replica may be from long before its deleted one, and says nothing of how that ended.
        List<Copy> counted = ofGroup.stream()
                .filter(copy -> copy.equals(best) || copy.replica().isSound())
                .filter(copy -> copy.replica().group().equals(best.replica().group()))
                .filter(copy -> copy.isForgotten() == best.isForgotten())
                .toList();
        Set<String> heard = nodesOf(counted.stream());
        Set<String> present = nodesOf(counted.stream().filter(copy -> !copy.missedTheDeletion()));
        if (best.replica().voters().isEmpty()) {
            doubts.add(best.source() + " does not say who its voters were, so others may have had later writes");
        }
        for (List<String> voters : best.replica().voters()) {
            List<String> unheard =
                    voters.stream().filter(node -> !heard.contains(node)).toList();
            if (unheard.size() > voters.size() / 2) {
                doubts.add("no sound replica was found of the voters " + unheard + ", which may have had later writes");
                continue;
            }
            // One that was away may be on an old disk, or given up. It counts only beside all others, and one that was
            // present.
            List<String> absent =
                    voters.stream().filter(node -> !present.contains(node)).toList();
            if (absent.size() > (unheard.isEmpty() ? voters.size() - 1 : voters.size() / 2)) {
                doubts.add(
                        "the voters " + absent
                                + " have no sound replica or were not serving at the deletion, so the group may have had later writes");
            }
        }
        ofGroup.stream()
                .filter(other -> !other.equals(best) && !best.replica().contains(other.replica()))
                .forEach(other -> doubts.add(other.source() + " has writes that " + best.source() + " lacks"));
        return doubts;
    }

    private static Set<String> nodesOf(Stream<Copy> copies) {
        return copies.map(copy -> copy.source().node()).collect(Collectors.toSet());
    }

    private static List<String> gapsAmong(List<Copy> chosen, int shards) {
        List<String> gaps = new ArrayList<>();
        int next = 0;
        for (Copy copy : chosen) {
            if (copy.replica().firstShard() < next || copy.replica().endShard() > shards) {
                throw ErrorCode.BAD_REQUEST.error(
                        "the shards of ", copy.source(), " do not fit beside the others. Leave it out with [from]");
            } else if (copy.replica().firstShard() > next) {
                gaps.add(describe(next, copy.replica().firstShard()) + ": no replica was found");
            }
            next = copy.replica().endShard();
        }
        if (next < shards) {
            gaps.add(describe(next, shards) + ": no replica was found");
        }
        return gaps;
    }

    private static String describe(int first, int end) {
        return end == first + 1 ? "shard " + first : "shards " + first + " to " + (end - 1);
    }

    /** With no definition, all but the number of shards are the defaults. */
    private static IndexSettings settingsOf(Optional<IndexInfo> definition, List<Copy> copies, OptionalInt told) {
        List<Integer> possible =
                definition.map(index -> List.of(index.settings().shards())).orElseGet(() -> shardCountsFitting(copies));
        if (told.isPresent() ? !possible.contains(told.getAsInt()) : possible.size() != 1) {
            throw ErrorCode.BAD_REQUEST.error(
                    "[shards] must say how many shards the index had. Its replicas allow ",
                    possible.subList(0, Math.min(possible.size(), 10)),
                    possible.size() > 10 ? " and more" : "");
        }
        IndexSettings usual = IndexSettings.DEFAULT;
        return definition
                .map(IndexInfo::settings)
                .orElseGet(() ->
                        new IndexSettings(told.orElseGet(possible::getFirst), usual.replicas(), usual.maxTermsCount()));
    }

    /**
     * The folders do not show a missing last group, but the ids do, since each hashes to its shard. They fit the true number and some of its
     * divisors, and a larger one only by chance.
     */
    private static List<Integer> shardCountsFitting(List<Copy> copies) {
        List<PreparedReplica> replicas = copies.stream().map(Copy::replica).toList();
        int least = replicas.stream().mapToInt(PreparedReplica::endShard).max().orElseThrow();
        List<Integer> fitting = IntStream.rangeClosed(least, IndexSettings.MAX_SHARDS)
                .filter(count -> replicas.stream()
                        .allMatch(replica -> replica.someIds().entrySet().stream()
                                .allMatch(id -> IndexInfo.shardOf(id.getKey(), count) == id.getValue())))
                .boxed()
                .toList();
        long ids = replicas.stream()
                .flatMap(replica -> replica.someIds().keySet().stream())
                .distinct()
                .count();
        return ids >= PreparedReplica.ENOUGH_IDS && !fitting.isEmpty() ? List.of(fitting.getLast()) : fitting;
    }

    /** A group that has taken no write has no mapping, and a definition lacks later changes. */
    private static Mapping mappingOf(List<Copy> chosen, List<String> doubts) {
        List<Mapping> ofGroups =
                chosen.stream().map(copy -> copy.replica().mapping()).toList();
        Mapping merged = Stream.concat(
                        ofGroups.stream(),
                        chosen.stream()
                                .flatMap(copy -> copy.replica().definition().stream())
                                .map(IndexInfo::mapping))
                .reduce((one, other) -> other.isNewerThan(one) ? other.including(one) : one.including(other))
                .orElseThrow();
        ofGroups.stream()
                .flatMap(mapping -> mapping.fields().stream())
                .distinct()
                .filter(field -> merged.fields().stream()
                        .noneMatch(kept -> kept.name().equals(field.name()) && kept.type() == field.type()))
                .forEach(field -> doubts.add("the groups disagree on the type of field [" + field.name() + "]"));
        return merged;
    }
}
