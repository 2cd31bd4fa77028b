package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Binds one statement's calls that have an {@link Effect}. */
final class EffectBinder {
    private final Query outermost;
    private final List<Effect> effects = new ArrayList<>();
    private final Set<String> settingsRead = new LinkedHashSet<>();
    private boolean hasSets;

    EffectBinder(Query outermost) {
        this.outermost = outermost;
    }

    List<Effect> effects() {
        return effects.stream().distinct().toList();
    }

    /** Notes a reading of a setting that is made again for each row. */
    void noteRead(String setting) {
        Effect.requireUnchanged(setting, effects);
        settingsRead.add(setting);
    }

    /** Once all is bound. A reading that is written before a change still comes after that of an earlier row. */
    void requireNoReadAfterChange() {
        boolean givesOneRow = outermost.with().isEmpty()
                && outermost.body() instanceof Query.Select select
                && select.from().isEmpty()
                && !hasSets;
        if (!givesOneRow) {
            settingsRead.forEach(setting -> Effect.requireUnchanged(setting, effects));
        }
    }

    /** Notes a call of a function that gives a set. */
    void noteSet() {
        hasSets = true;
    }

    /** The argument that the plan must compute, or empty if the function has no effect. */
    Optional<Expr> bind(Term.Call call, List<Expr> args, Typing typing) {
        if (call.name().equals("pg_export_snapshot") && args.isEmpty()) {
            effects.add(new Effect.ExportCut(columnOf(call)));
            return Optional.of(new Expr.Literal(Type.TEXT, ""));
        } else if (call.name().matches("pg_(cancel|terminate)_backend") && args.size() == 1) {
            effects.add(new Effect.Cancel(columnOf(call), call.name().contains("terminate")));
            return Optional.of(typing.cast(args.getFirst(), "int4", List.of()));
        } else if (!call.name().equals("set_config") || args.size() != 3) {
            return Optional.empty();
        } else if (call.args().getFirst() instanceof Term.Text name
                && call.args().getLast() instanceof Term.Truth local) {
            effects.add(new Effect.Configure(columnOf(call), name.value(), local.value()));
            return Optional.of(typing.coerce(args.get(1), Type.TEXT));
        }
        throw ErrorCode.UNSUPPORTED.error(
                "set_config with anything but literals for its name and is_local is not supported");
    }

    private int columnOf(Term.Call call) {
        if (outermost.body() instanceof Query.Select select && !select.distinct()) {
            List<Term> items = Lists.map(select.items(), Query.Item::term);
            int column = items.indexOf(call);
            if (column >= 0 && items.subList(0, column).stream().noneMatch(Term.Star.class::isInstance)) {
                return column;
            }
        }
        throw ErrorCode.UNSUPPORTED.error(
                call.name(),
                " is not supported here: make it a whole column of the outermost SELECT, before any * and without DISTINCT");
    }
}
