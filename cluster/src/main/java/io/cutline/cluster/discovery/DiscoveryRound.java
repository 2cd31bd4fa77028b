package io.cutline.cluster.discovery;

import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.metadata.GroupInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one round of greetings showed, and what follows from it.
 *
 * @param seeds for each seed asked, its answer if it gave one. Some go unasked only if this node cannot be the founder
 * @param others the answers of other nodes, and the greetings that came in
 */
record DiscoveryRound(Hello self, List<Optional<Hello>> seeds, List<Hello> others) {
    /** Why this node must not go on, if it has yet to join. */
    Optional<String> refusal() {
        return twin().or(this::foreignFolder);
    }

    private Optional<String> twin() {
        // Only a node that has not been let in gives way, and it is let in by adopting a roster.
        return peers().filter(peer ->
                        peer.name().equals(self.name()) && !peer.address().equals(self.address()))
                .filter(peer -> self.roster().isEmpty() || peer.cluster().equals(self.cluster()))
                .findFirst()
                .map(peer -> "another node named %s is running at %s".formatted(peer.name(), peer.address()));
    }

    /** One foreign seed must not drive the rest away, so it takes most of them. */
    private Optional<String> foreignFolder() {
        long otherSeeds = seeds.stream()
                .filter(seed -> seed.filter(this::isSelf).isEmpty())
                .count();
        return self.cluster()
                .flatMap(own -> commonest(otherSeeds())
                        .filter(theirs -> !theirs.getKey().equals(own) && theirs.getValue() * 2 > otherSeeds)
                        .map(theirs -> "the data folder belongs to cluster %s, but the seeds belong to cluster %s"
                                .formatted(own, theirs.getKey())));
    }

    /** This node's cluster, or else the one that it should join. Only a seed takes a passer-by's word for that. */
    Optional<UUID> cluster() {
        return self.cluster()
                .or(() -> commonest(otherSeeds()).map(Map.Entry::getKey))
                .or(() -> isSeed() ? commonest(others.stream()).map(Map.Entry::getKey) : Optional.empty());
    }

    /** First come those whose history a node with an empty folder should join: the latest of those that have a leader. */
    List<Hello> peersIn(UUID cluster) {
        return peers().filter(peer -> peer.cluster().equals(Optional.of(cluster)))
                .sorted(Comparator.comparing(Hello::led)
                        .thenComparingInt(
                                peer -> peer.roster().orElseThrow().path().size())
                        .reversed())
                .toList();
    }

    /**
     * The roster of a new cluster, if this node is the one to found it. An operator must have asked for one, since empty
     * disks look the same in a new cluster and in one that lost them. Every seed must have answered and know of none: a silent seed
     * might hold one. Of the seeds, the first by name founds, whichever node was asked, and the first few vote.
     */
    Optional<Roster> founding() {
        boolean wanted = self.wantsFounding() || peers().anyMatch(Hello::wantsFounding);
        if (!wanted || cluster().isPresent() || !isSeed() || !everySeedAnswered()) {
            return Optional.empty();
        }
        NavigableMap<String, String> founders = new TreeMap<>();
        seeds.stream().flatMap(Optional::stream).forEach(seed -> founders.put(seed.name(), seed.address()));
        if (!founders.firstKey().equals(self.name()) || !allDeferTo(founders.keySet())) {
            return Optional.empty();
        }
        int voters = InitialPlacement.votersAmong(founders.size());
        while (founders.size() > voters) {
            founders.pollLastEntry();
        }
        return Optional.of(
                new Roster(0, GroupInfo.unstarted(UUID.randomUUID(), 0, 0, List.copyOf(founders.keySet())), founders));
    }

    /**
     * Nodes whose lists of seeds differ might each found a cluster. So every other seed, and any node on which the operator waits, must
     * leave the founding to another of these seeds. That one does so in turn, unless it is this node.
     */
    private boolean allDeferTo(Set<String> founders) {
        return Stream.concat(otherSeeds(), peers().filter(Hello::wantsFounding))
                .allMatch(peer -> peer.firstSeed()
                        .filter(first -> founders.contains(first) && !first.equals(peer.name()))
                        .isPresent());
    }

    Optional<String> firstSeed() {
        return seeds.stream()
                .flatMap(Optional::stream)
                .map(Hello::name)
                .min(String::compareTo)
                .filter(_ -> everySeedAnswered());
    }

    boolean hasOtherSeed() {
        return otherSeeds().findAny().isPresent();
    }

    boolean everySeedAnswered() {
        return seeds.stream().allMatch(Optional::isPresent);
    }

    /** How many wait to join, by the word of the seed that knows of most, if any answered. */
    OptionalInt newcomers() {
        return otherSeeds().mapToInt(Hello::newcomers).max();
    }

    boolean isSeed() {
        return seeds.stream().flatMap(Optional::stream).anyMatch(this::isSelf);
    }

    private boolean isSelf(Hello hello) {
        return hello.process().equals(self.process());
    }

    private Stream<Hello> otherSeeds() {
        return seeds.stream().flatMap(Optional::stream).filter(seed -> !isSelf(seed));
    }

    private Stream<Hello> peers() {
        return Stream.concat(otherSeeds(), others.stream().filter(other -> !isSelf(other)));
    }

    private static Optional<Map.Entry<UUID, Long>> commonest(Stream<Hello> hellos) {
        return hellos
                .flatMap(hello -> hello.cluster().stream())
                .collect(Collectors.groupingBy(cluster -> cluster, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue());
    }
}
