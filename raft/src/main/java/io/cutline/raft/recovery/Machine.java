package io.cutline.raft.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.lucene.util.IOSupplier;

/** The state that a Raft group replicates. One thread at a time applies entries or installs a snapshot. */
public interface Machine {
    /** A place in the log. Of two logs, the one whose last place is greater is the more up to date. */
    record Position(long term, long index) implements Comparable<Position> {
        public static final Position NONE = new Position(0, -1);

        @Override
        public int compareTo(Position other) {
            return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
        }
    }

    /**
     * Applies a committed entry, alike on every replica. Indices rise and have gaps. The result goes to the leader's
     * {@link RaftReplica#submit}. Throwing fails this replica.
     */
    Object apply(Position position, byte[] entry) throws IOException;

    /** The same for an entry that is still in the log, so that a machine can wait for memory before it reads it. It may read it twice. */
    default Object apply(Position position, int entryBytes, IOSupplier<byte[]> entry) throws IOException {
        return apply(position, entry.get());
    }

    /** The entry up to which the state is on disk. The log may be dropped that far, and is replayed from there. Cheap. */
    Position durable();

    /** Whether it should begin from a snapshot, even though the log has every entry. Cheap. */
    default boolean wantsSnapshot() {
        return false;
    }

    /** Pins the files that hold the durable state, for a replica that is too far behind to use the log. */
    Snapshot snapshot() throws IOException;

    interface Snapshot extends AutoCloseable {
        Position position();

        /** From a relative name, which may have folders in it, to the file here. */
        Map<String, Path> files();

        @Override
        void close();
    }

    /** Replaces the state with another replica's snapshot, whose files are synced in a folder that this may move. Atomic across a crash. */
    void install(Path folder) throws IOException;
}
