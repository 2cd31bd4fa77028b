package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import java.io.IOException;
import java.util.Optional;

/** Tells whether a stored source has a value that one field would read as NULL, because it does not fit, or only by a guess. Thread-safe. */
public final class FieldFit {
    public static final String AMBIGUOUS = "the date is ambiguous";

    private final MappedPaths paths;
    private final String path;
    private final boolean allowsGuesses;
    private final boolean mindsOnlyGuesses;

    /** @param allowsGuesses whether the field has accepted every ambiguous date that its rows have, as from an import */
    public FieldFit(Mapping.Field field, boolean allowsGuesses) {
        this.allowsGuesses = allowsGuesses;
        mindsOnlyGuesses = field.has(FieldOption.IGNORE_MALFORMED) && RereadDates.holdsDates(field);
        paths = new MappedPaths(field.withThoseAround());
        path = field.path() + '.';
    }

    /** Why it does not fit. Empty also for such as {@code []}, which a write may not send but which hides no value. */
    public Optional<String> refusalOf(byte[] source) {
        Reading reading = DocumentParser.read(source, paths, Reading.Purpose.STORE_AGAIN);
        if (reading.metGuess() && !allowsGuesses) {
            return Optional.of(AMBIGUOUS);
        } else if (mindsOnlyGuesses || !reading.metMisfit() || !Json.readObject(source, json -> holdsValue(json, ""))) {
            return Optional.empty();
        }
        try {
            DocumentParser.read(source, paths, Reading.Purpose.ACCEPT_COPY);
        } catch (CutlineException refusal) {
            return Optional.of(refusal.getMessage());
        }
        throw new IllegalStateException("a source both fits and does not fit " + path);
    }

    /** Reads the value that the parser is at, and says whether it has anything but null at the field's path or below. */
    private boolean holdsValue(JsonParser json, String at) throws IOException {
        if (!at.startsWith(path) && !path.startsWith(at)) {
            json.skipChildren();
            return false;
        } else if (json.currentToken().isScalarValue()) {
            return at.startsWith(path) && !json.hasToken(JsonToken.VALUE_NULL);
        }
        boolean found = false;
        while (!json.nextToken().isStructEnd()) {
            String inner = at;
            if (json.hasToken(JsonToken.FIELD_NAME)) {
                inner = at.startsWith(path) ? at : at + json.currentName() + '.';
                json.nextToken();
            }
            found |= holdsValue(json, inner);
        }
        return found;
    }
}
