package io.cutline.plan.algebra;

import io.cutline.core.cpu.Effort;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** What trees of lists need again and again. */
public final class Lists {
    private Lists() {}

    public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
        Effort.spend(1L + first.size() + second.size());
        List<T> both = new ArrayList<>(first);
        both.addAll(second);
        return both;
    }

    public static <T, R> List<R> map(List<? extends T> list, Function<? super T, ? extends R> function) {
        List<R> mapped = new ArrayList<>(list.size());
        for (T element : list) {
            Effort.step();
            mapped.add(function.apply(element));
        }
        return mapped;
    }

    public static <T> boolean all(List<T> list, Predicate<? super T> test) {
        for (T element : list) {
            if (!test.test(element)) {
                return false;
            }
        }
        return true;
    }

    public static <T> boolean any(List<T> list, Predicate<? super T> test) {
        for (T element : list) {
            if (test.test(element)) {
                return true;
            }
        }
        return false;
    }

    public static <T> List<T> filter(List<T> list, Predicate<? super T> test) {
        Effort.spend(1L + list.size());
        List<T> kept = new ArrayList<>();
        for (T element : list) {
            if (test.test(element)) {
                kept.add(element);
            }
        }
        return kept;
    }
}
