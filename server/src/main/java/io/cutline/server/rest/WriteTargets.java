package io.cutline.server.rest;

import io.cutline.cluster.data.Documents;
import io.cutline.core.access.Right;
import io.cutline.core.data.Mapping;
import io.cutline.net.state.Admin;
import io.cutline.net.state.IndexInfo;
import io.cutline.server.http.Request;
import io.cutline.shard.Write;
import io.cutline.shard.document.NewFields;
import java.util.List;

/** What comes before writes are sent: finding their index, and mapping their new fields if it is dynamic. */
record WriteTargets(Documents documents, Admin admin) {
    /** A document is decoded to be parsed, and a long string in it passes through more buffers. */
    private static final int WORKING_BYTES_PER_BYTE = 6;

    IndexInfo resolve(Request request, String name) {
        request.caller().require(Right.WRITE, name);
        IndexInfo index = documents.resolveForWrites(name).join();
        request.caller().require(Right.WRITE, index.name());
        return index;
    }

    /**
     * Of writers that bring one new field at once, the first to reach the metadata decides its type. Each then sends its writes
     * with a mapping that has the field, so no group has to be told of it beforehand.
     */
    IndexInfo withNewFields(Request request, IndexInfo index, List<Write> writes) {
        if (!index.mapping().dynamic().containsValue(Mapping.Dynamic.TRUE)) {
            return index;
        }
        long widest = writes.stream()
                .flatMap(write -> write.sources().stream())
                .mapToLong(source -> source.length)
                .max()
                .orElse(0);
        request.memory().grow(WORKING_BYTES_PER_BYTE * widest);
        List<Mapping.Field> found = NewFields.of(index.mapping(), writes);
        return found.isEmpty() ? index : admin.offerFields(index.name(), found).join();
    }
}
