package io.cutline.snapshot;

import io.cutline.snapshot.archive.Begun;
import io.cutline.snapshot.archive.Ended;
import io.cutline.snapshot.archive.SnapshotName;
import io.cutline.snapshot.archive.Tally;
import java.util.Optional;

/**
 * A snapshot as it is listed.
 *
 * @param begun empty if that cannot be read
 * @param reason why it is in this state, or nothing
 */
public record Summary(
        SnapshotName name, Optional<Begun> begun, Optional<Ended> ended, State state, String reason, Tally tally) {
    public enum State {
        IN_PROGRESS,
        SUCCESS,
        FAILED,
        /** Of a later wire level, so nothing is known of it but its name. */
        INCOMPATIBLE
    }

    static Summary ended(SnapshotName name, Begun begun, Ended ended) {
        return new Summary(
                name,
                Optional.of(begun),
                Optional.of(ended),
                ended.failure().isEmpty() ? State.SUCCESS : State.FAILED,
                ended.failure().orElse(""),
                ended.tally());
    }

    static Summary unfinished(SnapshotName name, Begun begun, State state, String reason, Tally tally) {
        return new Summary(name, Optional.of(begun), Optional.empty(), state, reason, tally);
    }

    static Summary unreadable(SnapshotName name, State state, String reason) {
        return new Summary(name, Optional.empty(), Optional.empty(), state, reason, Tally.NONE);
    }

    public long startMillis() {
        return begun.map(Begun::startMillis).orElse(0L);
    }

    public int shards() {
        return begun.map(Begun::shards).orElse(0);
    }
}
