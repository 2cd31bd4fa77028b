package io.cutline.cluster.recovery;

import io.cutline.cluster.state.GroupInfo;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells a sealed group's leader when the children may take its place. Their first state must be on a majority of their voters, as any
 * committed entry is. The other replicas are waited for briefly.
 */
public final class SealWatch {
    private final GroupInfo group;
    private final long graceNanos;
    private final Set<String> unsealed;
    private final Set<String> absent = new HashSet<>();
    private OptionalLong majoritySinceNanos = OptionalLong.empty();

    public SealWatch(GroupInfo group, long graceNanos) {
        this.group = group;
        this.graceNanos = graceNanos;
        unsealed = new TreeSet<>(group.readers());
    }

    /** The replicas that are not known to have their shards on disk as of the seal. */
    public List<String> unsealed() {
        return List.copyOf(unsealed);
    }

    /** @param running false if the node did not answer, or has no replica open */
    public void heard(String node, boolean sealed, boolean running) {
        if (sealed) {
            unsealed.remove(node);
        } else if (running) {
            absent.remove(node);
        } else {
            absent.add(node);
        }
    }

    boolean hasMajority() {
        return 2
                        * group.members().stream()
                                .filter(node -> !unsealed.contains(node))
                                .count()
                > group.members().size();
    }

    public boolean isOver(long nowNanos) {
        if (!hasMajority()) {
            return false;
        }
        majoritySinceNanos = OptionalLong.of(majoritySinceNanos.orElse(nowNanos));
        return absent.containsAll(unsealed) || nowNanos - majoritySinceNanos.getAsLong() >= graceNanos;
    }
}
