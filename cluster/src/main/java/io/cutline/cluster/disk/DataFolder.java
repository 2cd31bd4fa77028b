package io.cutline.cluster.disk;

import io.cutline.core.disk.Durable;
import io.cutline.core.wire.WireLevel;
import io.cutline.raft.CheckedFile;
import io.cutline.raft.CorruptReplicaException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.Lock;
import org.apache.lucene.store.LockObtainFailedException;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data folder, locked while this is open.
 *
 * <pre>
 * node, node.spare   the format, the node's name and its roster, twice
 * node.F-at-L        an empty file while the format is F, and the node still starts at wire level L
 * node.from-8        an empty file, if the cluster has skipped wire level 9
 * node.probe         one byte, written over and over to time the disk
 * node.vouched       an empty file, unless an earlier build may have grown the cluster from this node alone, unknown to this disk
 * node.stop          the token of the last clean stop that the metadata was told of
 * state              the newest state of the metadata that the node has had
 * witnessed          how far this node has seen each group's log go
 * sightings          when each named cut was listed, by the clock of this boot
 * groups/UUID/       a replica of a group
 * damaged/UUID/      a replica that was set aside, until its successor has caught up
 * forgotten/UUID-N/  a replica that the metadata may have forgotten, until an operator deletes it
 * deleted/NAME-UUID/ the replicas of a deleted index, for a day
 * adopting/UUID.UUID/ those of an earlier index, made ready for the index that adopts them
 * left/UUID          an empty file for a group that was moved from here, or replaced
 * joins/UUID/        the join indices of an index, which are built again if they are lost
 * spill/             the temporary files of queries
 * queries            recent queries, to warm up on at the next start
 * trash/             what is being deleted, and the shards of a rehearsal
 * </pre>
 */
public final class DataFolder implements RosterDisk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    /** A log takes its room a megabyte at a time, and a shard's commit takes more. */
    private static final long LEAST_FREE_BYTES = 8 << 20;

    /** Somewhat more than a node needs in order to lead and to restore, since deleted replicas go only once a second. */
    private static final long WORKING_BYTES = 768 << 20;

    private static final String LOCK = "node.lock";
    private static final String FROM_EIGHT = "node.from-8";

    record Identity(String node, Optional<Roster> roster) {}

    private final Path root;
    private final String node;
    private final Lock lock;
    private final List<Path> identityFiles;
    private final Object identityLock = new Object();
    private final WireLevel level;
    private final DeletedReplicas deleted;

    /** That of the identity files, which stands for the whole folder: a node reads them before anything else. */
    private volatile int format;

    /** The level that the next start would put in force, at least. It is below the format while an upgrade is being finished. */
    private volatile int stamped;

    private boolean closed;

    private DataFolder(Path root, String node, Lock lock, WireLevel level) {
        this.level = level;
        this.root = root;
        this.node = node;
        this.lock = lock;
        this.identityFiles = List.of(root.resolve("node"), root.resolve("node.spare"));
        deleted = new DeletedReplicas(root.resolve("deleted"), trashIn(root), this::isRoomNeeded, System::nanoTime);
    }

    private boolean isRoomNeeded() {
        return hasLessFreeThan(Math.min(WORKING_BYTES, root.toFile().getTotalSpace() / 20 * 3));
    }

    private boolean hasLessFreeThan(long bytes) {
        return root.toFile().getUsableSpace() < bytes;
    }

    /** Gives up deleted replicas, oldest first, until so much is free. For work that would otherwise fail. It waits for the disk. */
    public void makeRoom(long freeBytes) {
        deleted.purgeWhile(() -> hasLessFreeThan(freeBytes));
    }

    public DeletedReplicas deleted() {
        return deleted;
    }

    /** Creates the folder if need be. The message of what it throws is for the operator. */
    public static DataFolder open(Path root, String node) throws IOException {
        return open(root, node, WireLevel.ofProcess());
    }

    /** @param level is raised to the folder's format */
    public static DataFolder open(Path root, String node, WireLevel level) throws IOException {
        DataFolder folder = new DataFolder(root, node, lock(root), level);
        try {
            folder.claim();
            return folder;
        } catch (IOException e) {
            folder.close();
            throw e;
        }
    }

    /** For a process that is no node, and replays a log that lies within a data folder. See {@link WireLevel#lastBeforeTen}. */
    public static void replayAsItsNode(Path within) throws IOException {
        for (Path root = within.toAbsolutePath(); root != null; root = root.getParent()) {
            Path identity = root.resolve("node");
            if (Files.isRegularFile(identity) && Files.isDirectory(root.resolve("groups"))) {
                if (Files.exists(root.resolve(FROM_EIGHT)) || CheckedFile.formatOf(identity) <= 8) {
                    WireLevel.ofProcess().noteSkippingNine();
                }
                return;
            }
        }
    }

    /** Whether a node has kept any part of a cluster there. The folder may be in use, or missing. */
    public static boolean holdsReplicas(Path root) throws IOException {
        Path groups = root.resolve("groups");
        return Files.isDirectory(groups) && !children(groups).isEmpty();
    }

    private static Lock lock(Path root) throws IOException {
        try (FSDirectory directory = FSDirectory.open(root)) {
            return directory.obtainLock(LOCK);
        } catch (LockObtainFailedException e) {
            throw new IOException("the data folder " + root + " is in use by another node", e);
        } catch (IOException e) {
            throw new IOException("cannot use " + root + " as a data folder: " + e, e);
        }
    }

    private void claim() throws IOException {
        // First, so that a folder of another format is refused as it was found.
        Optional<Identity> identity = identity();
        int first = CheckedFile.formatOf(identityFiles.getFirst());
        int spare = CheckedFile.formatOf(identityFiles.getLast());
        format = Math.min(first, spare);
        int newest = Math.max(first, spare);
        int startsAt = IntStream.range(WireLevel.OLDEST, newest)
                .filter(lower -> Files.exists(heldBack(newest, lower)))
                .max()
                .orElse(newest);
        stamped = Math.min(format, startsAt);
        if (Files.exists(root.resolve(FROM_EIGHT))) {
            level.noteSkippingNine();
        }
        level.raiseTo(startsAt);
        if (identity.isEmpty()) {
            requireNothingInTheWay();
        }
        for (String name : List.of("groups", "damaged", "trash")) {
            Files.createDirectories(root.resolve(name));
        }
        Stream.of(
                        "",
                        "groups",
                        "damaged",
                        "trash",
                        "forgotten",
                        "deleted",
                        "adopting",
                        "joins",
                        "spill",
                        "state",
                        "state.new",
                        "queries",
                        "queries.new")
                .map(root::resolve)
                .filter(Files::exists)
                .forEach(DataFolder::keepPrivate);
        syncAncestors();
        if (identity.isEmpty()) {
            if (!groups().isEmpty()) {
                throw refusal("holds replicas, but not the file that says whose they are");
            }
            vouch();
            writeRoster(Optional.empty());
        } else if (!identity.get().node().equals(node)) {
            throw refusal("belongs to node " + identity.get().node() + ", not to " + node);
        }
        if (startsAt < newest) {
            // One of the two files may lack the bar.
            barBuildsBefore(newest);
        }
        for (Path left : children(trashIn(root))) {
            IOUtils.rm(left);
        }
    }

    /** A node deletes and replaces what it finds under these names, and here no node has put it there. */
    private void requireNothingInTheWay() throws IOException {
        for (String name : List.of("spill", "state", "queries", "joins", "trash")) {
            Path path = root.resolve(name);
            if (Files.isDirectory(path) ? !children(path).isEmpty() : Files.exists(path)) {
                throw refusal("is no node's, and has a " + name
                        + " of its own, which a node would delete. Choose an empty folder");
            }
        }
    }

    /** The files hold every document, and the hashes of passwords. A mounted volume may be another's, and must still open. */
    private static void keepPrivate(Path path) {
        try {
            Files.setPosixFilePermissions(
                    path, PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwx------" : "rw-------"));
        } catch (IOException | UnsupportedOperationException e) {
            LOG.warn("Cannot keep other accounts out of {}: {}", path, e.toString());
        }
    }

    /** Any of these names may have been made a moment ago, and a power cut that took one would take all below it. */
    private void syncAncestors() throws IOException {
        for (Path folder = root.toRealPath(); folder != null; folder = folder.getParent()) {
            // A folder that this user cannot both read and change is not one that it has added a name to.
            if (Files.isReadable(folder) && Files.isWritable(folder)) {
                Durable.syncFolder(folder);
            }
        }
    }

    private Optional<Identity> identity() throws IOException {
        boolean damaged = false;
        for (Path file : identityFiles) {
            try {
                Optional<Identity> identity = CheckedFile.read(file, Identity.class);
                if (identity.isPresent()) {
                    return identity;
                }
            } catch (CorruptReplicaException e) {
                damaged = true;
            }
        }
        if (damaged) {
            throw refusal("has damaged identity files. Empty it, and the node will be rebuilt from its peers");
        }
        return Optional.empty();
    }

    private void write(Optional<Roster> roster, int leastFormat) throws IOException {
        synchronized (identityLock) {
            int next = Math.max(format, leastFormat);
            for (Path file : identityFiles) {
                CheckedFile.write(file, Identity.class, new Identity(node, roster), next);
            }
            format = next;
        }
    }

    /** Whether the folder has a format that is a wire level. Those of formats 4 and 5 have not. */
    public boolean isStamped() {
        return format >= WireLevel.OLDEST;
    }

    /** Makes builds that lack the level in force refuse the folder. It comes before anything is stored that they would misread. */
    public void stamp() throws IOException {
        stamp(level.inForce());
    }

    /** Likewise, for a level that every member knows. It is in force from the next start, if not sooner. */
    public void stamp(int coming) throws IOException {
        if (stamped >= coming) {
            return;
        }
        synchronized (identityLock) {
            int next = Math.max(stamped, coming);
            if (format < next) {
                write(readRoster(), next);
            } else if (format > next) {
                Durable.mark(heldBack(format, next), true);
            }
            for (int lower = WireLevel.OLDEST; lower < next; lower++) {
                Durable.mark(heldBack(format, lower), false);
            }
            stamped = next;
        }
    }

    /** Makes builds that lack this level refuse the folder. No start puts it in force for that, since other members may yet go back. */
    public void barBuildsBefore(int coming) throws IOException {
        synchronized (identityLock) {
            if (format < coming) {
                int inForce = level.inForce();
                if (inForce == 8 && coming > 9) {
                    Durable.mark(root.resolve(FROM_EIGHT), true);
                    level.noteSkippingNine();
                }
                Durable.mark(heldBack(coming, inForce), inForce < coming);
                write(readRoster(), coming);
            }
        }
    }

    private Path heldBack(int ofFormat, int atLevel) {
        return root.resolve("node." + ofFormat + "-at-" + atLevel);
    }

    private IOException refusal(String why) {
        return new IOException("the data folder " + root + " " + why);
    }

    public Path lockFile() {
        return root.resolve(LOCK);
    }

    public Path stopToken() {
        return root.resolve("node.stop");
    }

    /** Those that {@link #stopToken} had, and that notes still name. */
    public Path earlierStopTokens() {
        return root.resolve("node.stops");
    }

    public Path joinIndices() {
        return root.resolve("joins");
    }

    /** It holds nothing of anybody else's, and is emptied at each start. */
    public static Path trashIn(Path root) {
        return root.resolve("trash");
    }

    public Path testimony() {
        return root.resolve("witnessed");
    }

    public Path cutSightings() {
        return root.resolve("sightings");
    }

    public Path storedState() {
        return root.resolve("state");
    }

    @Override
    public boolean isVouchedFor() {
        return Files.exists(root.resolve("node.vouched"));
    }

    @Override
    public void vouch() throws IOException {
        Durable.mark(root.resolve("node.vouched"), true);
    }

    @Override
    public Optional<Roster> readRoster() throws IOException {
        return identity().flatMap(Identity::roster);
    }

    @Override
    public void writeRoster(Roster roster) throws IOException {
        writeRoster(Optional.of(roster));
    }

    private void writeRoster(Optional<Roster> roster) throws IOException {
        if (level.skipsNine()) {
            // A node that joins later has it from its peers.
            Durable.mark(root.resolve(FROM_EIGHT), true);
        }
        write(roster, level.inForce());
        stamp();
    }

    /** Does in a small way what a log does, so it takes as long, and fails or hangs with it. The lock keeps it from a folder that was closed. */
    public synchronized void probe() throws IOException {
        if (closed) {
            return;
        }
        try (FileChannel file =
                FileChannel.open(root.resolve("node.probe"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(1));
            file.force(false);
        }
        children(root);
        if (root.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
            throw new IOException("the disk is full");
        }
    }

    /** The groups that have files here, in use, in the making or set aside. */
    public Set<UUID> groups() throws IOException {
        Set<UUID> groups = new TreeSet<>();
        for (String parent : List.of("groups", "damaged")) {
            children(root.resolve(parent)).stream()
                    .map(child -> child.getFileName().toString().replace(ReplicaFolder.DRAFT, ""))
                    .filter(name -> name.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"))
                    .forEach(name -> groups.add(UUID.fromString(name)));
        }
        return groups;
    }

    /** Their paths within this folder. None if they cannot be listed. */
    public List<String> forgotten() {
        return Stream.ofNullable(root.resolve("forgotten").toFile().list())
                .flatMap(Stream::of)
                .sorted()
                .map(name -> "forgotten/" + name)
                .toList();
    }

    /** Whether one of the {@link #forgotten} is there because it differed from its group. */
    public boolean hasDiverged(String forgotten) {
        return Files.exists(root.resolve(forgotten).resolve(ReplicaFolder.Mark.DIVERGED.name()));
    }

    public ReplicaFolder replica(UUID group) {
        String name = group.toString();
        return new ReplicaFolder(
                root.resolve("groups").resolve(name),
                root.resolve("damaged").resolve(name),
                root.resolve("forgotten"),
                root.resolve("left").resolve(name),
                trashIn(root));
    }

    private static List<Path> children(Path folder) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            return children.toList();
        }
    }

    @Override
    public String toString() {
        return root.toString();
    }

    @Override
    public synchronized void close() {
        closed = true;
        IOUtils.closeWhileHandlingException(lock);
    }
}
