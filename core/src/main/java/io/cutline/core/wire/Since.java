package io.cutline.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The first {@link WireLevel} that has this type, enum constant or {@link Added} field. Until that is in force, a skippable field is
 * left out, and encoding anything else fails with UNSUPPORTED. A call has the level of its request's type.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface Since {
    int value();

    /**
     * Whether it is encoded below its level too, so that it protects a cluster whose upgrade is not finished. No earlier build may need to
     * read it: it is a skippable field of a message, or is sent only where an earlier build's refusal does no harm.
     */
    boolean early() default false;
}
