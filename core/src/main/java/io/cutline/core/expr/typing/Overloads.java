package io.cutline.core.expr.typing;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Casts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The forms of each name, and the choice among them that PostgreSQL's manual describes under "Type Conversion". */
final class Overloads<T> {
    private final String kind;
    private final Map<String, List<Signature<T>>> byName = new HashMap<>();

    /** @param kind what errors call these: "function" or "operator" */
    Overloads(String kind) {
        this.kind = kind;
    }

    /** @param names one or more, separated by spaces */
    void add(String names, T meaning, Type result, Type... params) {
        for (String name : names.split(" ")) {
            byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Signature<>(List.of(params), result, meaning));
        }
    }

    boolean has(String name) {
        return byName.containsKey(name);
    }

    /** The forms of each name. */
    Map<String, List<Signature<T>>> all() {
        return Collections.unmodifiableMap(byName);
    }

    Optional<Signature<T>> exact(String name, List<Type> args) {
        return byName.getOrDefault(name, List.of()).stream()
                .filter(form -> form.params().equals(args))
                .findFirst();
    }

    Signature<T> choose(String name, List<Type> args) {
        if (!has(name)) {
            throw ErrorCode.UNSUPPORTED.error(kind, " ", name, " is not supported");
        }
        List<Signature<T>> forms = byName.get(name).stream()
                .filter(form ->
                        form.params().size() == args.size() && count(form, args, Casts::isImplicit) == args.size())
                .toList();
        if (forms.isEmpty() && (args.contains(Type.TIME) || args.contains(Type.JSONB))) {
            // PostgreSQL has many more forms for these.
            throw ErrorCode.UNSUPPORTED.error(describe(name, args), " is not supported");
        } else if (forms.isEmpty()) {
            throw ErrorCode.UNDEFINED_FUNCTION.error(describe(name, args), " does not exist");
        }
        forms = best(forms, args, (arg, param) -> arg == param);
        forms = best(forms, args, (arg, param) -> arg == param || (arg != Type.UNKNOWN && isPreferred(param)));
        forms = best(forms, args, (arg, param) -> arg == Type.UNKNOWN && param == Type.TEXT);
        if (agreeOnUnknowns(forms, args)) {
            forms = best(forms, args, (arg, param) -> arg == Type.UNKNOWN && isPreferred(param));
        }
        if (args.contains(Type.TIME)
                && exact(name, List.of(Type.TIME, Type.TIME)).isEmpty()) {
            // PostgreSQL's last resort is to take it for a time too, which there converts unasked to an interval.
            forms = best(forms, args, (arg, param) -> arg == Type.UNKNOWN && param == Type.INTERVAL);
        }
        if (forms.size() > 1) {
            throw ErrorCode.AMBIGUOUS_FUNCTION.error(describe(name, args), " is not unique: add a cast");
        }
        return forms.getFirst();
    }

    /** Whether the forms want the same kind of type wherever an argument has none. */
    private boolean agreeOnUnknowns(List<Signature<T>> forms, List<Type> args) {
        List<Type> first = forms.getFirst().params();
        return IntStream.range(0, args.size())
                .filter(i -> args.get(i) == Type.UNKNOWN)
                .allMatch(i -> forms.stream()
                        .allMatch(form -> Coercion.wider(
                                        first.get(i), form.params().get(i))
                                .isPresent()));
    }

    private List<Signature<T>> best(List<Signature<T>> forms, List<Type> args, BiPredicate<Type, Type> merit) {
        int most =
                forms.stream().mapToInt(form -> count(form, args, merit)).max().orElseThrow();
        return forms.stream().filter(form -> count(form, args, merit) == most).toList();
    }

    private int count(Signature<T> form, List<Type> args, BiPredicate<Type, Type> test) {
        int count = 0;
        for (int i = 0; i < args.size(); i++) {
            count += test.test(args.get(i), form.params().get(i)) ? 1 : 0;
        }
        return count;
    }

    private static boolean isPreferred(Type type) {
        return type == Type.DOUBLE || type == Type.TIMESTAMPTZ;
    }

    private String describe(String name, List<Type> args) {
        return kind + " " + name + args.stream().map(Type::sqlName).collect(Collectors.joining(", ", "(", ")"));
    }
}
