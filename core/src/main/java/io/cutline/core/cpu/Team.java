package io.cutline.core.cpu;

import io.cutline.core.wire.Since;
import java.util.function.Supplier;

/**
 * Those whose work counts together when the cores are shared. Teams that all want more get CPU in the ratio of their shares.
 *
 * @param key stands for its name. Two names with one key only share their CPU
 */
@Since(9)
public record Team(long key, int share) {
    /** Whose work is the node's own, or comes from a node that names no team. */
    public static final Team NOBODY = new Team(0, 1);

    /** The teams for which a node had no place of their own. */
    public static final Team CROWD = new Team(1, 1);

    /** A team's savings grow with its share, and are spent at the others' cost. */
    public static final int MOST_SHARE = 100;

    private static final ScopedValue<Team> ACTING = ScopedValue.newInstance();

    /** What makes a team. Each has names of its own. */
    public enum Kind {
        ROLE,
        USER,
        APPLICATION;

        public Team named(String name, int share) {
            long kind = this == ROLE ? 1 : this == USER ? 2 : 3;
            return new Team(kind << Integer.SIZE | Integer.toUnsignedLong(name.hashCode()), share);
        }
    }

    public Team {
        if (share < 1) {
            throw new IllegalArgumentException("a team's share is " + share + ", expected at least 1");
        }
    }

    /** The team that the caller works for: the one that it is {@linkplain #call called} as, or else its task's. */
    public static Team current() {
        return ACTING.isBound() ? ACTING.get() : CpuScheduler.inheritedTeam();
    }

    /** Does work on the caller's thread as this team, so that the tasks which it starts are this team's. */
    public <T> T call(Supplier<T> work) {
        return ScopedValue.where(ACTING, this).call(work::get);
    }
}
