package io.cutline.cluster.data;

import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.raft.recovery.Machine.Position;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/**
 * One entry of a group's log: the requests that reached its leader together. Each shard takes their writes in this order.
 *
 * @param timeMillis by the {@link TermClock}. Builds of format 7 and before gave their wall clock
 * @param mapping present where a sender knew fields that the group did not. In the log, so that every replica parses each
 *     document by the same mapping
 * @param shippedZones false below wire level 8, where dates go by each JDK's zone rules
 * @param wireLevel that was in force when it was made, or 0 below 10
 */
public record WriteEntry(
        long timeMillis,
        Optional<Mapping> mapping,
        List<Part> parts,
        @Since(8) @Added(tag = 0) boolean shippedZones,
        @Since(10) @Added(tag = 1) int wireLevel) {
    WriteEntry(long timeMillis, Optional<Mapping> mapping, List<Part> parts) {
        this(
                timeMillis,
                mapping,
                parts,
                true,
                WireLevel.allows(10) ? WireLevel.ofProcess().inForce() : 0);
    }

    Shard.Stamp stampAt(Position position) {
        int level =
                wireLevel > 0 ? wireLevel : shippedZones ? WireLevel.ofProcess().lastBeforeTen() : 7;
        return new Shard.Stamp(position.index(), position.term(), timeMillis, level);
    }

    /** @param id the same in every attempt to send these writes, whichever others share an entry with them */
    record Part(UUID id, List<ShardWrites> shards) {}

    public record ShardWrites(int shard, List<Write> writes) {}

    /**
     * The sources that may be wide documents.
     *
     * @param shard gets the most of them. It asks for room for all, since whoever held room while waiting for more could wait for ever
     */
    record Wide(int shard, long bytes) {}

    static Optional<Wide> wideAmong(List<ShardWrites> shards) {
        Map<Integer, Long> bytes = new TreeMap<>();
        for (ShardWrites own : shards) {
            for (Write write : own.writes()) {
                if (isWide(write)) {
                    bytes.merge(own.shard(), (long) sizeOf(write), Long::sum);
                }
            }
        }
        if (bytes.isEmpty()) {
            return Optional.empty();
        }
        int widest =
                Collections.max(bytes.entrySet(), Map.Entry.comparingByValue()).getKey();
        return Optional.of(new Wide(
                widest, bytes.values().stream().mapToLong(Long::longValue).sum()));
    }

    public static boolean isWide(Write write) {
        return sizeOf(write) > Shard.WIDE_SOURCE_BYTES;
    }

    /** Roughly what a write adds to an entry. */
    public static int sizeOf(Write write) {
        int bytes = 64 + write.id().length();
        for (byte[] source : write.sources()) {
            bytes += source.length;
        }
        return bytes;
    }
}
