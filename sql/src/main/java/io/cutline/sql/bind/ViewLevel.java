package io.cutline.sql.bind;

import com.google.common.collect.ImmutableSet;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.wire.WireLevel;
import java.util.Locale;

/**
 * Keeps SQL that an earlier build cannot bind out of a view, until the upgrade is finished. A view is stored as text, so the encoder, which
 * refuses everything else that is too new, never sees what it holds.
 */
enum ViewLevel {
    /** For a statement that stores nothing. */
    ANY,
    IN_FORCE;

    /** The functions, types and catalogs of level 9 that have no operation or type of their own. */
    private static final ImmutableSet<String> NAMES_SINCE_9 = ImmutableSet.of(
            "random",
            "json_build_array",
            "make_time",
            "inet_server_addr",
            "inet_server_port",
            "regproc",
            "to_regproc",
            "regprocout",
            "character_sets",
            "sql_implementation_info",
            "sql_sizing",
            "pg_stat_statements",
            "pg_stat_wal_receiver");

    void require(int level, String what) {
        if (this == IN_FORCE) {
            WireLevel.require(level, what + " in a view");
        }
    }

    /** Of a function, a type or a catalog. */
    void requireName(String name) {
        if (NAMES_SINCE_9.contains(name)) {
            require(9, name);
        }
    }

    /** Gives back the expression, whose operations and types say since which level they exist. */
    Expr checked(Expr value) {
        if (this == IN_FORCE && !WireLevel.allows(WireLevel.NEWEST)) {
            Exprs.anyMatch(value, part -> {
                require(WireLevel.of(part.type()), "the type " + part.type().sqlName());
                if (part instanceof Expr.Call call) {
                    require(WireLevel.of(call.op()), call.op().name().toLowerCase(Locale.ROOT));
                    if (call.op() == Op.PARSE_TIME && readsIsoWeeks(call.arg(1))) {
                        require(9, "reading an ISO week");
                    }
                }
                return false;
            });
        }
        return value;
    }

    private static boolean readsIsoWeeks(Expr template) {
        return template instanceof Expr.Literal literal
                && literal.value() instanceof String text
                && text.toUpperCase(Locale.ROOT).matches("(?s).*(IW|IYYY|\\bID\\b).*");
    }
}
