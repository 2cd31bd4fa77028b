package io.cutline.harness.check.seen;

/** Names a document. */
public record Key(String index, String id) {
    public String path() {
        return "/" + index + "/_doc/" + id;
    }

    @Override
    public String toString() {
        return index + "/" + id;
    }
}
