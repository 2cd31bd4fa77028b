package io.cutline.sql.parse;

import io.cutline.core.ErrorCode;
import io.cutline.core.expr.WindowCall.Bound.Side;
import io.cutline.core.expr.WindowCall.Frame.Exclusion;
import io.cutline.core.expr.WindowCall.Frame.Unit;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses what follows OVER, and the definitions of a WINDOW clause. */
final class WindowParser {
    private static final Set<String> UNITS = Tokens.words("rows range groups");

    private final Tokens tokens;
    private final TermParser terms;

    WindowParser(Tokens tokens, TermParser terms) {
        this.tokens = tokens;
        this.terms = terms;
    }

    Query.Window over() {
        int at = tokens.at();
        return tokens.sees("(")
                ? tokens.inParentheses(this::window)
                : new Query.Window(tokens.name(), true, List.of(), List.of(), null, at);
    }

    Query.NamedWindow definition() {
        String name = tokens.name();
        tokens.expect("as");
        return new Query.NamedWindow(name, tokens.inParentheses(this::window));
    }

    private Query.Window window() {
        int at = tokens.at();
        String base =
                tokens.seesName() && !tokens.sees("partition") && !tokens.peek().isIn(UNITS) ? tokens.name() : null;
        List<Term> partition = tokens.accept("partition", "by") ? tokens.list(terms::term) : List.of();
        return new Query.Window(
                base, false, partition, terms.orderBy(), tokens.peek().isIn(UNITS) ? frame() : null, at);
    }

    private Query.Frame frame() {
        int at = tokens.at();
        Unit unit = Unit.valueOf(tokens.take().text().toUpperCase(Locale.ROOT));
        boolean between = tokens.accept("between");
        Query.Bound start = bound();
        if (between) {
            tokens.expect("and");
        }
        Query.Bound end = between ? bound() : new Query.Bound(Side.CURRENT_ROW, null);
        if (start.side() == Side.UNBOUNDED_FOLLOWING
                || end.side() == Side.UNBOUNDED_PRECEDING
                || start.side().compareTo(end.side()) > 0) {
            throw new SqlException(ErrorCode.WINDOWING_ERROR, "the frame ends before it starts", at);
        }
        return new Query.Frame(unit, start, end, exclusion());
    }

    private Query.Bound bound() {
        if (tokens.accept("current", "row")) {
            return new Query.Bound(Side.CURRENT_ROW, null);
        }
        Term offset = tokens.accept("unbounded") ? null : terms.term();
        if (tokens.accept("preceding")) {
            return new Query.Bound(offset == null ? Side.UNBOUNDED_PRECEDING : Side.PRECEDING, offset);
        }
        tokens.expect("following");
        return new Query.Bound(offset == null ? Side.UNBOUNDED_FOLLOWING : Side.FOLLOWING, offset);
    }

    private Exclusion exclusion() {
        if (!tokens.accept("exclude") || tokens.accept("no", "others")) {
            return Exclusion.NONE;
        } else if (tokens.accept("current", "row")) {
            return Exclusion.CURRENT_ROW;
        } else if (tokens.accept("group")) {
            return Exclusion.GROUP;
        }
        tokens.expect("ties");
        return Exclusion.TIES;
    }
}
