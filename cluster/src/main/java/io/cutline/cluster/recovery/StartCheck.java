package io.cutline.cluster.recovery;

import com.google.common.primitives.Longs;
import io.cutline.cluster.data.LastWrite;
import io.cutline.cluster.data.LedgerChecks;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.ReplicaFolder.Mark;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Holder;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.LastServed;
import io.cutline.metadata.NodeInfo;
import io.cutline.raft.CheckedFile;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a replica of an index closed while it is in doubt, and keeps the metadata's {@link LastServed} notes for this node. */
public final class StartCheck {
    private static final Logger LOG = LoggerFactory.getLogger(StartCheck.class);

    /** The metadata may be stopping too. Without the note, the node still starts at the same address. */
    private static final Duration NOTE_LIMIT = Duration.ofMillis(1500);

    private final NodeInfo self;
    private final MetadataClient metadata;
    private final DataFolder folder;
    private final LedgerChecks ledger;
    private final Supplier<ClusterState> onDisk;
    private final Set<LastServed> unmatched = ConcurrentHashMap.newKeySet();

    /** By group, the epoch in which this process found an only replica that had not stopped cleanly, until that doubt has ended. */
    private final Map<UUID, OptionalInt> crashedIn = new ConcurrentHashMap<>();

    /** @param onDisk gives the state that this node has stored */
    public StartCheck(
            NodeInfo self,
            MetadataClient metadata,
            DataFolder folder,
            Supplier<ClusterState> onDisk,
            LedgerChecks ledger) {
        this.ledger = ledger;
        this.self = self;
        this.metadata = metadata;
        this.folder = folder;
        this.onDisk = onDisk;
    }

    /** Why the replica must not be opened or made now. */
    Optional<String> objectionTo(GroupInfo group) {
        ReplicaFolder replica = folder.replica(group.id());
        crashedIn.computeIfAbsent(
                group.id(), _ -> mayHaveCrashedAlone(group) ? epochOf(group.id()) : OptionalInt.empty());
        if (group.shardCount() > 0
                && !replica.exists()
                && onDisk.get()
                        .dataGroups()
                        .noneMatch(listed -> listed.id().equals(group.id()) && listed.isOn(self.name()))) {
            return Optional.of("its node has yet to store the metadata that lists it");
        }
        return noteOn(group)
                .filter(note -> replica.has(Mark.WHOLE) && !isVouchedForBy(note))
                .map(this::describe)
                .or(
                        () -> noteOn(group)
                                .filter(this::mayStillBeServed)
                                .map(
                                        _ ->
                                                "it may be the only replica, and opens once the write lease of its node's last process has lapsed"))
                .or(() -> needOfWitnesses(group.id()));
    }

    private boolean mayHaveCrashedAlone(GroupInfo group) {
        return group.shardCount() > 0
                && group.started()
                && group.mayBeAloneOn(self.name())
                && metadata.state().nodes().size() > 1
                && folder.replica(group.id()).has(Mark.WHOLE)
                && noteOn(group).flatMap(LastServed::stop).isEmpty();
    }

    private OptionalInt epochOf(UUID group) {
        return metadata.state().indexOf(group).stream()
                .mapToInt(IndexInfo::epoch)
                .findAny();
    }

    /** A volume that was rolled back looks like a crash, and any one peer may be the only witness of its last writes. */
    private Optional<String> needOfWitnesses(UUID group) {
        Optional<List<String>> awaited = witnessesAwaitedBy(group);
        if (awaited.isEmpty()) {
            return Optional.of(
                    "it is the only replica, and opens once the other nodes have been asked about its last writes");
        }
        if (awaited.get().isEmpty()) {
            crashedIn.put(group, OptionalInt.empty());
            return Optional.empty();
        }
        return Optional.of(
                ("it is the only replica, and did not stop cleanly. The silent nodes %s may know of writes that this disk lacks. "
                                + "Start them. To go on without their word, run: %s")
                        .formatted(awaited.get(), overrideFor(group)));
    }

    private String overrideFor(UUID group) {
        ClusterState state = metadata.state();
        return Followers.overrideFor(state.indexOf(group).map(IndexInfo::name).orElse(""), state);
    }

    /** The next epoch, which only an operator begins, ends the doubt. */
    private Optional<List<String>> witnessesAwaitedBy(UUID group) {
        OptionalInt epoch = crashedIn.getOrDefault(group, OptionalInt.empty());
        return epoch.isPresent() && epoch.equals(epochOf(group))
                ? ledger.witnessesAwaitedBy(group)
                : Optional.of(List.of());
    }

    /** Whether the replica stays closed for want of a silent node's word. */
    boolean awaitsAWitness(UUID group) {
        return witnessesAwaitedBy(group).filter(nodes -> !nodes.isEmpty()).isPresent();
    }

    /** A reboot looks like a clone of the volume on another machine, beside which the original may run. */
    private boolean mayStillBeServed(LastServed note) {
        return note.stop().isEmpty()
                && !process().isInPlaceOf(note.holder())
                && metadata.state().holdersNamed(self.name()).anyMatch(note.holder()::isInPlaceOf);
    }

    private Holder process() {
        return Holder.of(metadata.self());
    }

    private String describe(LastServed note) {
        String why = note.hasStayedWith(process())
                ? "this disk lacks writes that it had when it last stopped. Start it on the right disk"
                : "last served at " + note.address()
                        + (note.address().equals(self.transport()) ? " from another machine, volume or folder" : "")
                        + ", so this disk may be a copy that lacks later writes. Start the original there";
        return "it may be the only replica, and %s. To go on with this disk, run: %s"
                .formatted(why, overrideFor(note.group()));
    }

    /** The files of a closed replica stay as they are, so they are not read again for a note that they did not match. */
    private boolean isVouchedForBy(LastServed note) {
        boolean hasStayed = note.hasStayedWith(process());
        if (note.stop().isEmpty()) {
            return hasStayed;
        }
        try {
            if (!unmatched.contains(note) && !matches(note)) {
                unmatched.add(note);
            }
        } catch (IOException unreadable) {
            // Opening finds the damage again, and tells the operator what can be kept.
            return hasStayed && unreadable instanceof CorruptReplicaException;
        }
        return !unmatched.contains(note);
    }

    /**
     * Withdraws the note on a replica that is beyond doubt, if it has one. That comes before it serves: a copy of the disk from the
     * time of a clean stop would otherwise pass for current later on.
     */
    CompletableFuture<Void> resume(GroupInfo group) {
        crashedIn.put(group.id(), OptionalInt.empty());
        return noteOn(group)
                .map(note -> metadata.submit(new Command.Resume(
                                note, self.transport(), process().incarnation()))
                        .thenRun(() -> {}))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    private Optional<LastServed> noteOn(GroupInfo group) {
        return LastServed.in(metadata.state(), group.id(), self.name());
    }

    /** Lets the only replicas among these open at any address. They have been serving, and are closed for good. */
    public void noteStop(Set<UUID> closed) {
        try {
            List<LastServed> due = LastServed.missingFor(self, metadata.state()).stream()
                    .filter(note -> closed.contains(note.group()))
                    .toList();
            if (!due.isEmpty()) {
                keepTokensOfStandingNotes();
                CheckedFile.write(folder.stopToken(), Long.class, new SecureRandom().nextLong());
                List<LastServed> notes = new ArrayList<>();
                for (LastServed note : due) {
                    notes.add(note.stoppedAt(lastWriteOf(note.group())));
                }
                metadata.submit(new Command.NoteStops(notes))
                        .orTimeout(NOTE_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
            }
        } catch (IOException | CompletionException e) {
            LOG.info("The metadata has no note of this stop, so only replicas will open only at this address");
        }
    }

    /** A replica that has stayed closed since an earlier stop still needs the token of that one. */
    private void keepTokensOfStandingNotes() throws IOException {
        List<Long> named = metadata.state().lastServed().stream()
                .filter(note -> note.node().equals(self.name()))
                .flatMap(note -> note.stop().map(LastServed.Stop::token).stream())
                .toList();
        if (!named.isEmpty()) {
            CheckedFile.write(
                    folder.earlierStopTokens(),
                    long[].class,
                    Longs.toArray(tokens().stream().filter(named::contains).toList()));
        }
    }

    private List<Long> tokens() throws IOException {
        List<Long> tokens = new ArrayList<>(List.of(newestToken()));
        try {
            CheckedFile.read(folder.earlierStopTokens(), long[].class)
                    .map(Longs::asList)
                    .ifPresent(tokens::addAll);
        } catch (IOException e) {
            LOG.warn("Cannot read the tokens of earlier stops: {}", e.toString());
        }
        return tokens;
    }

    private long newestToken() throws IOException {
        return CheckedFile.read(folder.stopToken(), Long.class).orElse(0L);
    }

    /** The notes from below wire level 8 go by the log alone, as builds of format 7 do. */
    private boolean matches(LastServed note) throws IOException {
        UUID group = note.group();
        return matches(note, lastWriteOf(group)) || matches(note, lastLoggedWriteOf(group));
    }

    private boolean matches(LastServed note, LastServed.Stop own) throws IOException {
        return tokens().stream()
                .anyMatch(token -> note.vouchesFor(process(), new LastServed.Stop(own.term(), own.index(), token)));
    }

    private LastServed.Stop lastLoggedWriteOf(UUID group) throws IOException {
        return stopAt(LastWrite.inLogOf(folder.replica(group).path(), group));
    }

    private LastServed.Stop lastWriteOf(UUID group) throws IOException {
        return stopAt(LastWrite.in(folder.replica(group).path(), group));
    }

    private LastServed.Stop stopAt(Optional<Machine.Position> write) throws IOException {
        Machine.Position last = write.orElse(Machine.Position.NONE);
        return new LastServed.Stop(last.term(), last.index(), newestToken());
    }
}
