package io.cutline.exec.task;

/**
 * What a scan has cost so far, on this node and its relays.
 *
 * @param relays how many of the pages that were used came from one, at any level
 * @param slowest the request that took longest, of those whose pages were used
 */
public record Traffic(
        long requests,
        long relays,
        long retries,
        long hedges,
        long bytesSent,
        long bytesReceived,
        long docsVisited,
        long cpuNanos,
        Slowest slowest) {
    public static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0, 0, 0, new Slowest("", 0, 0, 0));

    public record Slowest(String node, int firstShard, int shards, long nanos) {}

    public Traffic sent(long bytes) {
        return new Traffic(
                requests + 1,
                relays,
                retries,
                hedges,
                bytesSent + bytes,
                bytesReceived,
                docsVisited,
                cpuNanos,
                slowest);
    }

    public Traffic retried() {
        return new Traffic(
                requests, relays, retries + 1, hedges, bytesSent, bytesReceived, docsVisited, cpuNanos, slowest);
    }

    public Traffic hedged() {
        return new Traffic(
                requests, relays, retries, hedges + 1, bytesSent, bytesReceived, docsVisited, cpuNanos, slowest);
    }

    /** Adds what a relay did for it. */
    public Traffic plus(Traffic below) {
        return new Traffic(
                requests + below.requests,
                relays + below.relays + 1,
                retries + below.retries,
                hedges + below.hedges,
                bytesSent + below.bytesSent,
                bytesReceived + below.bytesReceived,
                docsVisited,
                cpuNanos,
                slowest);
    }

    /** With that of the exchange by which the same scan went on. */
    public Traffic followedBy(Traffic next) {
        return new Traffic(
                requests + next.requests,
                relays + next.relays,
                retries + next.retries,
                hedges + next.hedges,
                bytesSent + next.bytesSent,
                bytesReceived + next.bytesReceived,
                docsVisited + next.docsVisited,
                cpuNanos + next.cpuNanos,
                next.slowest.nanos() > slowest.nanos() ? next.slowest : slowest);
    }

    public Traffic received(long bytes, ScanReply.Work work, Slowest request) {
        Slowest slower = request.nanos() > slowest.nanos() ? request : slowest;
        return new Traffic(
                requests,
                relays,
                retries,
                hedges,
                bytesSent,
                bytesReceived + bytes,
                docsVisited + work.docsVisited(),
                cpuNanos + work.cpuNanos(),
                slower);
    }
}
