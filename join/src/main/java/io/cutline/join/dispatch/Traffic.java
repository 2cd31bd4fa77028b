package io.cutline.join.dispatch;

/**
 * What a scan has cost so far.
 *
 * @param slowest the request that took longest, of those whose pages were used
 */
public record Traffic(
        long requests,
        long retries,
        long hedges,
        long bytesSent,
        long bytesReceived,
        long docsVisited,
        Slowest slowest) {
    public static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0, new Slowest("", 0, 0, 0));

    public record Slowest(String node, int firstShard, int shards, long nanos) {}

    Traffic sent(long bytes) {
        return new Traffic(requests + 1, retries, hedges, bytesSent + bytes, bytesReceived, docsVisited, slowest);
    }

    Traffic retried() {
        return new Traffic(requests, retries + 1, hedges, bytesSent, bytesReceived, docsVisited, slowest);
    }

    Traffic hedged() {
        return new Traffic(requests, retries, hedges + 1, bytesSent, bytesReceived, docsVisited, slowest);
    }

    Traffic received(long bytes, long docs, Slowest request) {
        Slowest slower = request.nanos() > slowest.nanos() ? request : slowest;
        return new Traffic(requests, retries, hedges, bytesSent, bytesReceived + bytes, docsVisited + docs, slower);
    }
}
