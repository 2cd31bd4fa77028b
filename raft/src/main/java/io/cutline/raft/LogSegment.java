package io.cutline.raft;

import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * One file of Ratis's log: a header, then entries, each with its length before it and a CRC-32C after.
 *
 * @param end the last index that the name promises; empty for the file that is still being written
 */
record LogSegment(Path file, long start, OptionalLong end) {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

    /** Every entry begins with it. That spares the search beyond a flaw a checksum at each byte. */
    private static final byte TAG_OF_TERM = LogEntryProto.TERM_FIELD_NUMBER << 3;

    /** The least that a disk writes all at once. */
    private static final int SECTOR_BYTES = 512;

    /**
     * The entries before the first flaw.
     *
     * @param damaged whether anything but padding follows them
     * @param rotten whether that is nothing that a crash leaves
     */
    record Contents(List<Machine.Position> entries, int bytes, boolean damaged, boolean rotten) {
        boolean isBlank() {
            return entries.isEmpty() && !damaged;
        }
    }

    static Optional<LogSegment> of(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(
                name.group(1) != null
                        ? new LogSegment(file, Long.parseLong(name.group(1)), OptionalLong.empty())
                        : new LogSegment(
                                file, Long.parseLong(name.group(2)), OptionalLong.of(Long.parseLong(name.group(3)))));
    }

    /** Going by its name. */
    boolean mayHold(long index) {
        return start <= index && index <= end.orElse(Long.MAX_VALUE);
    }

    Path nameWhileOpen() {
        return file.resolveSibling("log_inprogress_" + start);
    }

    Contents read() throws IOException {
        return read(_ -> {});
    }

    Contents read(Consumer<LogEntryProto> onEntry) throws IOException {
        FileBytes readable = FileBytes.of(file);
        byte[] bytes = readable.bytes();
        List<Machine.Position> entries = new ArrayList<>();
        int offset = 0;
        if (Arrays.equals(Arrays.copyOf(bytes, HEADER.length), HEADER)) {
            offset = HEADER.length;
            for (int size; (size = readEntry(bytes, offset, entries, onEntry)) > 0; ) {
                offset += size;
            }
        }
        if (readable.flaw().isPresent()) {
            return new Contents(entries, offset, true, true);
        }
        boolean damaged = !isBlank(bytes, offset, bytes.length);
        return new Contents(entries, offset, damaged, damaged && !mayBeTorn(bytes, offset));
    }

    /** Every sound entry, also beyond a flaw. */
    List<LogEntryProto> soundEntries() throws IOException {
        byte[] bytes = FileBytes.of(file).bytes();
        List<LogEntryProto> entries = new ArrayList<>();
        for (int offset = HEADER.length; offset < bytes.length; ) {
            long next = entries.isEmpty() ? start : entries.getLast().getIndex() + 1;
            Optional<Sound> found =
                    entryAt(bytes, offset).filter(sound -> sound.entry().getIndex() >= next);
            found.ifPresent(sound -> entries.add(sound.entry()));
            offset += found.map(Sound::bytes).orElse(1);
        }
        return entries;
    }

    /**
     * Writes the entries after an index over themselves. After a sync that failed, Linux still shows their bytes, but counts them as
     * written, so no later sync would put them on the disk.
     */
    void rewriteAfter(long index, FileChannel channel) throws IOException {
        byte[] bytes = FileBytes.allOf(file);
        List<Machine.Position> entries = new ArrayList<>();
        int from = 0;
        int end = HEADER.length;
        for (int size; (size = readEntry(bytes, end, entries, _ -> {})) > 0; ) {
            end += size;
            if (entries.getLast().index() <= index) {
                from = end;
            }
        }
        while (from < end) {
            // In pieces, since the thread keeps a native buffer of the largest size that it has written.
            from += channel.position(from).write(ByteBuffer.wrap(bytes, from, Math.min(end - from, 64 << 10)));
        }
    }

    private static boolean isBlank(byte[] bytes, int from, int to) {
        return IntStream.range(from, to).allMatch(i -> bytes[i] == 0);
    }

    /**
     * The file is written in order, over zeros. So what a crash has torn runs past the file's end, or into a sector that is still
     * zeros from there on.
     */
    private static boolean mayBeTorn(byte[] bytes, int flaw) throws IOException {
        long end = flaw == 0 ? HEADER.length : claimedEnd(bytes, flaw);
        if (end > bytes.length) {
            return true;
        }
        return IntStream.rangeClosed(flaw / SECTOR_BYTES, (int) (end - 1) / SECTOR_BYTES)
                .map(sector -> Math.min(bytes.length, (sector + 1) * SECTOR_BYTES))
                .anyMatch(sectorEnd -> isBlank(bytes, (int) Math.min(end, sectorEnd) - 1, sectorEnd));
    }

    private static long claimedEnd(byte[] bytes, int offset) throws IOException {
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
            return offset + Integer.toUnsignedLong(in.readRawVarint32()) + in.getTotalBytesRead() + Integer.BYTES;
        } catch (InvalidProtocolBufferException cutShort) {
            return Long.MAX_VALUE;
        }
    }

    /** Adds the entry at this offset and gives its size, or gives 0 if there is no sound entry. */
    private int readEntry(byte[] bytes, int offset, List<Machine.Position> entries, Consumer<LogEntryProto> onEntry)
            throws IOException {
        Optional<Sound> found =
                entryAt(bytes, offset).filter(sound -> sound.entry().getIndex() == start + entries.size());
        found.map(Sound::entry).ifPresent(entry -> {
            entries.add(new Machine.Position(entry.getTerm(), entry.getIndex()));
            onEntry.accept(entry);
        });
        return found.map(Sound::bytes).orElse(0);
    }

    private record Sound(LogEntryProto entry, int bytes) {}

    private static Optional<Sound> entryAt(byte[] bytes, int offset) throws IOException {
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
            int length = in.readRawVarint32();
            int prefix = in.getTotalBytesRead();
            if (length <= 0
                    || length > bytes.length - offset - prefix - Integer.BYTES
                    || bytes[offset + prefix] != TAG_OF_TERM) {
                return Optional.empty();
            }
            CRC32C crc = new CRC32C();
            crc.update(bytes, offset, prefix + length);
            if ((int) crc.getValue() != ByteBuffer.wrap(bytes).getInt(offset + prefix + length)) {
                return Optional.empty();
            }
            LogEntryProto entry = LogEntryProto.parser().parseFrom(bytes, offset + prefix, length);
            return Optional.of(new Sound(entry, prefix + length + Integer.BYTES));
        } catch (InvalidProtocolBufferException e) {
            return Optional.empty();
        }
    }
}
