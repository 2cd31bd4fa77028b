package io.cutline.sql.parse;

import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Token.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses DECLARE, FETCH and MOVE. A cursor's rows stream from the shards and are not kept, so it only goes forward. */
record CursorParser(Tokens tokens) {
    private static final Set<String> SCROLLING = Tokens.words("prior first last absolute relative backward");

    /** Parses what follows the word DECLARE. */
    Statement.Declare declare() {
        String name = tokens.name();
        boolean binary = false;
        while (!tokens.accept("cursor")) {
            tokens.refuse("a SCROLL cursor", "scroll");
            if (tokens.accept("binary")) {
                binary = true;
            } else if (!tokens.accept("no", "scroll") && !tokens.acceptAny("insensitive", "asensitive")) {
                throw tokens.unexpected("CURSOR");
            }
        }
        boolean held = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        int start = tokens.mark();
        new QueryParser(tokens).query();
        List<Token> query = Lists.concat(tokens.takenSince(start), List.of(new Token(Kind.END, "", tokens.at())));
        return new Statement.Declare(name, query, held, binary);
    }

    Statement.Fetch fetch() {
        boolean move = tokens.take().is("move");
        // The last word is the cursor's name, even if it could be a direction.
        long rows = tokens.peek(1).kind() == Kind.END ? 1 : rows();
        tokens.acceptAny("from", "in");
        return new Statement.Fetch(tokens.name(), rows, move);
    }

    private long rows() {
        int at = tokens.at();
        if (tokens.peek().isIn(SCROLLING)) {
            throw SqlException.unsupported(
                    "the direction " + tokens.take().text().toUpperCase(Locale.ROOT), at);
        } else if (tokens.accept("next")) {
            return 1;
        }
        tokens.accept("forward");
        tokens.refuse("fetching backward", "-");
        tokens.accept("+");
        if (tokens.accept("all")) {
            return Long.MAX_VALUE;
        } else if (tokens.peek().kind() != Kind.NUMBER) {
            return 1;
        } else if (!tokens.peek().text().matches("[0-9]{1,18}")) {
            throw tokens.unexpected("a whole number");
        }
        long rows = Long.parseLong(tokens.take().text());
        if (rows == 0) {
            throw SqlException.unsupported("fetching the current row again", at);
        }
        return rows;
    }
}
