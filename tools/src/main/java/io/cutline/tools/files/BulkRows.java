package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;

/** JSON objects that are all documents or, if the first is an action, the lines of a bulk, or else all hits of a search. A mixture is refused. */
final class BulkRows implements Rows {
    private static final String REMEDY = "give --no-actions if every line is a document";

    private final Rows objects;
    private final Ids ids;
    private Form form = Form.UNKNOWN;
    private Optional<String> index = Optional.empty();

    private enum Form {
        UNKNOWN,
        DOCUMENTS,
        BULK,
        HITS
    }

    /** @param objects whose own ids are passed over */
    BulkRows(Rows objects, Ids ids) {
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
        Optional<BulkAction> action = actionIn(row);
        Optional<BulkAction> hit = form != Form.DOCUMENTS && row instanceof Row.Document document
                ? BulkAction.ofHit(document.source())
                : Optional.empty();
        if (form == Form.UNKNOWN) {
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
        return Optional.of(row instanceof Row.Document document ? withId(row.line(), document.source()) : row);
    }

    private static Optional<BulkAction> actionIn(Row row) {
        return row instanceof Row.Document document ? BulkAction.of(document.source()) : Optional.empty();
    }

    private Row withBody(long line, BulkAction action) throws IOException {
        requireOneIndex(line, action);
        if (action.verb().equals("delete")) {
            return toRow(line, action);
        }
        Row body = objects.next()
                .filter(row -> actionIn(row).isEmpty())
                .orElseThrow(
                        () -> new Ambiguity("line %d is the action of a bulk, but no document follows; mend it, or %s"
                                .formatted(line, REMEDY)));
        return body instanceof Row.Document document ? toRow(body.line(), action.withBody(document.source())) : body;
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
        if (id.isTextual() || id.isNumber()) {
            if (ids instanceof Ids.ByField) {
                throw new Ambiguity("the action for line %d names an id of its own; leave out --id".formatted(line));
            }
            return new Row.Document(line, id.asText(), action.source(), OptionalLong.empty(), Optional.of(action));
        } else if (action.metadata().hasNonNull("_id")
                || !action.verb().matches("index|create")
                || !action.conditions().isEmpty()) {
            throw new Ambiguity("the action for line %d needs an _id; mend it, or %s".formatted(line, REMEDY));
        }
        return withId(line, action.body());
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
