package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Values;
import java.util.List;

final class HashOperator extends Operator {
    HashOperator(Sink next) {
        super(next);
    }

    @Override
    public boolean accept(Batch rows) {
        long[] hashes = new long[rows.rows()];
        Values.hashInto(rows.column(0), hashes);
        return pass(new Batch(hashes.length, List.of(new LongVector(Type.BIGINT, hashes, null))));
    }
}
