package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import io.cutline.ingest.BulkWrites;
import io.cutline.ingest.WriteOutcome;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.util.IOConsumer;

/** Sends those items of one bulk that could be parsed, and writes the result of every item as JSON. */
final class BulkItems {
    /** Fewer would not repay the making of their frames. */
    private static final int MANY_ITEMS = 32;

    private final AppliedItems applied = new AppliedItems();
    private final BulkWrites valid;
    private boolean hasInvalid;

    BulkItems(BulkWrites valid) {
        this.valid = valid;
    }

    BulkWrites valid() {
        return valid;
    }

    boolean hasErrors() {
        return hasInvalid || valid.hasErrors();
    }

    /** Returns once each has its result. What it gives writes those in order, with a null for each that was put off. */
    IOConsumer<JsonGenerator> send(List<BulkItem> items) {
        List<BulkItem.Valid> parsed = items.stream()
                .filter(BulkItem.Valid.class::isInstance)
                .map(BulkItem.Valid.class::cast)
                .toList();
        hasInvalid |= parsed.size() < items.size();
        Iterator<WriteOutcome> outcomes = valid.send(Lists.transform(parsed, BulkItem.Valid::named));
        return json -> {
            for (BulkItem item : items) {
                switch (item) {
                    case BulkItem.Valid(Action action, String name, var write) -> {
                        WriteOutcome outcome = outcomes.next();
                        if (!(outcome instanceof WriteOutcome.InIndex(IndexInfo index, WriteResult.Applied result)
                                && items.size() >= MANY_ITEMS
                                && applied.write(json, action, write.id(), index, result))) {
                            write(json, action, name, write.id(), outcome);
                        }
                    }
                    case BulkItem.Invalid(Action action, String name, String id, var failure) ->
                        write(json, action, name, id, new WriteOutcome.NoIndex(failure));
                }
            }
        };
    }

    /** @param name may be null, as may the id, if the item could not be parsed */
    static void write(JsonGenerator json, Action action, String name, String id, WriteOutcome outcome)
            throws IOException {
        if (outcome instanceof WriteOutcome.PutOff) {
            json.writeNull();
            return;
        }
        json.writeStartObject();
        json.writeObjectFieldStart(action.label());
        if (outcome instanceof WriteOutcome.InIndex(IndexInfo index, WriteResult result)) {
            WriteJson.fields(json, index, id, result);
            WriteJson.status(json, result);
        } else if (outcome instanceof WriteOutcome.NoIndex(WriteResult.Failed failure)) {
            json.writeStringField("_index", name == null ? "" : name);
            json.writeStringField("_id", id);
            WriteJson.status(json, failure);
            WriteJson.error(json, failure);
        }
        json.writeEndObject();
        json.writeEndObject();
    }
}
