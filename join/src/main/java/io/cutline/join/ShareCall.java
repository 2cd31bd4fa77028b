package io.cutline.join;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.join.worker.WorkerCalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Has a share run by the first of some nodes that stays alive. */
final class ShareCall implements AutoCloseable {
    /** A share may queue and run for as long as its query may, so it is pings that find a dead node. */
    private static final Duration TIMEOUT = Duration.ofDays(1);

    private static final Duration PING_PAUSE = Duration.ofMillis(200);
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

    /** Empty if every node was lost. */
    final CompletableFuture<Optional<Share.Reply>> result = new CompletableFuture<>();

    private final JoinService.Host host;
    private final Share share;
    private final List<String> nodes;
    private final AtomicInteger lost = new AtomicInteger();

    ShareCall(JoinService.Host host, Share share, List<String> nodes) {
        this.host = host;
        this.share = share;
        this.nodes = nodes;
    }

    void start() {
        String node = nodes.get(lost.get());
        CompletableFuture<Share.Reply> call = host.transport().call(node, Share.RUN, share, TIMEOUT);
        result.whenComplete((_, _) -> call.cancel(false));
        call.whenComplete(this::settle);
        watch(node, call);
    }

    private void watch(String node, CompletableFuture<?> call) {
        if (!call.isDone()) {
            host.transport()
                    .call(node, WorkerCalls.PING, Rpc.Empty.INSTANCE, PING_TIMEOUT)
                    .whenComplete((_, error) -> {
                        if (error == null) {
                            host.scheduler().schedule(PING_PAUSE, () -> watch(node, call));
                        } else {
                            call.cancel(false);
                        }
                    });
        }
    }

    private void settle(Share.Reply reply, Throwable error) {
        if (error == null) {
            result.complete(Optional.of(reply));
        } else if (!blamesNode(CutlineException.of(error))) {
            result.completeExceptionally(error);
        } else if (!result.isDone() && lost.incrementAndGet() < nodes.size()) {
            start();
        } else {
            result.complete(Optional.empty());
        }
    }

    /** A node that is cut off from others finds shards unavailable that are not. */
    private static boolean blamesNode(CutlineException error) {
        return error instanceof NoReply || error.code() == ErrorCode.CANCELLED || error.code() == ErrorCode.UNAVAILABLE;
    }

    Share share() {
        return share;
    }

    /** The nodes that were asked, in order. */
    List<String> asked() {
        return nodes.subList(0, Math.min(nodes.size(), lost.get() + 1));
    }

    int lost() {
        return lost.get();
    }

    @Override
    public void close() {
        result.cancel(false);
    }
}
