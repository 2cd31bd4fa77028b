package io.cutline.tools.files;

import io.cutline.tools.client.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How far an import has come, kept in a file. It notes only what the cluster has acknowledged. It is not synced. Without it, an
 * import starts anew. Thread-safe.
 */
final class ImportProgress {
    /** The documents of one shard whose sequence numbers are above {@code after}, up to {@code through}. */
    record Range(int shard, long after, long through) {}

    /** @param between names the two indices by their uuids, and how documents are written */
    record State(String between, List<Range> ranges, long read, long rejected) {}

    private final Path file;
    private State state;

    ImportProgress(Path file, State state) {
        this.file = file;
        save(state);
    }

    /** Empty if the file is missing, damaged, or of another import. */
    static Optional<State> find(Path file, String between) {
        try {
            return Optional.of(Json.MAPPER.readValue(file.toFile(), State.class))
                    .filter(found -> between.equals(found.between()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    synchronized State state() {
        return state;
    }

    /** The range at this position has been copied through a sequence number. */
    synchronized void advance(int position, long through, int read, long rejected) {
        List<Range> ranges = new ArrayList<>(state.ranges());
        Range old = ranges.get(position);
        ranges.set(position, new Range(old.shard(), through, old.through()));
        save(new State(state.between(), ranges, state.read() + read, state.rejected() + rejected));
    }

    private void save(State next) {
        state = next;
        try {
            Files.writeString(draft(), Json.write(state));
            Files.move(draft(), file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + "; name another with --progress-file", e);
        }
    }

    void delete() throws IOException {
        Files.deleteIfExists(file);
    }

    private Path draft() {
        return file.resolveSibling(file.getFileName() + ".new");
    }
}
