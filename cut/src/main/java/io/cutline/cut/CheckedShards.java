package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.shard.Shard;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * This node's shards, as queries may read them. An old disk looks sound to a group's only replica, and so do two to a group of three.
 * They would serve an earlier cut with new writes under the lost ones' numbers. So a replica serves none until a cut covers its index
 * from after this process began, and after any recovery election that the replica has lived through. The assembler allows such a cut only if
 * nothing of the earlier ones is missing.
 *
 * <p>What a replica held of a cut while it was beyond doubt stays right, whatever its group loses later, since it never takes back a
 * write. So it goes on serving up to there, even if no new cut can come. Thread-safe.
 */
final class CheckedShards implements LocalShards {
    /** Less than a node takes to start again. Cuts have stopped by then, if its return needs a recovery election. */
    static final Duration REVIEW_EVERY = Duration.ofMillis(500);

    /** @param beforeNanos a reading of this node's clock from before the cut's instant */
    private record Check(Cut.Numbers numbers, long beforeNanos) {
        static final Comparator<Check> BY_AGE =
                Comparator.comparingInt(Check::epoch).thenComparingLong(Check::beforeNanos);

        int epoch() {
            return numbers.epoch();
        }
    }

    /** A replica's writes up to this number are those of the epoch's cuts. */
    private record Sound(int epoch, long throughSeqNo) {}

    private final LocalShards shards;
    private final MetadataView catalog;
    private final CutBoard board;
    private final Map<UUID, Check> checks = new ConcurrentHashMap<>();
    /** By replica, since one that is opened again or rebuilt may hold other writes. Each map is left as it was made. */
    private volatile Map<Shard, Sound> sound = Map.of();

    CheckedShards(LocalShards shards, MetadataView catalog, CutBoard board) {
        this.shards = shards;
        this.catalog = catalog;
        this.board = board;
    }

    /** Takes a cut that was dated by this process's clock. */
    void note(DatedCut dated) {
        Map<UUID, Cut.Numbers> covered = dated.cut().indices();
        if (checks.size() > covered.size()) {
            Set<UUID> existing = catalog.state().indices().values().stream()
                    .map(IndexInfo::uuid)
                    .collect(Collectors.toSet());
            checks.keySet().retainAll(existing);
        }
        covered.forEach((index, numbers) ->
                checks.merge(index, new Check(numbers, dated.beforeNanos()), BinaryOperator.maxBy(Check.BY_AGE)));
    }

    /** Notes how far each replica that is beyond doubt has come. Called from time to time, on one thread. */
    void review() {
        Map<Shard, Sound> next = new HashMap<>();
        for (IndexInfo index : catalog.state().indices().values()) {
            for (int shard = 0; shard < index.settings().shards(); shard++) {
                int number = shard;
                shards.opened(index, number)
                        .ifPresent(replica -> soundNow(index, number, replica)
                                .or(() -> Optional.ofNullable(sound.get(replica)))
                                .ifPresent(found -> next.put(replica, found)));
            }
        }
        sound = next;
    }

    private Optional<Sound> soundNow(IndexInfo index, int shard, Shard replica) {
        // Read first, so that no write from after a recovery election can be taken for one from before.
        long maxSeqNo = replica.maxSeqNo();
        return check(index.uuid(), index.epoch())
                .filter(check -> check.epoch() == index.epoch())
                .filter(check ->
                        checked(index.uuid(), index.epoch(), shard, check).equals(Optional.of(replica)))
                .map(check -> new Sound(
                        check.epoch(), Math.min(maxSeqNo, check.numbers().seqNos()[shard])));
    }

    @Override
    public Optional<Shard> shard(UUID index, int epoch, int shard) {
        return check(index, epoch).flatMap(check -> checked(index, epoch, shard, check));
    }

    @Override
    public Optional<Shard> shardAt(UUID index, int epoch, int shard, long seqNo) {
        return shard(index, epoch, shard)
                .or(() -> check(index, epoch)
                        .flatMap(_ -> shards.shard(index, epoch, shard))
                        .filter(replica -> isSound(replica, epoch, seqNo)));
    }

    private boolean isSound(Shard replica, int epoch, long seqNo) {
        Sound known = sound.get(replica);
        return known != null && known.epoch() == epoch && known.throughSeqNo() >= seqNo;
    }

    private Optional<Shard> checked(UUID index, int epoch, int shard, Check check) {
        return shards.shard(index, epoch, shard, check.beforeNanos());
    }

    /** A cut that was taken before a loss was found can still be held. */
    private Optional<Check> check(UUID index, int epoch) {
        Check check = checks.get(index);
        return check == null || check.epoch() < epoch || board.hasLostWrites(index, epoch)
                ? Optional.empty()
                : Optional.of(check);
    }
}
