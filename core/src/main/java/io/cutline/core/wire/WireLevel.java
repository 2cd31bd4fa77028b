package io.cutline.core.wire;

import io.cutline.core.ErrorCode;
import java.lang.reflect.AnnotatedElement;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What a node may send and store. A build can write every level from {@link #LEAST_SHARED} to {@link #NEWEST}, and keeps to the one that is
 * <em>in force</em>, which every member of its cluster can read. That never falls. Thread-safe. See docs/internals/encoding.md.
 */
public final class WireLevel {
    /** That of a node which names none. It rises only with the transport's version, and so with a full stop. */
    public static final int OLDEST = 6;

    /**
     * The least at which this build takes part in a cluster, so only what came later need ask {@link #allows}. A node whose folder is below
     * it only greets its peers until it has reached it.
     */
    public static final int LEAST_SHARED = 8;

    public static final int NEWEST = 10;

    private static final int TOLD_APART = 9;

    private static final WireLevel OF_PROCESS = new WireLevel(NEWEST, NEWEST);

    private final AtomicInteger inForce;
    private final int newest;
    private volatile boolean hasEarlierPeer;
    private volatile boolean skipsNine;

    /** For tests that play several builds. Codecs go by {@link #ofProcess} alone. */
    public WireLevel(int inForce, int newest) {
        this.inForce = new AtomicInteger(inForce);
        this.newest = newest;
    }

    public static WireLevel ofProcess() {
        return OF_PROCESS;
    }

    /** For a process that is about to become a node. Its folder and its peers then raise the level. Any other has the newest. */
    public static void startProcessAt(int level) {
        OF_PROCESS.inForce.set(level);
        OF_PROCESS.hasEarlierPeer = false;
        OF_PROCESS.skipsNine = false;
    }

    /** Whether this process may send and store what came with that level. Once true, it stays so. */
    public static boolean allows(int level) {
        return level <= OF_PROCESS.inForce();
    }

    /** Its {@link Since}, or else the oldest. */
    public static int of(AnnotatedElement member) {
        Since since = member.getAnnotation(Since.class);
        return since == null ? OLDEST : since.value();
    }

    public static int of(Enum<?> constant) {
        try {
            return of(constant.getDeclaringClass().getField(constant.name()));
        } catch (NoSuchFieldException e) {
            throw new LinkageError("an enum lacks its constant", e);
        }
    }

    /** The least level at which it may be encoded. */
    static int neededFor(AnnotatedElement member) {
        Since since = member.getAnnotation(Since.class);
        return since == null || since.early() ? OLDEST : since.value();
    }

    /** Throws UNSUPPORTED below that level. */
    public static void require(int level, String what) {
        if (!allows(level)) {
            throw ErrorCode.UNSUPPORTED.error(describeNeed(what, level));
        }
    }

    public static String describeNeed(String what, int level) {
        return "%s needs wire level %d, and the cluster is at %d. Upgrade every node, and then run: cutline admin finish-upgrade"
                .formatted(what, level, OF_PROCESS.inForce());
    }

    /** Why this build shares no cluster with that peer, whose level is below {@link #LEAST_SHARED}. */
    public static String describeEarlierPeer(String peer) {
        return ("%s runs an earlier build below wire level %d, with which this build shares no cluster. Run 09c368c4 on every node, and "
                        + "`cutline admin finish-upgrade` there, first. Or else stop every node, and then start all with this build")
                .formatted(peer, LEAST_SHARED);
    }

    public int inForce() {
        return inForce.get();
    }

    /**
     * 8 or 9. Log entries of those two look alike and were not applied alike, so they are taken for entries of the release from which the
     * cluster came.
     */
    public int lastBeforeTen() {
        // In this order, since the note comes before the rise.
        return inForce() <= 8 || skipsNine ? 8 : 9;
    }

    /** Whether the cluster goes, or went, from level 8 to a later one than 9. */
    public boolean skipsNine() {
        return skipsNine;
    }

    public void noteSkippingNine() {
        skipsNine = true;
    }

    /** The highest that the build knows. */
    public int newest() {
        return newest;
    }

    /**
     * Whether every running node's build has that level, as far as this node has heard. Unlike the level in force it may fall, or be wrong
     * for a moment. So it only chooses between calls that are {@link Since#early} and those that they replace.
     * Only builds that lack level {@link #TOLD_APART} are heard of, so a later level is known to all only once it is in force.
     */
    public boolean isKnownToAll(int level) {
        return level <= inForce() || (level <= Math.min(newest, TOLD_APART) && !hasEarlierPeer);
    }

    /** Takes in whether some node is running a build that lacks level {@link #TOLD_APART}. */
    public void noteEarlierPeer(boolean runs) {
        hasEarlierPeer = runs;
    }

    /** Takes in that the cluster has reached this level. One that the build does not know is passed over: peers refuse it then. */
    public void raiseTo(int level) {
        if (level > inForce() && level <= newest) {
            inForce.accumulateAndGet(level, Math::max);
        }
    }
}
