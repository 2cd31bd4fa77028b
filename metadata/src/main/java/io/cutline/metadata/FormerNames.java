package io.cutline.metadata;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.cutline.core.wire.Since;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What indices were called before they were deleted or their aliases changed, as far back as this node remembers. A state shows no
 * trace of a name that is gone, though a pattern at an earlier cut would match it. A change may be dated too late, and never too
 * early. Thread-safe.
 */
public final class FormerNames {
    private static final int MOST_NAMES = 50_000;

    /**
     * An index as it was called.
     *
     * @param names its own, and then its aliases
     * @param untilVersion the first version of the metadata in which this node saw it otherwise
     */
    @Since(8)
    public record Former(UUID index, List<String> names, long untilVersion) {}

    /** Versions between these two that a node has skipped. */
    @Since(8)
    public record Gap(long after, long before) {}

    /** All that one node remembers. */
    @Since(8)
    public record Memory(long sinceVersion, long presentVersion, List<Former> formers, List<Gap> skipped) {}

    private final Deque<Former> formers = new ArrayDeque<>();

    /** The versions that this node has skipped, where an alias may have come and gone unseen. */
    private final RangeSet<Long> skipped = TreeRangeSet.create();

    private Collection<IndexInfo> present = List.of();
    private long presentVersion;
    private long knownSinceVersion;
    private int names;

    /** Its own name, and then its aliases. */
    public static List<String> namesOf(IndexInfo index) {
        return Stream.concat(Stream.of(index.name()), index.aliases().keySet().stream())
                .toList();
    }

    /** Must be told of each state before any reader can see that. */
    public synchronized void note(ClusterState before, ClusterState after) {
        if (before.version() == 0) {
            knownSinceVersion = after.version();
        }
        present = after.indices().values();
        presentVersion = after.version();
        if (after.version() > before.version() + 1
                && present.stream().anyMatch(now -> now.aliasedIn() > before.version())) {
            skipped.add(Range.open(before.version(), after.version()));
        }
        for (IndexInfo then : before.indices().values()) {
            if (after.index(then.name())
                    .filter(now -> now.uuid().equals(then.uuid()))
                    .filter(now -> now.aliases().keySet().equals(then.aliases().keySet()))
                    .isEmpty()) {
                formers.addLast(new Former(then.uuid(), namesOf(then), after.version()));
                names += formers.getLast().names().size();
            }
        }
        while (names > MOST_NAMES) {
            Former forgotten = formers.removeFirst();
            names -= forgotten.names().size();
            knownSinceVersion = forgotten.untilVersion();
        }
        skipped.remove(Range.lessThan(knownSinceVersion));
    }

    public synchronized Memory memory() {
        return new Memory(
                knownSinceVersion,
                presentVersion,
                List.copyOf(formers),
                skipped.asRanges().stream()
                        .map(gap -> new Gap(
                                gap.lowerEndpoint() - (gap.contains(gap.lowerEndpoint()) ? 1 : 0), gap.upperEndpoint()))
                        .toList());
    }

    /** Takes on what a peer remembers of the time before this node's own memory begins, if the two meet. */
    public synchronized void inherit(Memory peers) {
        if (peers.sinceVersion() >= knownSinceVersion || peers.presentVersion() < knownSinceVersion) {
            return;
        }
        List<Former> all = Stream.concat(peers.formers().stream(), formers.stream())
                .distinct()
                .sorted(Comparator.comparingLong(Former::untilVersion))
                .toList();
        formers.clear();
        formers.addAll(all);
        names = all.stream().mapToInt(former -> former.names().size()).sum();
        peers.skipped().stream()
                .filter(gap -> gap.after() < knownSinceVersion)
                .forEach(gap -> skipped.add(Range.open(gap.after(), Math.min(gap.before(), knownSinceVersion))));
        knownSinceVersion = peers.sinceVersion();
    }

    /** Whether this node has seen what there was at that version, when there were these indices. */
    public synchronized boolean hasSeen(long version, Set<UUID> indices) {
        if (version >= presentVersion) {
            return true;
        }
        Set<UUID> unseen = new HashSet<>(indices);
        present.forEach(index -> unseen.remove(index.uuid()));
        formers.forEach(former -> unseen.remove(former.index()));
        return unseen.isEmpty() && !skipped.contains(version);
    }

    /** The names that have ceased to hold after that version. Empty if this node cannot tell. */
    public synchronized Optional<List<Former>> since(long version) {
        return version < knownSinceVersion
                ? Optional.empty()
                : Optional.of(formers.reversed().stream()
                        .takeWhile(former -> former.untilVersion() > version)
                        .toList());
    }
}
