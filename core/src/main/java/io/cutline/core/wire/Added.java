package io.cutline.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A field that a record gained after its encoding was released. It may stand anywhere among the other fields.
 *
 * <p>It is written only when it is not empty, and is empty when read from bytes that lack it. So its type must have an
 * empty value: false, 0, or an empty string, array, List, Set, Map or Optional. While it is empty, the bytes are exactly
 * those of the older build.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Added {
    /** A number that no other added field of this record has ever had. */
    int tag();

    /**
     * Whether a build that does not know the field may ignore it, as it may a hint or a statistic. Otherwise that build
     * refuses a record in which the field is not empty. Leave it false if the field can change an answer or what is stored.
     */
    boolean skippable() default false;
}
