package io.cutline.raft;

import io.cutline.core.disk.Durable;
import io.cutline.raft.recovery.Machine;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's files for one replica. They are changed here only while Ratis is stopped. */
final class LogFolder {
    private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);

    private final Path root;
    private final Path current;
    private final Path voteFile;
    private final Path configurationFile;
    private final Path votersFile;
    private final Path promiseFile;
    private final Path trustFile;
    private final CommitMark commitMark;
    private volatile boolean everTrusted;
    private volatile long promisedTerm;
    private volatile boolean loneVoter;
    /** Ratis's stream to the last file whose name was synced, or null. */
    private Object syncedStream;

    private long syncedIndex;

    LogFolder(Path root, UUID group) {
        this.root = root;
        current = root.resolve(group.toString()).resolve("current");
        voteFile = current.resolve("raft-meta");
        configurationFile = current.resolve("raft-meta.conf");
        votersFile = root.resolve("voters");
        promiseFile = root.resolve("promise");
        trustFile = root.resolve("trusted");
        commitMark = new CommitMark(root);
    }

    Path root() {
        return root;
    }

    /** Where a snapshot is received. */
    Path incoming() {
        return root.resolve("incoming");
    }

    List<LogSegment> segments() throws IOException {
        try (Stream<Path> files = Files.list(current)) {
            return files.flatMap(file -> LogSegment.of(file).stream())
                    .sorted(Comparator.comparingLong(LogSegment::start))
                    .toList();
        }
    }

    CommitMark commitMark() {
        return commitMark;
    }

    /**
     * Called before anything that an entry did is told to anyone. A lone voter has the only copy, and damage to it can look just like
     * a tear, so its mark must be on disk first. One sync serves all the entries that are committed by then.
     */
    void markApplied(long index, long commitIndex) throws IOException {
        if (loneVoter) {
            commitMark.raiseDurably(commitIndex);
        } else {
            commitMark.raise(index);
        }
    }

    /**
     * Ratis syncs what is in its files, but not their names. This runs for every append, so it lists nothing.
     *
     * @param stream by which it writes. Each file that it begins gets a new one, once the one before has its final name
     *
     * @param from how far the log is synced. If that has fallen, it was truncated, and a new file may have an old one's name
     * @param to how far it is about to be
     */
    @SuppressWarnings("ReferenceEquality")
    synchronized void syncNewSegments(Object stream, long from, long to) throws IOException {
        // A folder that is gone fails the sync. Its open file would go on taking entries.
        if (stream != syncedStream || from < syncedIndex || !Files.isDirectory(current)) {
            Durable.syncFolder(current);
            syncedStream = stream;
        }
        syncedIndex = to;
    }

    /**
     * On a full disk, Ratis puts an empty file in the place of its term and vote. A replica that has just started is suspected of
     * having forgotten both in any case, so it may go on with the term of its promise or its log. Only for such a replica.
     */
    void mendVote() throws IOException {
        if ((Files.exists(voteFile) || (Files.exists(current) && !segments().isEmpty())) && term().isEmpty()) {
            LOG.warn("Making {} afresh: it is empty, damaged or missing", voteFile);
            writeTerm(readPromise());
        }
    }

    /** Checks every file, and leaves a log that Ratis can open and that carries on from the machine's durable state. */
    void prepare(Machine.Position durable) throws IOException {
        if (!Files.exists(voteFile)) {
            format(durable);
        }
        long term = term().orElseThrow(() -> new IOException(voteFile + " has lost its term and vote"));
        restoreConfiguration();
        promisedTerm = readPromise();
        everTrusted = Files.exists(trustFile);
        commitMark.load();
        List<Machine.Position> entries = readLog(durable);
        establishMark();
        if (!entries.isEmpty() && entries.getFirst().index() <= durable.index() && !entries.contains(durable)) {
            // An installed snapshot has overtaken this log. Newest first, so that a crash here leaves the same case.
            for (LogSegment segment : segments().reversed()) {
                Files.delete(segment.file());
            }
            entries = List.of();
        }
        long lastTerm = entries.isEmpty() ? durable.term() : entries.getLast().term();
        if (term < lastTerm) {
            writeTerm(lastTerm);
        }
        Durable.syncFolder(current);
    }

    /** The file of voters is given format 6 or a later one only once there is a mark. */
    private boolean mustHaveMark() throws IOException {
        return CheckedFile.formatOf(votersFile) >= 6;
    }

    private void establishMark() throws IOException {
        boolean older = Files.exists(votersFile) && !mustHaveMark();
        if (older || !commitMark.wasFound()) {
            commitMark.establish();
        }
        if (older) {
            writeConfiguration(configuration().orElseThrow());
        }
    }

    private void format(Machine.Position durable) throws IOException {
        Files.createDirectories(current);
        if (durable.index() >= 0 || !segments().isEmpty()) {
            throw corrupt("the file with the term and the vote is missing");
        }
        Files.deleteIfExists(trustFile);
        begin(0);
    }

    /** Makes an empty log. */
    void begin(long term) throws IOException {
        Files.createDirectories(current);
        // One that has outlived the log shows what was lost.
        commitMark.load();
        commitMark.establish();
        writeTerm(term);
        for (Path folder :
                List.of(current.getParent(), root, root.toAbsolutePath().getParent())) {
            Durable.syncFolder(folder);
        }
    }

    /**
     * Changes nothing if it finds damage that matters. The files before the one with the checkpoint's entry are only spares. A
     * deletion that failed, or was not synced, leaves a gap among them, so they are dropped up to their last gap or flaw.
     */
    private List<Machine.Position> readLog(Machine.Position durable) throws IOException {
        List<LogSegment> segments = new ArrayList<>(segments());
        List<LogSegment> falseStarts = falseStartsAmong(segments);
        segments.removeAll(falseStarts);
        if (!segments.isEmpty() && segments.getFirst().start() > durable.index() + 1) {
            throw corrupt("the log begins at " + segments.getFirst().file() + ", but the state ends at " + durable);
        }
        List<Machine.Position> entries = new ArrayList<>();
        Optional<LogSegment.Contents> tail = Optional.empty();
        int firstKept = 0;
        for (int i = 0; i < segments.size(); i++) {
            LogSegment segment = segments.get(i);
            if (!entries.isEmpty() && segment.start() != entries.getLast().index() + 1) {
                if (segment.start() > durable.index()) {
                    throw corrupt("entries are missing before " + segment.file());
                }
                firstKept = i;
                entries.clear();
            }
            LogSegment.Contents contents = segment.read();
            boolean whole = !contents.damaged()
                    && segment.end()
                            .equals(OptionalLong.of(
                                    segment.start() + contents.entries().size() - 1));
            if (!whole && segment.equals(segments.getLast())) {
                tail = Optional.of(contents);
            } else if (!whole && segments.get(i + 1).start() <= durable.index()) {
                firstKept = i + 1;
                entries.clear();
                continue;
            } else if (!whole) {
                throw corrupt(segment.file() + " is damaged after " + contents.bytes() + " bytes");
            }
            entries.addAll(contents.entries());
        }
        long end = entries.isEmpty() ? durable.index() : entries.getLast().index();
        if (Math.max(end, durable.index()) < commitMark.index()) {
            throw corrupt("it can be read up to entry " + end + ", but was committed up to " + commitMark.index());
        }
        // The mark may be old or missing. To cut a voter's log makes an old disk of it, which peers make up for, if it
        // has any.
        if (tail.filter(LogSegment.Contents::rotten).isPresent() && loneVoter) {
            throw corrupt(segments.getLast().file() + " is damaged, and not torn, after entry " + end);
        }
        if (loneVoter && !commitMark.wasFound()) {
            if (tail.filter(LogSegment.Contents::damaged).isPresent()) {
                throw corrupt("it has a flaw after entry " + end + ", and no mark of how far it was committed");
            }
            if (mustHaveMark()) {
                throw corrupt("it has lost the mark of how far it was committed");
            }
        }
        for (LogSegment spare : segments.subList(0, firstKept)) {
            LOG.warn("Deleting {}: nothing needs it, and the log has a gap or a flaw there or later", spare.file());
            Files.delete(spare.file());
        }
        for (LogSegment falseStart : falseStarts) {
            LOG.warn("Deleting {}: it has no entries, and begins within another file", falseStart.file());
            Files.delete(falseStart.file());
        }
        if (tail.isPresent()) {
            trimTail(segments.getLast(), tail.get());
        }
        return entries;
    }

    /**
     * Ratis ignores a truncation that fails. It begins a file where the log was to end, and stops before it has written or
     * acknowledged an entry. Without that file, the log is as a crash during the truncation would have left it.
     */
    private static List<LogSegment> falseStartsAmong(List<LogSegment> segments) throws IOException {
        List<LogSegment> falseStarts = new ArrayList<>();
        for (LogSegment segment : segments) {
            if (segment.end().isEmpty()
                    && segments.stream().anyMatch(other -> !other.equals(segment) && other.mayHold(segment.start()))
                    && segment.read().isBlank()) {
                falseStarts.add(segment);
            }
        }
        return falseStarts;
    }

    private static boolean hasOneVoter(LogEntryProto configuration) {
        return configuration.getConfigurationEntry().getPeersCount() == 1;
    }

    /**
     * Unsynced pages reach the disk in any order, so past the commit mark, a sound entry after a flaw does not show that the flaw
     * was ever synced. But a power cut sets the mark back too, so what is cut off is kept.
     */
    private void trimTail(LogSegment segment, LogSegment.Contents contents) throws IOException {
        if (contents.damaged()) {
            Path kept = root.resolve(
                    "torn-after-" + (segment.start() + contents.entries().size() - 1));
            CheckedFile.replace(kept, FileBytes.allOf(segment.file()));
            LOG.warn(
                    "{} is torn after byte {}, and is cut there. It is kept as {}",
                    segment.file(),
                    contents.bytes(),
                    kept);
        }
        if (contents.entries().isEmpty()) {
            Files.delete(segment.file());
            return;
        }
        try (FileChannel file = FileChannel.open(segment.file(), StandardOpenOption.WRITE)) {
            if (contents.entries().getLast().index() > commitMark.index()) {
                segment.rewriteAfter(commitMark.index(), file);
            }
            file.truncate(contents.bytes()).force(true);
        }
        Files.move(segment.file(), segment.nameWhileOpen(), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Empty unless Ratis could read its file. */
    private OptionalLong term() throws IOException {
        try {
            Properties vote = new Properties();
            vote.load(new ByteArrayInputStream(FileBytes.allOf(voteFile)));
            return vote.containsKey("votedFor")
                    ? OptionalLong.of(Long.parseLong(vote.getProperty("term")))
                    : OptionalLong.empty();
        } catch (NoSuchFileException | IllegalArgumentException e) {
            return OptionalLong.empty();
        }
    }

    void writeTerm(long term) throws IOException {
        CheckedFile.replace(voteFile, ("term=" + term + "\nvotedFor=\n").getBytes(StandardCharsets.US_ASCII));
    }

    /** Only while Ratis is not running. A log that has lost its term stays as it is, for {@link #prepare} to judge. */
    void raiseTerm(long least, Machine.Position durable) throws IOException {
        if (Files.notExists(root) && durable.index() < 0) {
            begin(least);
        } else if (term().orElse(least) < least) {
            writeTerm(least);
        }
    }

    private long readPromise() throws IOException {
        return CheckedFile.read(promiseFile, Long.class).orElse(0L);
    }

    long promisedTerm() {
        return promisedTerm;
    }

    /** To a file of our own, so this may be called while Ratis runs. */
    void writePromise(long term) {
        try {
            CheckedFile.write(promiseFile, Long.class, term);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        promisedTerm = term;
    }

    boolean wasEverTrusted() {
        return everTrusted;
    }

    /** A full disk must not stop a replica that could serve reads without this. */
    void writeTrust() {
        try {
            Files.write(trustFile, new byte[0]);
            Durable.syncFolder(root);
            everTrusted = true;
        } catch (IOException e) {
            LOG.debug("Cannot write {}", trustFile, e);
        }
    }

    /** The last applied entry that names the voters. */
    Optional<LogEntryProto> configuration() throws IOException {
        Optional<byte[]> bytes = CheckedFile.read(votersFile, byte[].class);
        return bytes.isEmpty() ? Optional.empty() : Optional.of(LogEntryProto.parseFrom(bytes.get()));
    }

    /** To a file of our own, so this may be called while Ratis runs. */
    void writeConfiguration(LogEntryProto entry) throws IOException {
        CheckedFile.write(votersFile, byte[].class, entry.toByteArray());
        loneVoter = hasOneVoter(entry);
    }

    /** Ratis's own file has no checksum, and Ratis only logs a failure to write it, so it is made afresh from ours. */
    private void restoreConfiguration() throws IOException {
        Optional<LogEntryProto> known = configuration();
        loneVoter = known.filter(LogFolder::hasOneVoter).isPresent();
        if (known.isPresent()) {
            CheckedFile.replace(configurationFile, known.get().toByteArray());
        } else {
            Files.deleteIfExists(configurationFile);
        }
    }

    private CorruptReplicaException corrupt(String what) {
        return new CorruptReplicaException("Raft log in " + root + ": " + what, null);
    }
}
