package io.cutline.cluster.write;

import com.google.common.collect.Comparators;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Reshape;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Takes what a sealed index has refused to the index that holds its name next, which is the same one if the switch is given up. A refusal
 * is logged like any outcome, so what it refuses was never applied, and never will be. Thread-safe.
 */
public final class Rerouting {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration LOOK_EVERY = Duration.ofMillis(10);

    /** After this long, this node may have missed the news, or the shards may have. */
    private static final Duration ASK_EVERY = Duration.ofMillis(250);

    private final MetadataView catalog;
    private final Scheduler scheduler;
    private final Function<IndexInfo, CompletableFuture<Void>> open;

    /** The indices about which this node is asking. */
    private final Set<UUID> asking = ConcurrentHashMap.newKeySet();

    /** @param open tells an index's shards to take writes, in the turn that it has for that */
    public Rerouting(MetadataView catalog, Scheduler scheduler, Function<IndexInfo, CompletableFuture<Void>> open) {
        this.catalog = catalog;
        this.scheduler = scheduler;
        this.open = open;
    }

    /** The same object, unless this node knows that another index has taken its name. */
    public IndexInfo holderFor(IndexInfo index) {
        return Followers.holderFor(index, catalog.state())
                .filter(now -> now.namedIn() > index.namedIn())
                .orElse(index);
    }

    /** Reads the index, or whichever has its name once that is not sealed. */
    public <T> CompletableFuture<T> read(IndexInfo index, Function<IndexInfo, CompletableFuture<T>> read) {
        return read(holderFor(index), read, new Wait());
    }

    private <T> CompletableFuture<T> read(IndexInfo index, Function<IndexInfo, CompletableFuture<T>> read, Wait wait) {
        return read.apply(index)
                .exceptionallyCompose(failure -> CutlineException.of(failure).code() == ErrorCode.SEALED
                        ? wait.next(index)
                                .thenCompose(next -> next.map(holder -> read(holder, read, wait))
                                        .orElseGet(() -> CompletableFuture.failedFuture(failure)))
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * As {@link Documents#write}. Once a seal has refused a write, every later one to its document is refused too, so those keep their order.
     */
    public CompletableFuture<List<WriteResult>> write(
            IndexInfo index,
            List<Write> writes,
            BiFunction<IndexInfo, List<Write>, CompletableFuture<List<WriteResult>>> send) {
        return write(holderFor(index), writes, send, new Wait());
    }

    private CompletableFuture<List<WriteResult>> write(
            IndexInfo index,
            List<Write> writes,
            BiFunction<IndexInfo, List<Write>, CompletableFuture<List<WriteResult>>> send,
            Wait wait) {
        return send.apply(index, writes).thenCompose(results -> {
            if (results.stream().noneMatch(Rerouting::isSealed)) {
                return CompletableFuture.completedFuture(results);
            }
            List<Write> refused = IntStream.range(0, writes.size())
                    .filter(place -> isSealed(results.get(place)))
                    .mapToObj(writes::get)
                    .toList();
            return wait.next(index)
                    .thenCompose(next -> next.map(holder -> write(holder, refused, send, wait)
                                    .thenApply(later -> merged(results, later.iterator())))
                            .orElseGet(() -> CompletableFuture.completedFuture(results)));
        });
    }

    private static List<WriteResult> merged(List<WriteResult> first, Iterator<WriteResult> later) {
        List<WriteResult> all = new ArrayList<>(first);
        all.replaceAll(result -> isSealed(result) ? later.next() : result);
        return all;
    }

    private static boolean isSealed(WriteResult result) {
        return result instanceof WriteResult.Failed failed && failed.code() == ErrorCode.SEALED;
    }

    /** Fetches the newest state, and repeats its word to the shards, since the node that should have told them may be gone. */
    private void ask(IndexInfo index) {
        if (asking.add(index.line())) {
            catalog.sync()
                    .thenCompose(state -> Followers.holderFor(index, state)
                            .filter(holder -> !isSealing(holder))
                            .map(open)
                            .orElseGet(() -> CompletableFuture.completedFuture(null)));
            scheduler.schedule(ASK_EVERY, () -> asking.remove(index.line()));
        }
    }

    private static boolean isSealing(IndexInfo holder) {
        return holder.reshape()
                .filter(now -> now.stage() == Reshape.Stage.SEALING)
                .isPresent();
    }

    /** One request's wait, from its first refusal on. */
    private final class Wait {
        private OptionalLong sinceNanos = OptionalLong.empty();

        /** Where to try next. Empty if there is no such index, or no more time. */
        CompletableFuture<Optional<IndexInfo>> next(IndexInfo refuser) {
            sinceNanos = OptionalLong.of(sinceNanos.orElseGet(scheduler::nanoTime));
            CompletableFuture<Optional<IndexInfo>> next = new CompletableFuture<>();
            lookSoon(refuser, next);
            return next;
        }

        /** Each try is an entry in a log, so they grow rarer. */
        private void lookSoon(IndexInfo refuser, CompletableFuture<Optional<IndexInfo>> next) {
            Duration pause = Comparators.min(LOOK_EVERY.plus(waited().dividedBy(16)), ASK_EVERY);
            scheduler.schedule(pause, () -> {
                Optional<IndexInfo> holder = Followers.holderFor(refuser, catalog.state());
                if (waited().compareTo(ASK_EVERY) > 0) {
                    ask(refuser);
                }
                if (waited().compareTo(PATIENCE) > 0) {
                    next.complete(Optional.empty());
                } else if (holder.filter(Rerouting::isSealing).isPresent()) {
                    lookSoon(refuser, next);
                } else {
                    next.complete(holder);
                }
            });
        }

        private Duration waited() {
            return Duration.ofNanos(scheduler.nanoTime() - sinceNanos.orElseThrow());
        }
    }
}
