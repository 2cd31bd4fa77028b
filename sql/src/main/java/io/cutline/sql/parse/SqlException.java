package io.cutline.sql.parse;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.util.Optional;

/** A fault in a statement's text, with where it is and perhaps what to do about it. */
public final class SqlException extends CutlineException {
    private final int offset;
    private final String hint;

    /**
     * @param offset in UTF-16 units, from 0
     * @param hint may be null
     */
    public SqlException(ErrorCode code, String message, int offset, String hint) {
        super(code, message);
        this.offset = offset;
        this.hint = hint;
    }

    public SqlException(ErrorCode code, String message, int offset) {
        this(code, message, offset, null);
    }

    public static SqlException unsupported(String feature, int offset) {
        return new SqlException(ErrorCode.UNSUPPORTED, feature + " is not supported", offset);
    }

    int offset() {
        return offset;
    }

    /** As PostgreSQL counts: in characters of the text that the client sent, from 1. */
    public int position(String text) {
        return text.codePointCount(0, Math.min(offset, text.length())) + 1;
    }

    public Optional<String> hint() {
        return Optional.ofNullable(hint);
    }
}
