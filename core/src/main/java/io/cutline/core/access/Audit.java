package io.cutline.core.access;

import java.util.Map;

/** Where what one caller does is put on record. It already knows who that is. Thread-safe, and never throws. */
public interface Audit {
    Audit NONE = (_, _) -> {};

    /** What a line of the audit log is about. */
    enum Event {
        LOGIN,
        LOGIN_FAILED,
        DENIED,
        CHANGE,
        STATEMENT
    }

    /** @param details texts and numbers, by name. None may hold a password */
    void log(Event event, Map<String, ?> details);
}
