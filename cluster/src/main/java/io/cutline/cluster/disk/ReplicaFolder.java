package io.cutline.cluster.disk;

import io.cutline.core.disk.Durable;
import io.cutline.metadata.GroupInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;

/** The files of one replica of a group, and marks beside them. A mark is an empty file, which needs no room and cannot rot. */
public final class ReplicaFolder {
    public record Mark(String name) {
        /** The replica was in the group from its start, or has caught up with it. It is not a blank that awaits rebuilding. */
        public static final Mark WHOLE = new Mark("whole");
        /** The replica was the group's only one, and so would lead without asking anybody. */
        public static final Mark ALONE = new Mark("alone");
        /** The replica was about to remove the group's other voters, so its log may already say that it is alone. */
        public static final Mark GOING_ALONE = new Mark("going-alone");
        /** The replica holds writes that its group has lost. */
        public static final Mark AHEAD = new Mark("ahead");

        /** The replica made something else of the log than most voters did. */
        public static final Mark DIVERGED = new Mark("diverged");

        /** The replica was begun in the place of such a one, and might make the same of that log. */
        public static final Mark REPLACES_DIVERGED = new Mark("replaces-diverged");

        /** The replica was a voter beyond doubt when its index was deleted, so it has all that it ever acknowledged. */
        public static final Mark SERVED_TO_THE_END = new Mark("served-to-the-end");

        /** The replica was found to be {@link #AHEAD} in this epoch of its index. */
        public static Mark aheadIn(int epoch) {
            return new Mark("ahead-in-epoch-" + epoch);
        }

        /** The replica was begun after the group's rescue of this number. */
        public static Mark begunAfter(int rescue) {
            return new Mark("after-rescue-" + rescue);
        }
    }

    static final String DRAFT = ".new";

    private final Path path;
    private final Path aside;
    private final Path forgotten;
    private final Path left;
    private final Path trash;

    ReplicaFolder(Path path, Path aside, Path forgotten, Path left, Path trash) {
        this.path = path;
        this.aside = aside;
        this.forgotten = forgotten;
        this.left = left;
        this.trash = trash;
    }

    public Path path() {
        return path;
    }

    /** Where a replica in this folder keeps its log. */
    public static Path logIn(Path folder, GroupInfo group) {
        return group.shardCount() == 0 ? folder.resolve("raft") : logOfShardsIn(folder);
    }

    public static Path logOfShardsIn(Path folder) {
        return folder.resolve("log");
    }

    /** Whether this replica of an index's group has applied an entry. The first that any leader writes names the voters. */
    public boolean hasHadLeader() {
        return Files.exists(path.resolve("log").resolve("voters"));
    }

    public boolean exists() {
        return Files.exists(path);
    }

    public void create() throws IOException {
        Files.createDirectories(path);
        Durable.syncFolder(path.getParent());
    }

    public boolean has(Mark mark) {
        return Files.exists(file(mark));
    }

    /** For whoever would delete a replica that is not whole. A mark that cannot be looked up is no evidence of that. */
    public boolean mayBeWhole() {
        return !Files.notExists(path) && !Files.notExists(file(Mark.WHOLE));
    }

    public void set(Mark mark, boolean present) throws IOException {
        Durable.mark(file(mark), present);
    }

    private Path file(Mark mark) {
        return path.resolve(mark.name());
    }

    /** The replica that was set aside for this one, which need not exist. */
    public ReplicaFolder aside() {
        return new ReplicaFolder(aside, aside, forgotten, left, trash);
    }

    /** Makes way for a new replica. If files are aside already, they are kept, and a blank that never caught up with them is not. */
    public void setAside() throws IOException {
        if (Files.exists(aside) && mayBeWhole()) {
            aside().keepAsForgotten();
        }
        if (Files.exists(aside)) {
            discard(path);
        } else {
            Files.move(path, aside, StandardCopyOption.ATOMIC_MOVE);
            Durable.syncFolder(path.getParent());
        }
    }

    /** Moves the replica to a place that nothing opens or deletes, and gives that place. */
    public Path keepAsForgotten() throws IOException {
        return moveInto(forgotten);
    }

    /** This group's replicas that {@link #keepAsForgotten} has moved. None if they cannot be listed. */
    public List<ReplicaFolder> forgottenOnes() {
        return Stream.ofNullable(forgotten.toFile().list())
                .flatMap(Stream::of)
                .filter(name -> name.startsWith(path.getFileName() + "-"))
                .map(name -> new ReplicaFolder(forgotten.resolve(name), aside, forgotten, left, trash))
                .toList();
    }

    Path moveInto(Path folder) throws IOException {
        Path kept = Files.createTempDirectory(Files.createDirectories(folder), path.getFileName() + "-");
        Durable.syncFolder(folder.getParent());
        Files.move(path, kept, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(folder);
        Durable.syncFolder(path.getParent());
        return kept;
    }

    /**
     * Puts a replica that is made from this one in its place, and keeps this one as forgotten. After a crash, calling it again carries on.
     *
     * @param done is set on the new replica, when {@code fill} has returned
     */
    public void replace(Mark done, IOConsumer<ReplicaFolder> fill) throws IOException {
        ReplicaFolder draft = new ReplicaFolder(draft(), aside, forgotten, left, trash);
        if (!draft.has(done)) {
            discard(draft.path);
            draft.create();
            fill.accept(draft);
            draft.set(done, true);
        }
        if (exists()) {
            keepAsForgotten();
        }
        Files.move(draft.path, path, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(path.getParent());
    }

    /**
     * Makes the replica beside its place, so that no half of it is ever opened. Any blank that is there is set aside.
     *
     * @param fill gets what earlier calls have left, also before a crash, and says whether it has finished
     */
    public boolean makeWhole(IOFunction<Path, Boolean> fill) throws IOException {
        ReplicaFolder draft = new ReplicaFolder(draft(), aside, forgotten, left, trash);
        draft.create();
        if (!fill.apply(draft.path)) {
            return false;
        }
        draft.set(Mark.WHOLE, true);
        if (exists()) {
            setAside();
        }
        Files.move(draft.path, path, StandardCopyOption.ATOMIC_MOVE);
        Durable.syncFolder(path.getParent());
        return true;
    }

    private Path draft() {
        return path.resolveSibling(path.getFileName() + DRAFT);
    }

    /** Whether the group has ever gone on without a replica that it had given to this node. That outlasts the replica's files. */
    public boolean hasLeft() {
        return Files.exists(left);
    }

    public void noteLeaving() throws IOException {
        Durable.syncFolder(Files.createDirectories(left.getParent()).getParent());
        Durable.mark(left, true);
    }

    public void deleteDraft() throws IOException {
        discard(draft());
    }

    public void deleteAside() throws IOException {
        discard(aside);
    }

    public void delete() throws IOException {
        discard(draft());
        discard(path);
        discard(aside);
    }

    /** Renames first, so that a crash leaves no half of a replica to be opened. */
    private void discard(Path folder) throws IOException {
        if (Files.exists(folder)) {
            Path doomed = trash.resolve(UUID.randomUUID().toString());
            Files.move(folder, doomed, StandardCopyOption.ATOMIC_MOVE);
            Durable.syncFolder(folder.getParent());
            IOUtils.rm(doomed);
        }
    }
}
