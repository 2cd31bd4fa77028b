package io.cutline.harness.check.faults;

import io.cutline.harness.local.Rig;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What can be done to the cluster. docs/promises.md describes each. */
public enum Fault {
    KILL,
    PAUSE,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_FILE,
    FULL_DISK,
    PARTITION,
    DEAF,
    MUTE,
    DELAY,
    LOSS,
    CLOCK_STEP,
    LOST_SHARD,
    HEAVY_QUERY,
    BROKEN_LINK,
    LAST_NODE,
    KILL_ALL,
    KILL_ALL_LOSE_DISK,
    STALE_WIPED_DOWN,
    STORM,
    SLOW,
    SLOW_ASSEMBLER,
    HEAVY_LOSS,
    NARROW,
    STUTTER,
    ASSEMBLER_LINK,
    STALLED_INDEX,
    RECREATE_CUT_OFF,
    RECREATE_PAUSED,
    RECREATE_SPLIT,
    HUNGRY_QUERY,
    CHANGE_REPLICAS,
    QUERY_FLOOD,
    WRITE_FLOOD,
    WIPE_IN_FLOOD,
    STALLED_CLIENTS,
    SLOW_DISK,
    HUNG_DISK,
    ROTTING_FILES,
    ADD_NODE,
    CUT_OFF_RELAY;

    private static final Duration SHORT = Duration.ofSeconds(8);

    /** Longer than {@code max_staleness}, for which queries can make do with an old cut. */
    private static final Duration LONG = Duration.ofSeconds(40);

    /**
     * The others are dealt only by name. Two are newer than the recorded seeds, whose order of faults they would change. One needs
     * files that take half a minute to appear, one is never undone, and one needs a large cluster.
     */
    public static List<Fault> usual() {
        return List.copyOf(
                EnumSet.complementOf(EnumSet.of(SLOW_DISK, HUNG_DISK, ROTTING_FILES, ADD_NODE, CUT_OFF_RELAY)));
    }

    public Optional<Rig.Part> needs() {
        return switch (this) {
            case PARTITION, DEAF, MUTE, DELAY, LOSS, BROKEN_LINK, STORM, CUT_OFF_RELAY -> Optional.of(Rig.Part.LINKS);
            case SLOW, SLOW_ASSEMBLER, HEAVY_LOSS, NARROW, ASSEMBLER_LINK, RECREATE_CUT_OFF, RECREATE_SPLIT ->
                Optional.of(Rig.Part.LINKS);
            case CLOCK_STEP -> Optional.of(Rig.Part.WALL_CLOCKS);
            case FULL_DISK -> Optional.of(Rig.Part.SMALL_DISKS);
            case SLOW_DISK, HUNG_DISK -> Optional.of(Rig.Part.SLOW_DISKS);
            default -> Optional.empty();
        };
    }

    /** Two nodes can be cut off from a majority only among five, replicas need nodes to go to, and up to 16 nothing is relayed. */
    public int fewestNodes() {
        return switch (this) {
            case RECREATE_SPLIT, CHANGE_REPLICAS -> 5;
            case CUT_OFF_RELAY -> 17;
            default -> 3;
        };
    }

    Duration length() {
        return switch (this) {
            case SLOW, SLOW_ASSEMBLER, HEAVY_LOSS, NARROW, STUTTER, ASSEMBLER_LINK, CUT_OFF_RELAY -> LONG;
            case RECREATE_CUT_OFF, RECREATE_PAUSED, RECREATE_SPLIT -> LONG;
            case QUERY_FLOOD, WRITE_FLOOD, STALLED_CLIENTS, SLOW_DISK, HUNG_DISK -> LONG;
            default -> SHORT;
        };
    }

    /** It is dealt once to each of these. With none, it is dealt once, by lot. */
    List<Roles.Aim> aims() {
        return switch (this) {
            case SLOW, HEAVY_LOSS, NARROW, STUTTER, ASSEMBLER_LINK, SLOW_DISK, HUNG_DISK ->
                List.of(Roles.Aim.LEADER, Roles.Aim.ASSEMBLER);
            case SLOW_ASSEMBLER -> List.of(Roles.Aim.ASSEMBLER);
            case CUT_OFF_RELAY -> List.of(Roles.Aim.RELAY);
            default -> List.of();
        };
    }

    /** For how long it holds the node up each time, unless told otherwise. Zero where that is not a choice. */
    Duration delay() {
        return Duration.ofMillis(
                switch (this) {
                    case SLOW, SLOW_DISK -> 1_200;
                    case SLOW_ASSEMBLER -> 400;
                    case STUTTER -> 1_300;
                    default -> 0;
                });
    }

    /** Whether promise 6 covers it. */
    boolean hitsOneNode() {
        return switch (this) {
            case LAST_NODE, KILL_ALL, KILL_ALL_LOSE_DISK, STALE_WIPED_DOWN, STORM, RECREATE_SPLIT -> false;
            case QUERY_FLOOD, WRITE_FLOOD, WIPE_IN_FLOOD -> false;
            default -> true;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
