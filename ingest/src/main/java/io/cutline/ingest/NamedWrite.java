package io.cutline.ingest;

import io.cutline.shard.Write;

/** A write, and the name of the index or alias that its client gave. */
public record NamedWrite(String name, Write write) {
    /** Whether it could leave a document in an empty index, or a tombstone that a later write must respect. */
    public boolean createsIndex() {
        return switch (write) {
            case Write.Update update -> update.upsert().isPresent();
            case Write.Delete delete -> delete.external().isPresent();
            default -> true;
        };
    }
}
