package io.cutline.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that stands for an enum constant, or for a case of a sealed type, in messages and files.
 *
 * <p>A new constant or case may go anywhere in the source. Give it a number that its type has never used and a {@link Since}, and run
 * {@code bin/schema}. A build that meets a tag which it does not know refuses the value.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.TYPE})
public @interface Tag {
    /** From 0 to 16,383. Those below 128 take one byte. */
    int value();
}
