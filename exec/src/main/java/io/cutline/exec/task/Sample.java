package io.cutline.exec.task;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import java.util.List;

/** How many documents some shards hold, and about how many of them a scan would match. */
public record Sample(long shards, long documents, long matches) {
    public static final Sample NONE = new Sample(0, 0, 0);

    static Sample take(Scanner scanner, List<ShardReader> readers, long documents) {
        try {
            return new Sample(readers.size(), documents, scanner.estimate(readers));
        } catch (CutlineException _) {
            // A filter may fail on a row that the query will never reach. If the query does, the scan reports it.
            return new Sample(readers.size(), documents, documents);
        }
    }

    public Sample plus(Sample other) {
        return new Sample(shards + other.shards, documents + other.documents, matches + other.matches);
    }

    Batch toRow() {
        return new Batch(3, List.of(new LongVector(Type.BIGINT, new long[] {shards, documents, matches}, null)));
    }

    public static Sample fromRow(Batch row) {
        long[] numbers = ((LongVector) row.column(0)).values();
        return new Sample(numbers[0], numbers[1], numbers[2]);
    }
}
