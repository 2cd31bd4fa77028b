package io.cutline.snapshot;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.snapshot.archive.Damaged;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** Says when a node stops trying to fetch its part of an index, and what follows from that. Thread-safe. */
final class Setbacks {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Wrong bytes that come again and again were not spoiled on the way. */
    private static final Duration PATIENCE_WITH_DAMAGE = Duration.ofSeconds(10);

    private record Failing(String repository, long sinceNanos, boolean isOfItsOwnPieces) {}

    /** By index, so that a group's replacement carries on from it. */
    private final Map<UUID, Failing> failing = new ConcurrentHashMap<>();

    /** For when the failures say nothing of the repository. */
    void forget(UUID index) {
        failing.remove(index);
    }

    /** An outage of the repository is then over for every index, even one that is waiting for its turn. */
    void pieceArrived(UUID index, String repository) {
        forget(index);
        failing.values().removeIf(other -> other.repository().equals(repository) && !other.isOfItsOwnPieces());
    }

    /** Notes a failure, and says whether there have been nothing but failures for too long. */
    boolean isHopeless(UUID index, String repository, Exception failure, long nowNanos) {
        boolean isDamage = failure instanceof Damaged && !(failure instanceof Damaged.Missing);
        Failing run = failing.compute(
                index,
                (_, before) -> new Failing(repository, before == null ? nowNanos : before.sinceNanos(), isDamage));
        return nowNanos - run.sinceNanos() >= (isDamage ? PATIENCE_WITH_DAMAGE : PATIENCE).toNanos();
    }

    /** Two voters can start a group, and later fill a third. A node whose group has been replaced has no say. */
    static Command outcome(
            ClusterState state, UUID group, String node, Command.FailRestore failure, RandomGenerator random) {
        return state.dataGroups()
                .filter(listed -> listed.id().equals(group) && !listed.started())
                .findAny()
                .<Command>map(listed -> listed.members().size() > 2
                        ? new Command.ChangeGroups(List.of(
                                new GroupChange(listed, InitialPlacement.replacementWithout(node, listed, random))))
                        : failure)
                .orElse(new Command.Together(List.of()));
    }
}
