package io.cutline.planted;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a static method that is called in place of the instance method of the same name. Its first parameter is the
 * receiver, and the rest are the same.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
public @interface StandIn {
    /** The classes whose calls are replaced, with those nested in them. Each must make at least one. */
    Class<?>[] in();

    /** If given, only the calls in this method and its lambdas are replaced. */
    String method() default "";
}
