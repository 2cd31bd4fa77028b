package io.cutline.sql.session;

import io.cutline.core.wire.Since;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The sets of keepers that one process has seen, from the last of which it knew all that it must.
 *
 * @param sets the oldest first
 * @param isRooted whether it was informed in the first: it had every vote that a majority before it had cast, and has all its own since
 */
@Since(10)
record KeeperLineage(List<KeeperSet> sets, boolean isRooted) {
    /** @param version of a state of the metadata that has just these voters */
    @Since(10)
    record KeeperSet(long version, List<String> names) {
        KeeperSet {
            names = names.stream().sorted().toList();
        }

        boolean hasMajorityIn(Set<String> nodes) {
            return names.stream().filter(nodes::contains).count() > names.size() / 2;
        }
    }

    KeeperSet present() {
        return sets.getLast();
    }

    boolean isInformed() {
        return isRooted && sets.size() == 1;
    }

    KeeperLineage followedBy(KeeperSet next) {
        return new KeeperLineage(Stream.concat(sets.stream(), Stream.of(next)).toList(), isRooted);
    }

    KeeperLineage fromPresent(boolean rooted) {
        return new KeeperLineage(List.of(present()), rooted);
    }

    /** A process that has seen an earlier set has missed no vote of its own node in the present one. */
    private Stream<KeeperSet> thatMayHaveVoted() {
        return sets.stream().limit(Math.max(1, sets.size() - 1));
    }

    /**
     * The sets whose votes may still bind. An informed keeper has those of all earlier ones.
     *
     * @param lineages of a keeper that is to be informed, and of the nodes that have answered it
     */
    private static Stream<KeeperSet> binding(Map<String, KeeperLineage> lineages) {
        long newestRoot = lineages.values().stream()
                .filter(KeeperLineage::isRooted)
                .mapToLong(lineage -> lineage.sets().getFirst().version())
                .max()
                .orElse(Long.MIN_VALUE);
        return lineages.values().stream()
                .flatMap(KeeperLineage::thatMayHaveVoted)
                .filter(set -> set.version() >= newestRoot);
    }

    static Set<String> worthAsking(Map<String, KeeperLineage> lineages) {
        return binding(lineages).flatMap(set -> set.names().stream()).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Whether their votes include every one that has had a majority. */
    static boolean areEnough(Map<String, KeeperLineage> lineages) {
        Set<String> rooted = lineages.keySet().stream()
                .filter(node -> lineages.get(node).isRooted())
                .collect(Collectors.toSet());
        return binding(lineages).allMatch(set -> set.hasMajorityIn(rooted));
    }
}
