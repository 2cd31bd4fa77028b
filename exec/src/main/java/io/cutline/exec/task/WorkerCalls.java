package io.cutline.exec.task;

import io.cutline.core.rpc.Rpc;
import java.util.UUID;

/** The calls that a worker serves. */
public final class WorkerCalls {
    public static final Rpc<ScanRequest, ScanReply> SCAN =
            Rpc.of("join.scan", Rpc.Lane.QUERY, ScanRequest.class, ScanReply.class);

    /** The same, for a large fragment or a long stream of pages. */
    public static final Rpc<ScanRequest, ScanReply> BULK_SCAN =
            Rpc.of("join.bulk_scan", Rpc.Lane.BULK, ScanRequest.class, ScanReply.class);

    /** Drops a fragment. If this is lost, the worker drops it when it has lain unused for a while. */
    public static final Rpc<UUID, Rpc.Empty> RELEASE =
            Rpc.of("join.release", Rpc.Lane.QUERY, UUID.class, Rpc.Empty.class);

    private WorkerCalls() {}
}
