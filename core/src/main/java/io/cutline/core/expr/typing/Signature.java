package io.cutline.core.expr.typing;

import io.cutline.core.data.Type;
import java.util.List;

/**
 * One form of a function, operator or aggregate.
 *
 * @param <T> what a call of this form becomes
 */
record Signature<T>(List<Type> params, Type result, T meaning) {}
