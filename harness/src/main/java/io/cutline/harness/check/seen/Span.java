package io.cutline.harness.check.seen;

/** Where a request went, when it left, and when its answer came or it was given up. */
public record Span(int node, long sent, long done) {
    public static String seconds(long nanos) {
        return "%.3f s".formatted(nanos / 1e9);
    }

    @Override
    public String toString() {
        return "node %d, %s to %s".formatted(node, seconds(sent), seconds(done));
    }
}
