package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.Optional;

/**
 * JSON objects that are all documents or, if the first is an action, the lines of a bulk, or else all hits of a search. A mixture is refused.
 * Each line gets its role before any option is applied to it.
 */
final class BulkRows implements Rows {
    private static final String REMEDY = "give --no-actions if every line is a document";

    private final Rows objects;
    private final Ids ids;
    private final FileOptions options;
    private Form form = Form.UNKNOWN;
    private Optional<String> index = Optional.empty();

    private enum Form {
        UNKNOWN,
        DOCUMENTS,
        BULK,
        HITS
    }

    /** @param objects whose own ids are passed over */
    BulkRows(Rows objects, Ids ids, FileOptions options) {
        this.options = options;
        this.objects = objects;
        this.ids = ids;
    }

    @Override
    public Optional<Row> next() throws IOException {
        Optional<Row> next = objects.next();
        if (next.isEmpty()) {
            return next;
        }
        Row row = next.get();
        if (options.noActions) {
            return Optional.of(asDocument(row));
        }
        Optional<BulkAction> action = actionIn(row);
        Optional<BulkAction> hit = form != Form.DOCUMENTS && row instanceof Row.Document document
                ? BulkAction.ofHit(document.source(), options.nulls)
                : Optional.empty();
        if (form == Form.UNKNOWN && row instanceof Row.Document) {
            form = action.isPresent() ? Form.BULK : hit.isPresent() ? Form.HITS : Form.DOCUMENTS;
        }
        if (form == Form.HITS && row instanceof Row.Document) {
            requireOneIndex(
                    row.line(),
                    hit.orElseThrow(
                            () -> new Ambiguity("it begins with a search's hit, but line %d is none; mend it, or %s"
                                    .formatted(row.line(), REMEDY))));
            return Optional.of(toRow(row.line(), hit.get()));
        } else if (form == Form.BULK) {
            return Optional.of(withBody(
                    row.line(),
                    action.orElseThrow(
                            () -> new Ambiguity("it begins as a bulk does, but line %d is no action; mend it, or %s"
                                    .formatted(row.line(), REMEDY)))));
        } else if (action.isPresent()) {
            throw new Ambiguity("line %d is the action of a bulk, but the file does not begin with one; mend it, or %s"
                    .formatted(row.line(), REMEDY));
        }
        return Optional.of(asDocument(row));
    }

    private Row asDocument(Row row) throws IOException {
        return row instanceof Row.Document document
                ? withId(row.line(), JsonRows.withNulls(document.source(), options.nulls))
                : row;
    }

    private static Optional<BulkAction> actionIn(Row row) throws IOException {
        return row instanceof Row.Document document ? BulkAction.of(document.source()) : Optional.empty();
    }

    private Row withBody(long line, BulkAction action) throws IOException {
        requireOneIndex(line, action);
        if (action.verb().equals("delete")) {
            return toRow(line, action);
        }
        Optional<Row> body = objects.next();
        if (body.isEmpty() || actionIn(body.get()).isPresent()) {
            throw new Ambiguity(
                    "line %d is the action of a bulk, but no document follows; mend it, or %s".formatted(line, REMEDY));
        }
        return body.get() instanceof Row.Document document
                ? toRow(document.line(), action.withBody(document.source(), options.nulls))
                : body.get();
    }

    private void requireOneIndex(long line, BulkAction action) throws Ambiguity {
        JsonNode named = action.metadata().path("_index");
        if (named.isTextual()) {
            index = index.or(() -> Optional.of(named.asText()));
            if (!index.get().equals(named.asText())) {
                throw new Ambiguity(
                        "line %d is for the index %s, and an earlier one for %s; split the file, or POST it to /_bulk"
                                .formatted(line, named.asText(), index.get()));
            }
        }
    }

    private Row toRow(long line, BulkAction action) throws Ambiguity {
        JsonNode id = action.metadata().path("_id");
        if (id.isTextual()) {
            if (ids instanceof Ids.ByField) {
                throw new Ambiguity("the action for line %d names an id of its own; leave out --id".formatted(line));
            }
            return Row.Document.of(line, id.asText(), action);
        } else if (action.metadata().hasNonNull("_id")
                || !action.verb().matches("index|create")
                || !action.conditions().isEmpty()) {
            throw new Ambiguity("the action for line %d needs an _id; mend it, or %s".formatted(line, REMEDY));
        }
        return withId(line, action.source().orElseThrow());
    }

    private Row withId(long line, String source) {
        try {
            return new Row.Document(line, ids.of(line, () -> Json.parse(source)), source);
        } catch (IllegalArgumentException e) {
            return new Row.Rejected(line, e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        objects.close();
    }
}
