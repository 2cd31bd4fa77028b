package io.cutline.harness.check.seen;

/** Names a shard. */
public record Shard(String index, int number) {
    @Override
    public String toString() {
        return index + "[" + number + "]";
    }
}
