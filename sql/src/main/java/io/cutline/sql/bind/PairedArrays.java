package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Workspace;
import io.cutline.plan.algebra.Workspace.ArrayField;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of an array of objects, unnested side by side. One that has several values in one object is longer than the others, and
 * its values would stand beside those of the next object. So such a row fails the query.
 */
final class PairedArrays {
    private record Member(Expr array, ArrayField field) {
        boolean sharesAnObjectWith(Member other) {
            int dot = field.name().indexOf('.');
            return dot > 0
                    && field.scan().equals(other.field.scan())
                    && other.field.name().startsWith(field.name().substring(0, dot + 1));
        }

        Expr length() {
            return Exprs.call(Op.CARDINALITY, Type.INTEGER, array);
        }
    }

    private PairedArrays() {}

    static void note(Workspace workspace, Node.Scan scan) {
        for (int i = 0; i < scan.fields().size(); i++) {
            if (scan.fields().get(i).type().isArray()) {
                workspace.noteArrayField(
                        scan.columns().get(i),
                        new ArrayField(
                                scan.columns().getFirst(), scan.fields().get(i).name()));
            }
        }
    }

    /** @param calls those that are run in step */
    static List<Expr> checked(Workspace workspace, List<Expr> calls) {
        List<Expr> checked = new ArrayList<>();
        List<Member> firsts = new ArrayList<>();
        for (Expr each : calls) {
            checked.add(
                    each instanceof Expr.Call call && call.op() == Op.UNNEST
                            ? workspace
                                    .arrayField(call.args().getFirst())
                                    .map(field -> array(new Member(call.args().getFirst(), field), firsts))
                                    .map(array -> Exprs.call(Op.UNNEST, call.type(), array))
                                    .orElse(each)
                            : each);
        }
        return checked;
    }

    /** @param firsts one member of each object so far */
    private static Expr array(Member member, List<Member> firsts) {
        for (Member first : firsts) {
            if (first.sharesAnObjectWith(member)) {
                return asLongAs(member, first);
            }
        }
        firsts.add(member);
        return member.array();
    }

    private static Expr asLongAs(Member member, Member other) {
        Type type = member.array().type();
        var refusal = ErrorCode.BAD_REQUEST.error(
                "\"",
                other.field().name(),
                "\" and \"",
                member.field().name(),
                "\" do not pair up, since an object has several values for one of them: unnest each by itself");
        return Exprs.call(
                Op.CASE,
                type,
                Exprs.compare(Op.NE, member.length(), other.length()),
                Exprs.raising(refusal, type),
                member.array());
    }
}
