package io.cutline.shard.scan;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Runs a scan of {@link ScanSpec#changes}. The rows that vanished have lower numbers than those that appeared, so it resumes
 * on another replica as any scan does. A row that did both is left out.
 */
public record ChangeScanner(List<SharedField> output, ScanSpec.Since since) implements Scanner {
    @Override
    public long scan(ShardReader reader, long afterSeqNo, Pages sink) {
        Pager pager = new Pager(sink);
        pager.add((PartsReader) reader, afterSeqNo);
        return pager.finish();
    }

    @Override
    public long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink) {
        Pager pager = new Pager(sink.asPages());
        readers.forEach(reader -> pager.add((PartsReader) reader, -1));
        return pager.finish();
    }

    @Override
    public long estimate(List<ShardReader> readers) {
        return readers.stream()
                .mapToLong(reader -> reader.seqNo() - since.seqNos()[reader.shard()])
                .sum();
    }

    private final class Pager {
        private final Pages sink;
        private final BatchBuilder page;
        private final long[] signs = new long[Batch.TARGET_ROWS];
        private long lastSeqNo;
        private long visited;
        private boolean wanted = true;

        Pager(Pages sink) {
            this.sink = sink;
            page = new BatchBuilder(output, sink.memory());
        }

        void add(PartsReader reader, long afterSeqNo) {
            long old = since.seqNos()[reader.shard()];
            if (old == reader.seqNo()) {
                return;
            }
            // The floor is read after the reader was opened, so it covers every merge that the reader sees.
            if (old < reader.source().floorSeqNo()) {
                throw ErrorCode.CUT_UNAVAILABLE.error(
                        "shard ", reader.shard(), " no longer has its changes since ", old);
            }
            for (Part part : reader.parts()) {
                addVanished(part, afterSeqNo, old, reader.seqNo());
            }
            for (Part part : reader.parts()) {
                addAppeared(part, Math.max(old, afterSeqNo), reader.seqNo());
            }
        }

        private void addVanished(Part part, long afterSeqNo, long old, long now) {
            int[] rows = part.endings().between(old, now);
            int count = 0;
            for (int row : rows) {
                if (part.seqNo(row) > afterSeqNo && part.seqNo(row) <= old) {
                    rows[count++] = row;
                }
            }
            add(part, rows, count, -1);
        }

        private void addAppeared(Part part, long afterSeqNo, long now) {
            int from = part.rowsThrough(afterSeqNo);
            if (from < part.rows()) {
                int[] rows = IntStream.range(from, part.rowsThrough(now)).toArray();
                add(part, rows, part.endVersions().keepVisible(rows, rows.length, now), 1);
            }
        }

        private void add(Part part, int[] rows, int count, int sign) {
            for (int from = 0; from < count && wanted; ) {
                int last = rows[count - 1];
                int taken = page.add(new Slice(part, 0, last + 1, part.seqNo(last)), rows, from, count);
                from += taken;
                lastSeqNo = part.seqNo(rows[from - 1]);
                Arrays.fill(signs, page.rows() - taken, page.rows(), sign);
                if (page.isFull()) {
                    send();
                }
            }
        }

        long finish() {
            if (page.rows() > 0) {
                send();
            }
            return visited;
        }

        private void send() {
            Batch rows = page.build();
            List<Vector> columns = new ArrayList<>(rows.columns());
            columns.add(new LongVector(Type.BIGINT, Arrays.copyOf(signs, rows.rows()), null));
            visited += rows.rows();
            wanted = sink.accept(new Batch(rows.rows(), columns), lastSeqNo);
        }
    }
}
