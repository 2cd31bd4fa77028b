package io.cutline.core.knob;

/**
 * A size at which the way of doing some work changes. Every value from the least to the usual must give the same answers, even if
 * nodes differ in it. So none may shape stored bytes, or what a log entry does.
 */
public record Knob(String name, int usual, int least) {
    /** The usual one, unless a test has {@link Tuning#apply turned} it. */
    public int value() {
        return Tuning.inForce().valueOf(this);
    }
}
