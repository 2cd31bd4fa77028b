package io.cutline.core.expr.typing;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.LetterMark;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Letters;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Gives each call of one statement its {@link Letters}: those of ASCII if an operand has {@code COLLATE "C"}, and otherwise those in force.
 * PostgreSQL also hands a collation on through functions and subqueries. That is not followed, so a call that one may reach is refused.
 */
final class Collations {
    private final Letters inForce = Letters.inForce();

    /** The operands with {@code COLLATE "C"} that no test has used up. */
    private final Set<Expr> collated = Collections.newSetFromMap(new IdentityHashMap<>());

    /** An equal expression, which is known by its identity. */
    Expr inAscii(Expr text) {
        Expr copy = switch (text) {
            case Expr.Ref ref -> new Expr.Ref(ref.index(), ref.type());
            case Expr.Param param -> new Expr.Param(param.index(), param.type());
            case Expr.Literal literal -> new Expr.Literal(literal.single());
            case Expr.Subresult _ -> throw new IllegalArgumentException("only a plan has " + text);
            case Expr.Call call -> new Expr.Call(call.op(), call.type(), call.args());
        };
        collated.add(copy);
        return copy;
    }

    /** @param operands those that the call was made of, before any cast */
    Expr applyTo(Expr built, List<Expr> operands) {
        boolean isAscii = !collated.isEmpty() && operands.stream().anyMatch(collated::contains);
        if (isAscii && built.type() == Type.BOOLEAN) {
            operands.forEach(collated::remove);
        }
        return isAscii || inForce == Letters.ASCII ? built : byUnicode(built, operands);
    }

    /** A call may have been put under NOT or UNNEST. Its operands have their letters already. */
    @SuppressWarnings("ReferenceEquality")
    private Expr byUnicode(Expr built, List<Expr> operands) {
        if (!(built instanceof Expr.Call call) || operands.stream().anyMatch(operand -> operand == built)) {
            return built;
        } else if (call.op() == Op.NOT || call.op() == Op.UNNEST) {
            return Exprs.call(call.op(), call.type(), byUnicode(call.arg(0), operands));
        } else if (!LetterMark.goesByLetters(call)) {
            return built;
        } else if (!collated.isEmpty()) {
            throw ErrorCode.UNSUPPORTED.error(
                    "COLLATE \"C\" is not supported before a pattern or a change of case that has none on its own operand");
        }
        return LetterMark.byUnicode(call);
    }
}
