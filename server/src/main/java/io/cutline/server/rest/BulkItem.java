package io.cutline.server.rest;

import io.cutline.ingest.NamedWrite;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;

/** One action of a bulk request. */
sealed interface BulkItem {
    Action action();

    record Valid(Action action, String index, Write write) implements BulkItem {
        NamedWrite named() {
            return new NamedWrite(index, write);
        }
    }

    /** It fails alone. The index and id are what could be read of them, and may be null. */
    record Invalid(Action action, String index, String id, WriteResult.Failed failure) implements BulkItem {}
}
