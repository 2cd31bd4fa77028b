package io.cutline.acceptance.sql;

/** A piece of generated SQL that has a value. */
record Term(String sql, Kind kind) {
    enum Kind {
        /** An integer that is safe to add to and multiply. */
        SMALL,
        /** Any bigint or numeric. */
        LARGE,
        REAL,
        TEXT,
        /** Text that may be searched. */
        WORDS,
        BOOLEAN,
        TIME;

        boolean comparesWith(Kind other) {
            return this == other || (isNumber() && other.isNumber());
        }

        private boolean isNumber() {
            return this == SMALL || this == LARGE || this == REAL;
        }
    }

    /** Puts this term in place of each {@code #} of a template. */
    Term in(String template, Kind result) {
        return new Term(template.replace("#", sql), result);
    }

    @Override
    public String toString() {
        return sql;
    }
}
