package io.cutline.sql.plan;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.sql.algebra.Lists;
import io.cutline.sql.algebra.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.plan.Strong;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Carries expressions through Calcite and back.
 *
 * <p>To move a condition, a rule needs to know its AND and OR, which columns it reads, and whether a NULL makes it NULL.
 * It is told no more. Every other call is a function that it has never heard of, with the constants inside, and every
 * value is a nullable boolean. So it can neither fold nor cast, and a list of 100,000 literals costs it nothing.
 */
final class Scalars {
    private static final RelDataTypeFactory TYPES = new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT);

    static final RexBuilder BUILDER = new RexBuilder(TYPES);
    static final RelDataType VALUE = TYPES.createTypeWithNullability(TYPES.createSqlType(SqlTypeName.BOOLEAN), true);

    /** An expression over the operands of a call. Calcite tells functions apart by name. */
    private static final class Opaque extends SqlFunction {
        private final Expr body;

        Opaque(String name, Expr body) {
            super(name, SqlKind.OTHER_FUNCTION, ReturnTypes.explicit(VALUE), null, null, SqlFunctionCategory.SYSTEM);
            this.body = body;
        }

        /**
         * A strict condition makes an outer join inner, and then sinks into its side. A fragile one is not called strict,
         * since down there it would meet rows that join nothing.
         */
        @Override
        public Supplier<Strong.Policy> getStrongPolicyInference() {
            boolean strict = body instanceof Expr.Call call
                    && !Terms.isFragileStep(call)
                    && (Exprs.isStrict(call.op()) || Conditions.isInConstants(call));
            return () -> strict ? Strong.Policy.ANY : Strong.Policy.AS_IS;
        }
    }

    private int functions;

    static RelDataType rowType(int width) {
        return TYPES.createStructType(
                Collections.nCopies(width, VALUE),
                IntStream.range(0, width).mapToObj(i -> "c" + i).toList());
    }

    RexNode condition(Expr condition, Layout input) {
        if (condition instanceof Expr.Call call && call.op() == Op.IS_NOT_NULL) {
            return BUILDER.makeCall(SqlStdOperatorTable.IS_NOT_NULL, value(call.arg(0), input));
        } else if (condition instanceof Expr.Call call && (call.op() == Op.AND || call.op() == Op.OR)) {
            List<RexNode> parts = Lists.map(call.args(), part -> condition(part, input));
            return call.op() == Op.AND
                    ? RexUtil.composeConjunction(BUILDER, parts)
                    : RexUtil.composeDisjunction(BUILDER, parts);
        }
        return condition.equals(Expr.TRUE) ? BUILDER.makeLiteral(true) : value(condition, input);
    }

    RexNode value(Expr value, Layout input) {
        if (value instanceof Ref variable) {
            return new RexInputRef(input.position(variable.index()), VALUE);
        }
        List<RexNode> operands = new ArrayList<>();
        Expr body = value;
        if (value instanceof Expr.Call call) {
            body = new Expr.Call(call.op(), call.type(), Lists.map(call.args(), arg -> {
                if (Terms.isConstant(arg)) {
                    return arg;
                }
                operands.add(value(arg, input));
                return new Ref(operands.size() - 1, arg.type());
            }));
        }
        return BUILDER.makeCall(VALUE, new Opaque("f" + functions++, body), operands);
    }

    /** The expression again, over columns of these types. */
    static Expr restore(RexNode node, List<Type> input) {
        if (node instanceof RexInputRef column) {
            return new Ref(column.getIndex(), input.get(column.getIndex()));
        } else if (node instanceof RexLiteral) {
            return new Expr.Literal(Type.BOOLEAN, RexLiteral.booleanValue(node));
        }
        RexCall call = (RexCall) node;
        List<Expr> args = Lists.map(call.getOperands(), operand -> restore(operand, input));
        return switch (call.getKind()) {
            case AND -> Exprs.and(args);
            case OR -> Exprs.or(args);
            case IS_NOT_NULL -> new Expr.Call(Op.IS_NOT_NULL, Type.BOOLEAN, args);
            default -> Exprs.substitute(((Opaque) call.getOperator()).body, args);
        };
    }
}
