package io.cutline.cut.named;

import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NamedCut;
import io.cutline.shard.Write;
import java.time.Duration;
import java.util.Collection;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What making, deleting and tidying up have in common. */
record Steps(PinHost host, Scheduler scheduler) {
    static CompletableFuture<Void> done() {
        return CompletableFuture.completedFuture(null);
    }

    static CompletableFuture<Void> all(Stream<? extends CompletableFuture<?>> each) {
        return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new));
    }

    /** Completes when the work ends in any way, or the time is up. The work goes on. */
    CompletableFuture<Void> awaitAtMost(Duration patience, CompletableFuture<?> work) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        Scheduler.Timer timer = scheduler.schedule(patience, () -> over.complete(null));
        work.whenComplete((_, _) -> {
            timer.cancel();
            over.complete(null);
        });
        return over;
    }

    CompletableFuture<Void> log(Collection<IndexInfo> indices, UUID pin, Write.Pinning.Step step) {
        return all(indices.stream().map(index -> host.log(index, _ -> new Write.Pinning(pin, step))));
    }

    /**
     * Does nothing unless the cut has been withdrawn. Its name is free only once no node can take that for this cut, or it might
     * give these rows for those of the next.
     */
    CompletableFuture<Void> finishDeletion(UUID pin) {
        return host.sync()
                .thenCompose(state -> NamedCut.withPin(pin, state)
                        .filter(cut -> cut.status() == NamedCut.Status.DELETING)
                        .map(cut -> log(cut.indicesIn(state), pin, Write.Pinning.Step.RELEASE)
                                .thenCompose(_ -> host.spreadToLeased(state.version()))
                                .thenCompose(_ -> host.change(new CutChange.Forget(pin)))
                                .thenCompose(_ -> done()))
                        .orElseGet(Steps::done));
    }
}
