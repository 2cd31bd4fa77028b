package io.cutline.core.expr.value;

import java.util.function.LongConsumer;

/** A compiled pattern. Thread-safe. */
public interface TextTest {
    /** @param steps is told of the work as it is done, in characters compared, and throws to stop it */
    boolean matches(String text, LongConsumer steps);
}
