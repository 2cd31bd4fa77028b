package io.cutline.acceptance;

import java.util.concurrent.Callable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolutionException;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives the tests of a class one cluster between them, and closes it after the last. No two classes share one: which of them meet in a
 * JVM depends on timing, so what one left behind would fail another by chance.
 */
public abstract class OnePerClass<T extends AutoCloseable> implements ParameterResolver {
    private final Class<T> type;
    private final Callable<T> starter;

    protected OnePerClass(Class<T> type, Callable<T> starter) {
        this.type = type;
        this.starter = starter;
    }

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == type;
    }

    @Override
    public T resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return context.getTestMethod().isPresent()
                ? resolveParameter(parameter, context.getParent().orElseThrow())
                : context.getStore(ExtensionContext.Namespace.GLOBAL).computeIfAbsent(type, _ -> start(), type);
    }

    private T start() {
        try {
            return starter.call();
        } catch (Exception e) {
            throw new ParameterResolutionException(type.getSimpleName() + " did not start", e);
        }
    }
}
