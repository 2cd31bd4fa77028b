package io.cutline.shard.document;

import io.cutline.core.CutlineException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Parses a source that differs from an accepted one only in its scalars. Thread-safe.
 *
 * <p>A template is what lies between the scalars: keys, punctuation and spaces. Those bytes decide everything but the values:
 * that the JSON is well formed, that no key comes twice, and which field each scalar is for. So they need only be compared.
 * Templates share their beginnings in a trie. It is a cache: {@link #parse} gives what {@link Reading} would accept, or nothing.
 */
final class Templates {
    private static final int[] UNMAPPED = {};
    private static final int BYTES_PER_STEP = 80;
    private static final int MOST_BRANCHES = 16;

    /** After so many misses it starts afresh, since the sources may have changed for good. */
    private static final int MISSES_PER_ROUND = 1 << 14;

    /** Learning costs about as much as parsing, and is wasted on sources that are all different. */
    private static final int LESSONS_PER_ROUND = 1 << 8;

    /** Some fixed bytes, and then a scalar. */
    private static final class Step {
        final byte[] fixed;

        /** The fields that take the scalar. Null where the source ends instead. */
        final int[] positions;

        volatile Step[] next = {};

        Step(byte[] fixed, int[] positions) {
            this.fixed = fixed;
            this.positions = positions;
        }
    }

    private final MappedPaths paths;
    private final boolean takesUnmapped;
    private final int mostBytes;
    private final Step root = new Step(new byte[0], UNMAPPED);
    private final AtomicInteger misses = new AtomicInteger();
    private int bytes;

    /** @param takesUnmapped whether a field that is not mapped may have any value */
    Templates(MappedPaths paths, boolean takesUnmapped) {
        this.paths = paths;
        this.takesUnmapped = takesUnmapped;
        mostBytes = (8 << 10) + 4 * BYTES_PER_STEP * paths.size();
    }

    /** Null if no template fits, or a value is refused. */
    Cells parse(byte[] source) {
        Cells cells = new Cells(source, paths.size());
        int at = 0;
        for (Step step = stepAfter(root, source, at); step != null; step = stepAfter(step, source, at)) {
            if (step.positions == null) {
                return cells;
            }
            at = readScalar(source, at + step.fixed.length, step.positions, cells);
            if (at < 0) {
                return null;
            }
        }
        return null;
    }

    private static Step stepAfter(Step last, byte[] source, int at) {
        for (Step step : last.next) {
            int end = at + step.fixed.length;
            boolean endsRightly =
                    step.positions == null ? end == source.length : end < source.length && beginsScalar(source[end]);
            if (endsRightly && Arrays.equals(source, at, end, step.fixed, 0, step.fixed.length)) {
                return step;
            }
        }
        return null;
    }

    private static boolean beginsScalar(byte next) {
        return next == '"' || next == '-' || (next >= '0' && next <= '9') || next == 't' || next == 'f' || next == 'n';
    }

    /** Gives where it ends, or -1. */
    private int readScalar(byte[] source, int from, int[] positions, Cells cells) {
        boolean string = source[from] == '"';
        int plainEnd = string ? Scalars.endOfPlainText(source, from + 1) : from;
        int to = string ? Scalars.endOfString(source, plainEnd) : Scalars.endOfWord(source, from);
        if (to < 0) {
            return -1;
        }
        boolean plain = !string || to == plainEnd + 1;
        try {
            for (int position : positions) {
                FieldValues field = paths.field(position);
                if (!plain || !field.readPlain(source, from, to, cells, position)) {
                    cells.setBoxed(position, Json.readScalar(source, from, to, field::read));
                }
            }
            if (positions.length == 0 && !(string ? plain : isUsualWord(source, from, to))) {
                Json.readScalar(source, from, to, Json::text);
            }
            return to;
        } catch (CutlineException _) {
            return -1;
        }
    }

    private static boolean isUsualWord(byte[] source, int from, int to) {
        return !Double.isNaN(Scalars.fraction(source, from, to))
                || Scalars.spells(source, from, to, "true")
                || Scalars.spells(source, from, to, "false")
                || Scalars.spells(source, from, to, "null");
    }

    /** For a source that fitted no template, and has been accepted. Says whether it tried. */
    boolean learn(byte[] source) {
        int miss = misses.getAndIncrement() & (MISSES_PER_ROUND - 1);
        if (miss < LESSONS_PER_ROUND) {
            add(new Lesson(source).steps(), miss == 0);
        }
        return miss < LESSONS_PER_ROUND;
    }

    private synchronized void add(List<Step> steps, boolean afresh) {
        if (afresh) {
            root.next = new Step[0];
            bytes = 0;
        }
        Step last = root;
        for (Step step : steps) {
            Step[] branches = last.next;
            Step known = Arrays.stream(branches)
                    .filter(each -> Arrays.equals(each.fixed, step.fixed))
                    .findAny()
                    .orElse(null);
            if (known == null) {
                if (branches.length == MOST_BRANCHES || bytes > mostBytes) {
                    return;
                }
                bytes += BYTES_PER_STEP + step.fixed.length;
                branches = Arrays.copyOf(branches, branches.length + 1);
                branches[branches.length - 1] = step;
                last.next = branches;
            }
            last = known == null ? step : known;
        }
    }

    /** One walk over a source that is known to be sound. */
    private final class Lesson {
        private final byte[] source;
        private final List<Step> steps = new ArrayList<>();
        private final BitSet taken = new BitSet();

        /** The paths of the objects and arrays that are open. */
        private final Deque<String> open = new ArrayDeque<>();

        private String path = "";
        private int fixedFrom;
        private int size;

        Lesson(byte[] source) {
            this.source = source;
        }

        /** Empty if the source makes no template. */
        List<Step> steps() {
            for (int at = 0; at < source.length; ) {
                at = size + at - fixedFrom > mostBytes ? -1 : pass(at);
                if (at < 0) {
                    return List.of();
                }
            }
            steps.add(new Step(Arrays.copyOfRange(source, fixedFrom, source.length), null));
            return steps;
        }

        /** Gives where the next token may begin, or -1. */
        private int pass(int at) {
            if (beginsScalar(source[at])) {
                int end = source[at] == '"' ? Scalars.endOfString(source, at + 1) : Scalars.endOfWord(source, at);
                return (isKeyBefore(end) ? enter(at, end) : addStep(at, end)) ? end : -1;
            }
            if (source[at] == '{' || source[at] == '[') {
                open.push(path);
            } else if (source[at] == '}' || source[at] == ']') {
                path = open.pop();
            }
            // What an array's elements mean to a field depends on one another, and an object may itself be an element.
            boolean hasElements = source[at] == '[' ? isMapped() : source[at] == '{' && paths.valueAlong(path) != null;
            return hasElements ? -1 : at + 1;
        }

        private boolean isKeyBefore(int end) {
            int at = end;
            while (source[at] <= ' ') {
                at++;
            }
            return source[at] == ':';
        }

        private boolean enter(int from, int to) {
            String key = new String(source, from + 1, to - from - 2, StandardCharsets.UTF_8);
            path = open.peek() + key + '.';
            return key.indexOf('\\') < 0;
        }

        private boolean isMapped() {
            return paths.valueAlong(path) != null || paths.hasAnyWithin(path);
        }

        private boolean addStep(int from, int to) {
            Map.Entry<String, int[]> value = paths.valueAlong(path);
            if (value == null ? isMapped() || !takesUnmapped : !value.getKey().equals(path)) {
                return false;
            }
            int[] positions = value == null ? UNMAPPED : value.getValue();
            for (int position : positions) {
                // Of two places for one field, one has to be null.
                if (taken.get(position) || !paths.field(position).isScalar()) {
                    return false;
                }
                taken.set(position);
            }
            steps.add(new Step(Arrays.copyOfRange(source, fixedFrom, from), positions));
            size += BYTES_PER_STEP + from - fixedFrom;
            fixedFrom = to;
            return true;
        }
    }
}
