package io.cutline.sql.session;

import com.google.common.hash.Hashing;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Gives the statements of one key one cut, on any node. A statement proposes its node's newest cut to the key's keeper, a node that is chosen
 * by a hash. The first proposal opens a window and stands until that closes. The keeper first agrees on it with the next in line, which
 * takes over if it fails. Thread-safe. See journal/cut-keys.md.
 */
public final class CutKeys {
    /** A cut can be recalled for 30 s after its last use. */
    static final Duration LONGEST_WINDOW = Duration.ofSeconds(25);

    /** The pause that shows a dashboard to have loaded. */
    private static final Duration QUIET = Duration.ofSeconds(1);

    /** How long a key that never pauses may outlast its window. */
    private static final Duration MOST_OVERTIME = Duration.ofSeconds(10);

    private static final Duration PATIENCE = Duration.ofMillis(1500);
    private static final int KEEPERS = 3;
    private static final int MOST_KEYS = 100_000;

    /** @param deputies the keepers that come after the one that is asked */
    @Since(9)
    public record Proposal(long key, long cutId, long windowMillis, List<String> deputies) {}

    @Since(9)
    public record Agreed(long cutId, long openForMillis) {}

    public static final Rpc<Proposal, Agreed> AGREE =
            Rpc.of("sql.cut_key", Rpc.Lane.QUERY, Proposal.class, Agreed.class);

    private record Window(long cutId, long openedNanos, long lengthNanos, long usedNanos) {
        /** After its time it closes at a pause. The pause that it waits for shrinks, so that it tends to find the longest. */
        boolean isOpenAt(long now) {
            double overtime = now - openedNanos - lengthNanos;
            double mostOvertime = Math.min(2 * lengthNanos, MOST_OVERTIME.toNanos());
            return overtime < 0 || now - usedNanos < QUIET.toNanos() * (1 - overtime / mostOvertime);
        }
    }

    private final Transport transport;
    private final MetadataView catalog;
    private final LongSupplier nanoTime;

    /** The oldest first. */
    private final SequencedMap<Long, Window> windows = new LinkedHashMap<>();

    CutKeys(Transport transport, MetadataView catalog, LongSupplier nanoTime) {
        this.transport = transport;
        this.catalog = catalog;
        this.nanoTime = nanoTime;
        transport.serve(AGREE, (_, proposal) -> decide(proposal));
    }

    /** The id of the cut that this user's key stands for. */
    CompletableFuture<Long> agree(String user, long ofUser, Duration window, long proposedId) {
        WireLevel.require(WireLevel.of(Proposal.class), "a cut key");
        long key = Hashing.murmur3_128()
                .newHasher()
                .putLong(ofUser)
                .putUnencodedChars(user)
                .hash()
                .asLong();
        List<String> keepers = catalog.state().nodes().values().stream()
                .filter(node -> node.traits().coordinates() && node.up())
                .map(NodeInfo::name)
                .sorted(Comparator.comparingLong(node -> Hashing.murmur3_128()
                        .newHasher()
                        .putLong(key)
                        .putUnencodedChars(node)
                        .hash()
                        .asLong()))
                .limit(KEEPERS)
                .toList();
        return ask(
                        keepers.isEmpty() ? List.of(transport.self()) : keepers,
                        new Proposal(key, proposedId, window.toMillis(), List.of()),
                        PATIENCE)
                .thenApply(Agreed::cutId);
    }

    /** Goes on to the next keeper if one fails. */
    private CompletableFuture<Agreed> ask(List<String> keepers, Proposal proposal, Duration patience) {
        List<String> rest = keepers.subList(1, keepers.size());
        var request = new Proposal(
                proposal.key(),
                proposal.cutId(),
                proposal.windowMillis(),
                rest.stream().limit(1).toList());
        return transport
                .call(keepers.getFirst(), AGREE, request, patience)
                .exceptionallyCompose(failure ->
                        rest.isEmpty() ? CompletableFuture.failedFuture(failure) : ask(rest, proposal, patience));
    }

    CompletableFuture<Agreed> decide(Proposal proposal) {
        Optional<Agreed> known = use(proposal.key());
        if (known.isPresent()) {
            return CompletableFuture.completedFuture(known.get());
        }
        Agreed own = new Agreed(proposal.cutId(), 0);
        CompletableFuture<Agreed> ofDeputy = proposal.deputies().isEmpty()
                ? CompletableFuture.completedFuture(own)
                : ask(proposal.deputies(), proposal, PATIENCE.dividedBy(2)).exceptionally(_ -> own);
        return ofDeputy.thenApply(agreed -> open(proposal, agreed));
    }

    private synchronized Optional<Agreed> use(long key) {
        long now = nanoTime.getAsLong();
        return Optional.ofNullable(windows.computeIfPresent(
                        key,
                        (_, window) -> window.isOpenAt(now)
                                ? new Window(window.cutId(), window.openedNanos(), window.lengthNanos(), now)
                                : null))
                .map(window -> new Agreed(
                        window.cutId(),
                        Duration.ofNanos(now - window.openedNanos()).toMillis()));
    }

    /** Another proposal may have opened it meanwhile. */
    private synchronized Agreed open(Proposal proposal, Agreed agreed) {
        return use(proposal.key()).orElseGet(() -> {
            long now = nanoTime.getAsLong();
            while (!windows.isEmpty() && !windows.firstEntry().getValue().isOpenAt(now)) {
                windows.pollFirstEntry();
            }
            if (windows.size() >= MOST_KEYS) {
                throw ErrorCode.OVERLOADED.error("a node keeps at most ", MOST_KEYS, " cut keys at once");
            }
            windows.put(
                    proposal.key(),
                    new Window(
                            agreed.cutId(),
                            now - Duration.ofMillis(agreed.openForMillis()).toNanos(),
                            Duration.ofMillis(proposal.windowMillis()).toNanos(),
                            now));
            return agreed;
        });
    }
}
