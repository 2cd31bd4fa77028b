package io.cutline.harness.check.faults;

import io.cutline.harness.local.Rig;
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
    ROTTING_FILES,
    ADD_NODE;

    /** The others are dealt only by name: one needs files that take half a minute to appear, and one is never undone. */
    public static List<Fault> usual() {
        return List.copyOf(EnumSet.complementOf(EnumSet.of(ROTTING_FILES, ADD_NODE)));
    }

    public Optional<Rig.Part> needs() {
        return switch (this) {
            case PARTITION, DEAF, MUTE, DELAY, LOSS, BROKEN_LINK, STORM -> Optional.of(Rig.Part.LINKS);
            case CLOCK_STEP -> Optional.of(Rig.Part.WALL_CLOCKS);
            case FULL_DISK -> Optional.of(Rig.Part.SMALL_DISKS);
            default -> Optional.empty();
        };
    }

    /** Whether promise 6 covers it. */
    boolean hitsOneNode() {
        return switch (this) {
            case BROKEN_LINK, LAST_NODE, KILL_ALL, KILL_ALL_LOSE_DISK, STALE_WIPED_DOWN, STORM -> false;
            default -> true;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
