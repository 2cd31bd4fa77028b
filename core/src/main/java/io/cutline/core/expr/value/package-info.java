/**
 * What PostgreSQL does with single values: their order, their text, and their arithmetic.
 *
 * <p>The collation is C, and the time zone is UTC where none is given. Values are boxed as {@link io.cutline.core.data.Type} describes.
 */
package io.cutline.core.expr.value;
