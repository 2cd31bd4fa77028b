package io.cutline.metadata;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * A process to which the metadata's leader may grant leases. A name and an address are not enough, since a node that hangs may be replaced.
 *
 * @param incarnation empty below wire level 8, where an address is taken to have one process at a time
 */
public record Holder(
        String node,
        String transport,
        @Since(8) @Added(tag = 0) Optional<Incarnation> incarnation) {
    /** Stands for every process that a lost part of the metadata may have listed. */
    public static final Holder UNKNOWN = new Holder("", "", Optional.empty());

    public static Holder of(NodeInfo node) {
        return new Holder(node.name(), node.transport(), node.incarnation());
    }

    /** Whether the two are one process, or one is a restart of the other that could not have begun while that ran. */
    public boolean isInPlaceOf(Holder other) {
        return matches(other, Incarnation::excludes);
    }

    /** Whether they have one address and one data folder, as after a reboot. A clone of a volume that has no name passes too. */
    boolean hasFolderOf(Holder other) {
        return matches(other, (a, b) -> a.folder() == b.folder());
    }

    private boolean matches(Holder other, BiPredicate<Incarnation, Incarnation> test) {
        return node.equals(other.node)
                && transport.equals(other.transport)
                && (incarnation.isEmpty()
                        || other.incarnation.isEmpty()
                        || test.test(incarnation.get(), other.incarnation.get()));
    }

    public boolean mayBeNamed(String name) {
        return node.equals(name) || equals(UNKNOWN);
    }
}
