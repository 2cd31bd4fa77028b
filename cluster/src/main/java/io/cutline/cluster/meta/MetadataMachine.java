package io.cutline.cluster.meta;

import io.cutline.cluster.witness.Testimony;
import io.cutline.cluster.witness.WitnessRoll;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.LeaderTime;
import io.cutline.raft.CheckedFile;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metadata in memory, and a checkpoint of it in one file. */
final class MetadataMachine implements Machine {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataMachine.class);
    private static final String FILE = "checkpoint";
    private static final String PINS = "pins";
    private static final int ENTRIES_PER_CHECKPOINT = 500;
    /** A request that is sent again after more than these is refused. */
    private static final int REMEMBERED_REQUESTS = 4096;

    sealed interface Entry {
        Codec<Entry> ENCODING = Codec.of(Entry.class);
    }

    @Tag(0)
    record Post(byte[] value) implements Entry {}

    /** Adds to the testimony, and drops whatever of it no longer binds. */
    @Since(9)
    @Tag(20)
    record Testify(Testimony more) implements Entry {}

    /**
     * A request that is logged twice is applied once, and has the same outcome both times.
     *
     * @param reign that of the leader which logged it
     * @param expires from then on no leader logs it. Empty in the log, and below wire level 8
     * @param resentAfter if it is being sent again, a version from before its first attempt. Otherwise 0, as below wire level 8
     */
    @Tag(1)
    record Request(
            UUID id,
            Command command,
            @Added(tag = 6) long reign,
            @Since(8) @Added(tag = 7, skippable = true) Optional<LeaderTime> expires,
            @Since(8) @Added(tag = 12, skippable = true) long resentAfter)
            implements Entry {
        Request(UUID id, Command command, long reign) {
            this(id, command, reign, Optional.empty(), 0);
        }

        Request(UUID id, Command command) {
            this(id, command, 0);
        }
    }

    sealed interface Outcome {}

    /** {@code version} is that of the first state that shows it. */
    @Tag(0)
    record Done(long version) implements Outcome {}

    @Tag(1)
    record Refused(ErrorCode code, String message) implements Outcome {}

    record Checkpoint(
            Position position,
            ClusterState state,
            byte[] metadataBlob,
            Map<UUID, Outcome> outcomes,
            @Since(9) @Added(tag = 20, skippable = true) Optional<Testimony> testimony,
            @Since(9) @Added(tag = 21, skippable = true) Optional<WitnessRoll> witnessRoll) {}

    private final Path folder;
    private final Runnable onChange;
    private final SequencedMap<UUID, Outcome> outcomes = new LinkedHashMap<>();
    private volatile ClusterState state = ClusterState.EMPTY;
    private volatile byte[] metadataBlob = new byte[0];
    private volatile Testimony testimony = Testimony.NONE;
    private volatile WitnessRoll witnessRoll = WitnessRoll.EMPTY;
    private volatile Position durable = Position.NONE;
    private int entriesSinceCheckpoint;

    MetadataMachine(Path folder, Runnable onChange) throws IOException {
        this.folder = folder;
        this.onChange = onChange;
        IOUtils.rm(folder.resolve(PINS));
        read(folder).ifPresent(this::restore);
    }

    ClusterState state() {
        return state;
    }

    byte[] metadataBlob() {
        return metadataBlob;
    }

    WitnessRoll witnessRoll() {
        return witnessRoll;
    }

    Testimony testimony() {
        return testimony;
    }

    @Override
    public Object apply(Position position, byte[] entry) {
        Outcome outcome = switch (Entry.ENCODING.decode(entry)) {
            case Post(byte[] value) -> {
                metadataBlob = value;
                yield new Done(state.version());
            }
            case Testify(Testimony more) -> {
                testimony = testimony.plus(more).bindingIn(state);
                yield new Done(state.version());
            }
            case Request(UUID id, Command command, long reign, var _, long resentAfter) ->
                outcomes.computeIfAbsent(
                        id,
                        _ -> resentAfter > 0 && mayHaveForgottenAChangeAfter(resentAfter)
                                ? new Refused(
                                        ErrorCode.UNAVAILABLE,
                                        "the metadata cannot tell whether the change was applied")
                                : run(command, reign));
        };
        if (outcomes.size() > REMEMBERED_REQUESTS) {
            outcomes.pollFirstEntry();
        }
        if (++entriesSinceCheckpoint >= ENTRIES_PER_CHECKPOINT) {
            entriesSinceCheckpoint = 0;
            checkpoint(position);
        }
        return outcome;
    }

    /** A forgotten request that changed nothing may as well be applied now. */
    private boolean mayHaveForgottenAChangeAfter(long version) {
        return outcomes.size() >= REMEMBERED_REQUESTS
                && outcomes.values().stream()
                                .filter(Done.class::isInstance)
                                .map(done -> ((Done) done).version())
                                .findFirst()
                                .orElse(state.version())
                        > version;
    }

    private Outcome run(Command command, long reign) {
        ClusterState next;
        try {
            next = Succession.next(state, command, reign);
        } catch (RuntimeException e) {
            // Even a bug is only a refusal: thrown, it would stop every voter at this entry for ever.
            CutlineException coded = CutlineException.of(e);
            return new Refused(coded.code(), coded.getMessage());
        }
        if (next.version() != state.version()) {
            witnessRoll = witnessRoll.after(next);
            state = next;
            onChange.run();
        }
        return new Done(state.version());
    }

    private synchronized void checkpoint(Position position) {
        try {
            CheckedFile.write(
                    folder.resolve(FILE),
                    Checkpoint.class,
                    new Checkpoint(
                            position, state, metadataBlob, outcomes, Optional.of(testimony), Optional.of(witnessRoll)));
            durable = position;
        } catch (IOException e) {
            LOG.warn("Could not checkpoint the metadata, so its log grows: {}", e.toString());
        }
    }

    private void restore(Checkpoint checkpoint) {
        witnessRoll = checkpoint.witnessRoll().orElseGet(() -> WitnessRoll.beginningIn(checkpoint.state()));
        state = checkpoint.state();
        metadataBlob = checkpoint.metadataBlob();
        testimony = checkpoint.testimony().orElse(Testimony.NONE);
        outcomes.clear();
        outcomes.putAll(checkpoint.outcomes());
        durable = checkpoint.position();
    }

    void verify() throws IOException {
        read(folder);
    }

    @Override
    public Position durable() {
        return durable;
    }

    @Override
    public synchronized Snapshot snapshot() throws IOException {
        Path pin = Files.createDirectories(folder.resolve(PINS))
                .resolve(UUID.randomUUID().toString());
        verify();
        Files.copy(folder.resolve(FILE), pin);
        return new Pinned(durable, Map.of(FILE, pin));
    }

    private record Pinned(Position position, Map<String, Path> files) implements Snapshot {
        @Override
        public void close() {
            IOUtils.deleteFilesIgnoringExceptions(files.values());
        }
    }

    @Override
    public synchronized void install(Path received) throws IOException {
        Checkpoint checkpoint =
                read(received).orElseThrow(() -> new IOException("a snapshot of the metadata is empty"));
        CheckedFile.write(folder.resolve(FILE), Checkpoint.class, checkpoint);
        restore(checkpoint);
    }

    static Optional<Checkpoint> read(Path folder) throws IOException {
        return CheckedFile.read(folder.resolve(FILE), Checkpoint.class);
    }
}
