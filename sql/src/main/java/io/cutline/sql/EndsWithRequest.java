package io.cutline.sql;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.util.Optional;

/** Refuses a statement whose effect would be lost, since its session serves only one request. */
public final class EndsWithRequest extends CutlineException {
    /** What the statement is about, which decides what the client can do instead. */
    public sealed interface Subject {}

    /** @param value empty for the default */
    public record OneSetting(String name, Optional<String> value) implements Subject {}

    /** The return of all settings to their defaults. */
    public record AllSettings() implements Subject {}

    /** A setting whose value a query computes. */
    public record ComputedSetting(String name) implements Subject {}

    public record Transaction() implements Subject {}

    /** What only a connection has, such as its prepared statements. */
    public record Connection() implements Subject {}

    private final transient Subject subject;

    public EndsWithRequest(Subject subject) {
        super(ErrorCode.UNSUPPORTED, "this statement's effect would end with the request");
        this.subject = subject;
    }

    public Subject subject() {
        return subject;
    }
}
