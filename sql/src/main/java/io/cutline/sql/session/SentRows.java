package io.cutline.sql.session;

import com.google.common.hash.Hashing;
import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The count and a digest of the rows that a client has. A second run may take over if it begins with those very rows, in any order: the
 * client then ends up with that run's answer.
 */
final class SentRows {
    private static final long OF_NULL = 0x9E37_79B9_7F4A_7C15L;

    private long count;
    private long digest;

    void add(Batch rows) {
        count += rows.rows();
        digest += digestOf(rows);
    }

    /** Reads as many rows as were sent. If they are the same, it gives what is left of the last batch, which may be no row. */
    Optional<Batch> skipIn(Supplier<Optional<Batch>> secondRun) {
        SentRows skipped = new SentRows();
        for (Optional<Batch> next = secondRun.get(); next.isPresent(); next = secondRun.get()) {
            Batch rows = next.get();
            int known = (int) Math.min(rows.rows(), count - skipped.count);
            skipped.add(rows.slice(0, known));
            if (skipped.count == count) {
                return skipped.digest == digest ? Optional.of(rows.slice(known, rows.rows())) : Optional.empty();
            }
        }
        return Optional.empty();
    }

    private static long digestOf(Batch rows) {
        long sum = 0;
        for (int row = 0; row < rows.rows(); row++) {
            long hash = 0;
            for (Vector column : rows.columns()) {
                hash = mixed(column.isNull(row) ? mixed(hash + OF_NULL) : hash + bitsOf(column, row));
            }
            sum += hash;
        }
        return sum;
    }

    /** Unlike the hash of a key, it tells apart values that are equal and look different, such as 1.0 and 1.00. */
    private static long bitsOf(Vector column, int row) {
        return switch (column) {
            case LongVector longs -> longs.values()[row];
            case DoubleVector doubles -> Double.doubleToLongBits(doubles.values()[row]);
            case ObjectVector _ ->
                Hashing.farmHashFingerprint64()
                        .hashString(TextFormat.format(column.type(), column.get(row)), StandardCharsets.UTF_8)
                        .asLong();
        };
    }

    private static long mixed(long bits) {
        return Hashing.farmHashFingerprint64().hashLong(bits).asLong();
    }
}
