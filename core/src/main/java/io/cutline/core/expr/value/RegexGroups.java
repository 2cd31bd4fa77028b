package io.cutline.core.expr.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Shares a match out among a greedy pattern's groups, as PostgreSQL does: from the left, each part takes the most that still lets
 * the rest match. RE2 goes by the order of alternatives and repetitions instead, and so can give a group other text.
 */
final class RegexGroups {
    /** The text in which the match was found. */
    interface Text {
        /** Where the longest match ends that begins at {@code from} and goes no further than {@code to}, or -1. */
        int longest(String pattern, int from, int to);
    }

    private sealed interface Part {}

    /** It holds no group. */
    private record Plain() implements Part {}

    private record Group(int number, Piece inside) implements Part {}

    private record Sequence(Piece first, Piece rest) implements Part {}

    private record Choice(List<Piece> branches) implements Part {}

    /** From zero to so many times. The groups are those of the last. */
    private record Repeat(Piece body, int most) implements Part {}

    private record Piece(String pattern, Part part) {
        boolean isPlain() {
            return part instanceof Plain;
        }
    }

    private static final int ENDLESS = Integer.MAX_VALUE;

    private final List<String> items;
    private final Piece whole;
    private int next;
    private int groups;

    /** @param items those of a valid pattern: each count, escape, class and other character */
    RegexGroups(List<String> items) {
        this.items = items;
        this.whole = choice();
    }

    /** The start and the end of each group in turn, from the match itself on, or -1 for one that took no part. */
    int[] places(Text text, int from, int to) {
        int[] places = new int[2 * (groups + 1)];
        Arrays.fill(places, -1);
        share(new Group(0, whole), text, from, to, places);
        return places;
    }

    private static void share(Part part, Text text, int from, int to, int[] places) {
        switch (part) {
            case Plain _ -> {}
            case Group(int number, Piece inside) -> {
                places[2 * number] = from;
                places[2 * number + 1] = to;
                share(inside.part, text, from, to, places);
            }
            case Sequence(Piece first, Piece rest) -> {
                int middle = split(first.pattern, rest.pattern, text, from, to);
                share(first.part, text, from, middle, places);
                share(rest.part, text, middle, to, places);
            }
            case Choice(List<Piece> branches) -> {
                Piece taken = branches.stream()
                        .filter(branch -> text.longest(branch.pattern, from, to) == to)
                        .findFirst()
                        .orElseThrow();
                share(taken.part, text, from, to, places);
            }
            case Repeat(Piece body, int most) -> {
                int last = from;
                for (int end = from, left = most; end < to; ) {
                    left = oneLess(left);
                    last = end;
                    end = split(body.pattern, times(body, 0, left), text, last, to);
                }
                if (from < to || (most > 0 && text.longest(body.pattern, to, to) == to)) {
                    share(body.part, text, last, to, places);
                }
            }
        }
    }

    private static int split(String first, String rest, Text text, int from, int to) {
        int middle = text.longest(first, from, to);
        while (text.longest(rest, middle, to) != to) {
            middle = text.longest(first, from, middle - 1);
        }
        return middle;
    }

    private Piece choice() {
        int start = next;
        List<Piece> branches = new ArrayList<>();
        do {
            branches.add(branch());
        } while (accept("|"));
        if (branches.size() == 1) {
            return branches.getFirst();
        }
        return new Piece(since(start), branches.stream().allMatch(Piece::isPlain) ? new Plain() : new Choice(branches));
    }

    /** All that comes before the first group is one part. */
    private Piece branch() {
        int start = next;
        while (next < items.size() && !List.of("|", ")").contains(items.get(next))) {
            Piece before = new Piece(since(start), new Plain());
            Piece piece = repeated(atom());
            if (!piece.isPlain()) {
                return sequence(before, sequence(piece, branch()));
            }
        }
        return new Piece(since(start), new Plain());
    }

    private Piece atom() {
        int start = next;
        if (!accept("(")) {
            return new Piece(items.get(next++), new Plain());
        }
        Part part = accept("?") && accept(":") ? choice().part : new Group(++groups, choice());
        accept(")");
        return new Piece(since(start), part);
    }

    private Piece repeated(Piece atom) {
        if (accept("*")) {
            return repeated(atom, 0, ENDLESS);
        } else if (accept("+")) {
            return repeated(atom, 1, ENDLESS);
        } else if (accept("?")) {
            return repeated(atom, 0, 1);
        } else if (next == items.size() || !items.get(next).matches("\\{.+")) {
            return atom;
        }
        String[] bounds = items.get(next++).replaceAll("[{}]", "").split(",", -1);
        String most = bounds[bounds.length - 1];
        return repeated(atom, Integer.parseInt(bounds[0]), most.isEmpty() ? ENDLESS : Integer.parseInt(most));
    }

    /** If it must occur, all times but the last are one part, which takes the most that it can. */
    private static Piece repeated(Piece atom, int least, int most) {
        Part part = least == 0
                ? new Repeat(atom, most)
                : new Sequence(new Piece(times(atom, least - 1, oneLess(most)), new Plain()), atom);
        return new Piece(times(atom, least, most), atom.isPlain() ? atom.part : part);
    }

    private static Piece sequence(Piece first, Piece rest) {
        if (first.pattern.isEmpty() || rest.pattern.isEmpty()) {
            return first.pattern.isEmpty() ? rest : first;
        }
        return new Piece(first.pattern + rest.pattern, new Sequence(first, rest));
    }

    private static String times(Piece atom, int least, int most) {
        return atom.pattern + "{" + least + "," + (most == ENDLESS ? "" : most) + "}";
    }

    private static int oneLess(int most) {
        return most == ENDLESS ? most : most - 1;
    }

    private boolean accept(String item) {
        boolean seen = next < items.size() && items.get(next).equals(item);
        next += seen ? 1 : 0;
        return seen;
    }

    private String since(int start) {
        return String.join("", items.subList(start, next));
    }
}
