package io.cutline.acceptance.sql;

import java.util.Optional;

/** The two answers to one query. */
record Comparison(Query query, Answer cutline, Answer postgres) {
    enum Verdict {
        SAME_ROWS,
        SAME_ERROR,
        /** SQLSTATE 0A000, where PostgreSQL says something else. */
        REFUSED,
        WRONG
    }

    Verdict verdict() {
        if (difference().isPresent()) {
            boolean refused = failedWith("0A000");
            return refused ? Verdict.REFUSED : Verdict.WRONG;
        }
        return cutline instanceof Answer.Rows ? Verdict.SAME_ROWS : Verdict.SAME_ERROR;
    }

    boolean failedWith(String sqlState) {
        return cutline instanceof Answer.Failure failure && failure.sqlState().equals(sqlState);
    }

    private Optional<String> difference() {
        if (cutline instanceof Answer.Rows got && postgres instanceof Answer.Rows expected) {
            return got.differenceFrom(expected, query.ordered());
        }
        boolean sameError = cutline instanceof Answer.Failure got
                && postgres instanceof Answer.Failure expected
                && got.sqlState().equals(expected.sqlState());
        return sameError ? Optional.empty() : Optional.of(cutline + ", expected " + postgres);
    }

    @Override
    public String toString() {
        return query.sql() + "\n  -> " + difference().orElse("both gave " + cutline);
    }
}
