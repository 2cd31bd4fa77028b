package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.cluster.state.Catalog;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Keeps old cuts readable. A shard keeps some seconds of history unasked, which is enough for nearly every query, so only
 * a cut that grows old is leased. The leases run out unless renewed, so a dead coordinator pins nothing for long.
 */
final class Retention {
    static final Duration RENEW_EVERY = Duration.ofSeconds(1);

    private static final Duration LEASE_FROM_AGE = Duration.ofSeconds(3);
    private static final Duration LEASE = Duration.ofSeconds(20);

    private final Transport transport;
    private final Scheduler scheduler;
    private final Catalog catalog;
    private final LocalShards shards;
    private final CutBoard board;

    Retention(Transport transport, Scheduler scheduler, Catalog catalog, LocalShards shards, CutBoard board) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.shards = shards;
        this.board = board;
    }

    void renew() {
        // Every node has the cuts on offer, so each looks after its own copies.
        lease("cuts on offer", oldestNumbers(board.onOffer()));
        send(CutCalls.RETAIN, oldestNumbers(board.inUse()));
    }

    void send(Rpc<CutCalls.Retain, Rpc.Empty> call, CutCalls.Retain retain) {
        if (!retain.indices().isEmpty()) {
            catalog.state().nodes().keySet().forEach(node -> transport.call(node, call, retain, LEASE));
        }
    }

    private CutCalls.Retain oldestNumbers(List<DatedCut> oldestFirst) {
        Map<UUID, Cut.Numbers> oldest = new LinkedHashMap<>();
        for (DatedCut dated : oldestFirst) {
            if (dated.ageAt(scheduler.nanoTime()).compareTo(LEASE_FROM_AGE) > 0) {
                dated.cut().indices().forEach(oldest::putIfAbsent);
            }
        }
        return new CutCalls.Retain(oldest);
    }

    void lease(String holder, CutCalls.Retain retain) {
        retain.indices().forEach((index, numbers) -> {
            for (int shard = 0; shard < numbers.seqNos().length; shard++) {
                long seqNo = numbers.seqNos()[shard];
                shards.shard(index, numbers.epoch(), shard).ifPresent(copy -> copy.lease(holder, seqNo, LEASE));
            }
        });
    }
}
