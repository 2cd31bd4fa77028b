package io.cutline.raft;

import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** The log of a replica that is not open, and may be damaged. */
public final class ClosedLog {
    public interface Entries {
        void accept(Machine.Position position, byte[] entry) throws IOException;

        /** Whether to go on, though some entries up to this index are lost. */
        default boolean passesGapThrough(long index) {
            return false;
        }
    }

    private final LogFolder folder;

    public ClosedLog(Path folder, UUID group) {
        this.folder = new LogFolder(folder, group);
    }

    /** The place of the first entry that the files are named for. Its term is 0 if it cannot be read. */
    public Optional<Machine.Position> first() throws IOException {
        List<LogSegment> segments = segments();
        return segments.isEmpty()
                ? Optional.empty()
                : segments.getFirst().read().entries().stream()
                        .findFirst()
                        .or(() -> Optional.of(
                                new Machine.Position(0, segments.getFirst().start())));
    }

    /**
     * Gives the entries that follow a state, committed or not, as far as the first gap or flaw that their taker does not pass. Changes nothing.
     *
     * @param state of term 0 if that is not known
     * @return the index that it has reached
     */
    public long replayAfter(Machine.Position state, Entries entries) throws IOException {
        EntryParts<ByteString> parts = new EntryParts<>(EntryChunk::bodyOf);
        long reached = state.index();
        for (LogSegment segment : segments()) {
            for (LogEntryProto entry : segment.soundEntries()) {
                // A snapshot has overtaken a log that has another entry in the state's place.
                boolean overtaken =
                        entry.getIndex() == state.index() && state.term() > 0 && entry.getTerm() != state.term();
                if (overtaken || (entry.getIndex() > reached + 1 && !entries.passesGapThrough(entry.getIndex() - 1))) {
                    return reached;
                }
                if (entry.getIndex() > reached) {
                    reached = entry.getIndex();
                    if (EntryChunk.isOfItsTerm(entry)
                            && parts.add(entry)
                            && !EntryChunk.has(entry, EntryChunk.MARKER)) {
                        entries.accept(
                                new Machine.Position(entry.getTerm(), reached),
                                ByteString.copyFrom(parts.earlier())
                                        .concat(EntryChunk.bodyOf(entry))
                                        .toByteArray());
                    }
                }
            }
        }
        return reached;
    }

    /** Whether entries that follow a state may be damaged or missing. A torn last entry counts, since a damaged one can look the same. */
    public boolean mayLackEntriesAfter(Machine.Position state) throws IOException {
        long next = replayAfter(state, (_, _) -> {}) + 1;
        for (LogSegment segment : segments()) {
            if (segment.start() > next || (segment.mayHold(next) && !endsBefore(segment, next))) {
                return true;
            }
        }
        return false;
    }

    private static boolean endsBefore(LogSegment segment, long index) throws IOException {
        return segment.end().isEmpty()
                && !segment.read().damaged()
                && segment.soundEntries().stream().allMatch(entry -> entry.getIndex() < index);
    }

    /** The sets of nodes of which an entry last needed a majority: two while the voters changed, and none if that is lost. */
    public List<List<String>> voters() throws IOException {
        try {
            return folder.configuration().map(LogEntryProto::getConfigurationEntry).stream()
                    .flatMap(known -> Stream.of(known.getPeersList(), known.getOldPeersList()))
                    .filter(peers -> !peers.isEmpty())
                    .map(peers -> peers.stream()
                            .map(peer -> peer.getId().toStringUtf8())
                            .toList())
                    .toList();
        } catch (CorruptReplicaException _) {
            return List.of();
        }
    }

    /** Makes an empty log that carries on from a state. */
    public void beginAfter(Machine.Position state, List<String> voters) throws IOException {
        folder.begin(state.term());
        folder.writeConfiguration(LogEntryProto.newBuilder()
                .setTerm(state.term())
                .setIndex(state.index())
                .setConfigurationEntry(RatisRun.configurationOf(voters))
                .build());
    }

    /**
     * As {@link RaftReplica#skipToTerm}, but before it opens, so that its first election is the only one.
     *
     * @param durable how far its machine is
     */
    public void skipToTerm(long term, Machine.Position durable) throws IOException {
        folder.raiseTerm(term, durable);
    }

    /** The last sound entry that would reach the machine, committed or not. Changes nothing. */
    public Optional<Machine.Position> lastSubmitted() throws IOException {
        List<Machine.Position> found = new ArrayList<>();
        for (LogSegment segment : segments().reversed()) {
            LogSegment.Contents contents = segment.read(entry -> {
                ByteBuffer part = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
                if (part.hasRemaining()
                        && part.getLong() == entry.getTerm()
                        && (part.get() & (EntryChunk.LAST | EntryChunk.MARKER)) == EntryChunk.LAST) {
                    found.add(new Machine.Position(entry.getTerm(), entry.getIndex()));
                }
            });
            if (contents.rotten()) {
                throw new CorruptReplicaException(segment.file() + " is damaged", null);
            }
            if (!found.isEmpty()) {
                return Optional.of(found.getLast());
            }
        }
        return Optional.empty();
    }

    private List<LogSegment> segments() throws IOException {
        try {
            return folder.segments();
        } catch (NoSuchFileException neverBegun) {
            return List.of();
        }
    }
}
