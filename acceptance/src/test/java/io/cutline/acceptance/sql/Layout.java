package io.cutline.acceptance.sql;

import java.util.List;

/** How indices are set up. No answer may depend on it. */
record Layout(int shards, int maxTerms) {
    static final Layout ORDINARY = new Layout(3, 65_000);
    static final List<Layout> ALL =
            List.of(new Layout(1, 65_000), new Layout(4, 1), new Layout(7, 65), new Layout(16, 65_000));
}
