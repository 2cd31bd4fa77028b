package io.cutline.server.schema;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Tags;
import io.cutline.core.wire.WireLevel;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What encoded types look like, as one line for each constant, case, field and call. */
final class Schema {
    /**
     * Says that place {@code number} of a type or call holds {@code meaning}.
     *
     * @param kind {@code tag}, {@code field}, {@code added}, {@code fields} (how many), {@code handwritten}, {@code call} or {@code level}
     */
    record Line(String owner, String kind, int number, String meaning) {
        static final Comparator<Line> ORDER = Comparator.comparing(Line::owner)
                .thenComparing(Line::kind)
                .thenComparingInt(Line::number)
                .thenComparing(Line::meaning);

        static Line parse(String text) {
            String[] words = text.split(" ", 4);
            return new Line(words[0], words[1], Integer.parseInt(words[2]), words[3]);
        }

        boolean hasPlaceOf(Line other) {
            return owner.equals(other.owner) && kind.equals(other.kind) && number == other.number;
        }

        boolean hasMeaningOf(Line other) {
            return owner.equals(other.owner) && kind.equals(other.kind) && meaning.equals(other.meaning);
        }

        @Override
        public String toString() {
            return owner + " " + kind + " " + number + " " + meaning;
        }
    }

    private static final String SINCE = " since ";

    final SortedSet<Line> lines = new TreeSet<>(Line.ORDER);

    /** Why types cannot be encoded at all. */
    final List<String> faults = new ArrayList<>();

    private final Set<Class<?>> seen = new HashSet<>();

    /** Describes these types and calls, and every type inside them. */
    Schema(Collection<Class<?>> types, Map<String, List<Class<?>>> calls) {
        types.forEach(this::describe);
        calls.forEach((name, both) -> lines.add(new Line(
                name,
                "call",
                0,
                describe(both.getFirst()) + " -> " + describe(both.getLast()) + since(both.getFirst()))));
    }

    /**
     * How this schema could misread what was written under {@code recorded}, or be misread by it. A tag that has gone out
     * of use is no conflict, since it is refused. Its line stays in the record, so that it is never used again.
     */
    List<String> conflictsWith(Collection<Line> recorded) {
        List<String> conflicts = new ArrayList<>();
        for (Line old : recorded) {
            if (lines.contains(old) || old.kind().equals("level")) {
                continue;
            }
            List<Line> successors = lines.stream()
                    .filter(line -> line.hasPlaceOf(old) || line.hasMeaningOf(old))
                    .toList();
            successors.forEach(line -> conflicts.add("was: " + old + "\nnow: " + line));
            if (successors.isEmpty() && !mayRetire(old)) {
                conflicts.add("gone: " + old);
            }
        }
        return conflicts;
    }

    private boolean mayRetire(Line old) {
        return (old.kind().equals("tag") || old.kind().equals("added"))
                && lines.stream().anyMatch(line -> line.owner().equals(old.owner()));
    }

    /** The lines that {@code recorded} lacks, and that would be sent to a build which has only those. */
    List<Line> newWithoutLevel(Collection<Line> recorded) {
        return lines.stream()
                .filter(line -> !recorded.contains(line) && !line.meaning().endsWith(SINCE + WireLevel.NEWEST))
                .toList();
    }

    private static String since(AnnotatedElement... typeAndMember) {
        int level = Arrays.stream(typeAndMember).mapToInt(WireLevel::of).max().orElseThrow();
        return level > WireLevel.OLDEST ? SINCE + level : "";
    }

    /** Gives the type's name. */
    private String describe(Type type) {
        if (type instanceof ParameterizedType generic) {
            return Arrays.stream(generic.getActualTypeArguments())
                    .map(this::describe)
                    .collect(Collectors.joining(", ", ((Class<?>) generic.getRawType()).getSimpleName() + "<", ">"));
        }
        Class<?> plain = (Class<?>) type;
        if (seen.add(plain)) {
            try {
                Codec.check(plain);
            } catch (IllegalArgumentException e) {
                faults.add(e.getMessage());
            }
            try {
                describeMembers(plain);
            } catch (IllegalArgumentException _) {
                // Already among the faults. Go on, so that one run reports them all.
                Arrays.stream(plain.isEnum() ? new Class<?>[0] : plain.getPermittedSubclasses())
                        .forEach(this::describe);
            }
        }
        return plain.getPackageName().startsWith("java.") ? plain.getSimpleName() : plain.getCanonicalName();
    }

    private static Class<?> codecOf(Class<?> type) {
        try {
            Field codec = type.getField("CODEC");
            codec.setAccessible(true);
            return codec.get(null).getClass();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private void describeMembers(Class<?> type) {
        String owner = type.getCanonicalName();
        if (Arrays.stream(type.getFields()).anyMatch(field -> field.getName().equals("CODEC"))) {
            lines.add(new Line(owner, "handwritten", 0, Handwriting.of(codecOf(type)) + since(type)));
        } else if (type.isEnum()) {
            Tags.constants(type)
                    .forEach((tag, field) ->
                            lines.add(new Line(owner, "tag", tag, field.getName() + since(type, field))));
        } else if (type.isRecord()) {
            int position = 0;
            for (RecordComponent component : type.getRecordComponents()) {
                String meaning = component.getName() + " " + describe(component.getGenericType());
                Added added = component.getAnnotation(Added.class);
                lines.add(
                        added == null
                                ? new Line(owner, "field", position++, meaning + since(type))
                                : new Line(
                                        owner,
                                        "added",
                                        added.tag(),
                                        meaning + (added.skippable() ? " skippable" : "") + since(type, component)));
            }
            lines.add(new Line(owner, "fields", position, "in all" + since(type)));
        } else if (type.isSealed() && !type.getPackageName().startsWith("java.")) {
            Tags.cases(type)
                    .forEach((tag, each) -> lines.add(new Line(owner, "tag", tag, describe(each) + since(type, each))));
        }
    }
}
