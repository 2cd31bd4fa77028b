package io.cutline.core.data;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Values by dotted name. It finds those around a name without visiting the others. */
public final class DottedNames<T> {
    private final NavigableMap<String, T> byName = new TreeMap<>();

    public static <T> DottedNames<T> of(Collection<T> values, Function<T, String> naming) {
        DottedNames<T> names = new DottedNames<>();
        values.forEach(value -> names.put(naming.apply(value), value));
        return names;
    }

    public void put(String name, T value) {
        byName.put(name, value);
    }

    /** Null if there is none. */
    public T get(String name) {
        return byName.get(name);
    }

    /** For {@code a.b}, those of {@code a} and {@code a.b}, in that order. */
    public List<T> along(String name) {
        List<T> found = new ArrayList<>();
        for (int end = name.length(); end > 0; end = name.lastIndexOf('.', end - 1)) {
            Optional.ofNullable(byName.get(name.substring(0, end))).ifPresent(found::add);
        }
        return found.reversed();
    }

    /** Those whose names go on from this one with a dot. */
    public Collection<T> below(String name) {
        return within(name).values();
    }

    /** That of the name, or else the first below it. */
    public Optional<T> firstFrom(String name) {
        return Optional.ofNullable(get(name))
                .or(() -> Optional.ofNullable(within(name).firstEntry()).map(Map.Entry::getValue));
    }

    /** The slash is the character after the dot. */
    private NavigableMap<String, T> within(String name) {
        return byName.subMap(name + '.', true, name + '/', false);
    }
}
