package io.cutline.raft;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;

/** Reaches what version 3.3.0 of Ratis keeps private. */
final class RatisInternals {
    interface Reflection<T> {
        T get() throws ReflectiveOperationException;
    }

    private RatisInternals() {}

    static Object call(Method method, Object target) {
        return reflect(() -> method.invoke(target));
    }

    static Field field(Class<?> type, String name) {
        return accessible(() -> type.getDeclaredField(name));
    }

    static Method method(Class<?> type, String name, Class<?>... parameters) {
        return accessible(() -> type.getDeclaredMethod(name, parameters));
    }

    private static <T extends AccessibleObject> T accessible(Reflection<T> lookUp) {
        T member = reflect(lookUp);
        member.setAccessible(true);
        return member;
    }

    static <T> T reflect(Reflection<T> step) {
        try {
            return step.get();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of Ratis is built in another way", e);
        }
    }
}
