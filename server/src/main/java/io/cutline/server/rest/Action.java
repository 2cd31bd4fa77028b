package io.cutline.server.rest;

import io.cutline.core.ErrorCode;
import io.cutline.shard.Write;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;

/** The kinds of write, with the rules for making each from what a client sent, alone or in a bulk. */
enum Action {
    INDEX,
    CREATE,
    UPDATE,
    DELETE;

    static final int MAX_ID_BYTES = 512;
    static final int MAX_DOCUMENT_BYTES = 16 << 20;

    private final String label = name().toLowerCase(Locale.ROOT);

    static Optional<Action> labelled(String label) {
        for (Action action : values()) {
            if (action.label.equals(label)) {
                return Optional.of(action);
            }
        }
        return Optional.empty();
    }

    String label() {
        return label;
    }

    /** @param body the source, or for an update its envelope. Only the shard parses a source */
    Write toWrite(Optional<String> givenId, byte[] body, Conditions conditions) {
        Optional<Write.Expected> expected = conditions.expected();
        Optional<Write.External> external = conditions.external();
        if (body.length > MAX_DOCUMENT_BYTES) {
            throw ErrorCode.TOO_LARGE.error("a document may be at most ", MAX_DOCUMENT_BYTES >> 20, " MB");
        }
        if (expected.isPresent() && (this == CREATE || givenId.isEmpty())) {
            throw ErrorCode.BAD_REQUEST.error("if_seq_no needs an id, and cannot be used with create");
        }
        if (external.isPresent() && (this == UPDATE || givenId.isEmpty())) {
            throw ErrorCode.BAD_REQUEST.error("a version needs an id, and cannot be used with update");
        }
        String id = givenId.map(Action::checkedId).orElseGet(this::generatedId);
        return switch (this) {
            case INDEX -> new Write.Index(id, body, expected, external);
            case CREATE -> new Write.Create(id, body, external);
            case UPDATE -> UpdateBody.parse(id, body, expected);
            case DELETE -> new Write.Delete(id, expected, external);
        };
    }

    static String checkedId(String id) {
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        if (bytes.length == 0 || bytes.length > MAX_ID_BYTES) {
            throw ErrorCode.BAD_REQUEST.error(
                    "an id must be 1 to ", MAX_ID_BYTES, " bytes long, but this has ", bytes.length);
        }
        if (!new String(bytes, StandardCharsets.UTF_8).equals(id)) {
            throw ErrorCode.BAD_REQUEST.error("an id must be valid Unicode, but this has half of a surrogate pair");
        }
        return id;
    }

    private String generatedId() {
        if (this == UPDATE || this == DELETE) {
            throw ErrorCode.BAD_REQUEST.error(label, " needs an _id");
        }
        return UUID.randomUUID().toString();
    }
}
