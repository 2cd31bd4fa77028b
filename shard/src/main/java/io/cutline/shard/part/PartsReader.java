package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.memory.Turns;
import io.cutline.shard.Misfit;
import io.cutline.shard.ShardReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** A shard's parts at some moment, read as of a number that they had reached. */
public final class PartsReader implements ShardReader {
    /** Each turn decompresses its first block again. */
    private static final int SOURCE_BYTES_PER_TURN = 1 << 20;

    private final LiveShard source;
    private final int group;
    private final long seqNo;
    private final List<Part> parts;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** @param release lets go of the segments' files */
    public PartsReader(LiveShard source, long seqNo, List<Part> parts, Runnable release) {
        this.source = source;
        this.group = source.settings().group();
        this.seqNo = seqNo;
        this.parts = parts;
        this.release = release;
    }

    /** Oldest first. */
    public List<Part> parts() {
        if (closed.get()) {
            throw new IllegalStateException("the reader of shard %d at %d is closed".formatted(shard(), seqNo));
        }
        return parts;
    }

    /** The same for a nested table, in the numbers of an {@link ElementShard}. It lasts as long as this one, and need not be closed. */
    public PartsReader elements(List<String> nesting) {
        return elements(nesting, ElementShard.through(seqNo), () -> {});
    }

    PartsReader elements(List<String> nesting, long number, Runnable whenClosed) {
        List<Part> theirs = parts().stream()
                .<Part>flatMap(part -> part.elements(nesting, seqNo).stream())
                .toList();
        return new PartsReader(new ElementShard(source, nesting), number, theirs, whenClosed);
    }

    @Override
    public long rows() {
        return parts().stream().mapToLong(part -> part.rowsThrough(seqNo)).sum();
    }

    @Override
    public Optional<Misfit> findMisfit(Column field) {
        if (parts().isEmpty() || parts.getFirst().history.fitting().fitsAt(field, seqNo)) {
            return Optional.empty();
        }
        for (Part part : parts) {
            Optional<Misfit> found = part.misfitsOf(field).firstAt(seqNo);
            if (found.isPresent()) {
                return found;
            }
        }
        parts.getFirst().history.fitting().noteFitting(field, seqNo);
        return Optional.empty();
    }

    /** Hands on the sources of the rows with these rising numbers, as they are stored. False once the sink has said so. */
    public boolean readSources(long[] seqNos, Turns reads, Part.SourceSink sink) throws IOException {
        int done = 0;
        for (Part part : parts()) {
            int first = done;
            int rows = part.rowsThrough(seqNo);
            while (rows > 0 && done < seqNos.length && seqNos[done] <= part.seqNo(rows - 1)) {
                done++;
            }
            int[] own = Arrays.stream(seqNos, first, done)
                    .mapToInt(number -> part.rowsThrough(number) - 1)
                    .toArray();
            if (!part.readSources(
                    own, reads, SOURCE_BYTES_PER_TURN, (place, source) -> sink.accept(first + place, source))) {
                return false;
            }
        }
        if (done < seqNos.length) {
            throw new IllegalArgumentException("the reader has no row " + seqNos[done]);
        }
        return true;
    }

    /** Empty if it has no rows. */
    public Optional<MappingHistory> history() {
        return parts().isEmpty() ? Optional.empty() : Optional.of(parts.getFirst().history);
    }

    public long newestSeqNo() {
        return source.maxSeqNo();
    }

    @Override
    public int shard() {
        return source.settings().shard();
    }

    @Override
    public int group() {
        return group;
    }

    public LiveShard source() {
        return source;
    }

    @Override
    public long seqNo() {
        return seqNo;
    }

    @Override
    public boolean isOverdue() {
        return parts.stream().anyMatch(part -> part instanceof Memtable memtable && memtable.isOverdue());
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }
}
