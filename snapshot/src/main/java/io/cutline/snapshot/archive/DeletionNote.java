package io.cutline.snapshot.archive;

import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A blob that says since when a snapshot has been gone. A sweep frees no file of a snapshot without one, since a name that is missing from a
 * list may only have been overlooked.
 *
 * @param name present if a client deleted the snapshot, and the blob then holds its head. Empty if a sweep found its files and no head
 * @param millis by the writer's wall clock, which only decides how long the files stay
 */
record DeletionNote(Optional<String> name, UUID id, long millis) {
    static final String FOLDER = "deleted";
    static final Duration KEEP_FOR = Duration.ofDays(1);

    private static final String NAMELESS = "_";
    private static final Pattern KEY = Pattern.compile(
            "%s/(%s|%s)\\.(%s)\\.(0|[1-9][0-9]{0,17})".formatted(FOLDER, NAMELESS, SnapshotName.NAME, Archive.ID));

    static Optional<DeletionNote> ofKey(String key) {
        Matcher parts = KEY.matcher(key);
        return parts.matches()
                ? Optional.of(new DeletionNote(
                        Optional.of(parts.group(1)).filter(name -> !name.equals(NAMELESS)),
                        UUID.fromString(parts.group(2)),
                        Long.parseLong(parts.group(3))))
                : Optional.empty();
    }

    Optional<SnapshotName> snapshot() {
        return name.map(known -> new SnapshotName(known, id));
    }

    boolean isDue(long nowMillis) {
        return nowMillis - millis >= KEEP_FOR.toMillis();
    }

    String key() {
        return FOLDER + "/" + name.orElse(NAMELESS) + "." + id + "." + millis;
    }
}
