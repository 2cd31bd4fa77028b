package io.cutline.core.expr;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.wire.Tag;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** A typed scalar expression over the columns of one batch. Every cast is explicit, so arguments already have the types that their function takes. */
public sealed interface Expr {
    Expr TRUE = new Literal(Type.BOOLEAN, true);
    Expr FALSE = new Literal(Type.BOOLEAN, false);

    Type type();

    /** The input's column at this position. */
    @Tag(0)
    record Ref(int index, Type type) implements Expr {}

    /** A constant, held as a vector of one row so that it can travel. Equal by type and value. */
    @Tag(1)
    record Literal(Vector single) implements Expr {
        public Literal(Type type, Object value) {
            this(Vector.of(type, Collections.singletonList(value)));
        }

        @Override
        public Type type() {
            return single.type();
        }

        public Object value() {
            return single.get(0);
        }

        @Override
        public boolean equals(Object other) {
            Effort.step();
            return other instanceof Literal literal
                    && type() == literal.type()
                    && Objects.equals(value(), literal.value());
        }

        @Override
        public int hashCode() {
            return Objects.hashCode(value());
        }
    }

    /** A statement's parameter, counted from 0. It is replaced by a literal before the plan runs. */
    @Tag(2)
    record Param(int index, Type type) implements Expr {}

    /** A column of the one row of an uncorrelated subquery, which runs first. It too is replaced by a literal. */
    @Tag(3)
    record Subresult(int subquery, int column, Type type) implements Expr {}

    @Tag(4)
    record Call(Op op, Type type, List<Expr> args) implements Expr {
        public Call {
            args = List.copyOf(args);
        }

        public Expr arg(int index) {
            return args.get(index);
        }

        /** As a record's own, but it can be stopped: calls share arguments, so a small expression may be a vast tree. */
        @Override
        public boolean equals(Object other) {
            Effort.step();
            return other instanceof Call call && op == call.op && type == call.type && args.equals(call.args);
        }

        @Override
        public int hashCode() {
            Effort.spend(args.size());
            return (op.hashCode() * 31 + type.hashCode()) * 31 + args.hashCode();
        }
    }
}
