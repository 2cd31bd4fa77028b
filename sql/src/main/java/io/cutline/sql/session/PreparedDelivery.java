package io.cutline.sql.session;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * {@code COPY (query) TO STDOUT} or {@code DECLARE}: a query whose rows reach the client in another way than as its answer.
 *
 * @param delivery makes the statement's result of the query's
 * @param needsTransaction whether the rows could never be fetched outside one
 */
record PreparedDelivery(Prepared query, UnaryOperator<Result> delivery, boolean needsTransaction) implements Prepared {
    @Override
    public List<Type> parameterTypes() {
        return query.parameterTypes();
    }

    @Override
    public Optional<List<Column>> columns() {
        return Optional.empty();
    }

    @Override
    public long textBytes() {
        return query.textBytes();
    }

    @Override
    public long extraBytes() {
        return query.extraBytes();
    }

    @Override
    public boolean isEmpty() {
        return false;
    }
}
