package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.util.BytesRef;

/** A reader's rows in the slots of one epoch, whose file it keeps open. Closing it leaves the reader open. */
record NumberedReader(PartsReader reader, Numbering numbering, Tail.Seen seen, Optional<NumberingName> next)
        implements AutoCloseable {
    /** Empty if the numbering does not reach the reader, or has been dropped. */
    static Optional<NumberedReader> open(PartsReader reader, Numbering numbering, Optional<NumberingName> next) {
        if (!numbering.acquire()) {
            return Optional.empty();
        }
        Optional<Tail.Seen> seen = Optional.empty();
        try {
            seen = CpuScheduler.keepingCore(() -> {
                try {
                    return numbering.seenBy(reader);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } finally {
            if (seen.isEmpty()) {
                numbering.release();
            }
        }
        return seen.map(visible -> new NumberedReader(reader, numbering, visible, next));
    }

    /** Those that it sees and that spell one of these keys, rising. */
    int[] numbersOf(Set<BytesRef> wanted) throws IOException {
        KeyList.Keys keys = numbering.keys(seen);
        int[] hashes = CpuScheduler.keepingCore(numbering::hashesOfSorted);
        IntHashSet wantedHashes = new IntHashSet(wanted.size());
        wanted.forEach(key -> wantedHashes.add(key.hashCode()));
        IntStream.Builder found = IntStream.builder();
        for (int number = 0; number < seen.count(); number++) {
            if ((number >= hashes.length || wantedHashes.contains(hashes[number]))
                    && wanted.contains(keys.at(number))) {
                found.add(number);
            }
        }
        Effort.spend(seen.count());
        return found.build().toArray();
    }

    /** All the numbers that it sees. */
    Extent extent() {
        return extent(seen.count());
    }

    /** At least the numbers below this one. */
    Extent extent(int least) {
        int count = Math.max(least, seen.sorted());
        return new Extent(numbering.name(), count, seen.digests()[count - seen.sorted()], next);
    }

    @Override
    public void close() {
        numbering.release();
    }
}
