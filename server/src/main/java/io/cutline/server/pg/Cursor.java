package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.expr.value.Zone;
import io.cutline.sql.CopyResult;
import io.cutline.sql.Result;
import java.util.List;
import java.util.Optional;

/** A result, and how far into it the client has read. */
final class Cursor implements AutoCloseable {
    /** Takes some rows of a batch. */
    interface Reader {
        void read(Batch batch, int from, int to);
    }

    private static final Batch NO_ROWS = new Batch(0, List.of());

    private final Result result;
    private Batch batch = NO_ROWS;
    private int position;
    private boolean ended;
    private boolean failed;

    /** If so, the result has the batch that the position is in. */
    private boolean givenBack;

    Cursor(Result result) {
        this.result = result;
    }

    Result result() {
        return result;
    }

    /** Whether a read has found that no row is left. */
    boolean hasEnded() {
        return ended;
    }

    /**
     * Reads on, and says how many rows there were.
     *
     * @param checkpoint runs before each wait for rows, and may throw
     */
    long read(long limit, Reader reader, Runnable checkpoint) {
        if (failed) {
            // The client cannot know which rows the failed read took.
            throw ErrorCode.CANCELLED.error("this cursor has failed, and can only be closed");
        }
        try {
            return Effort.under(result::checkpoint, () -> readRows(limit, reader, checkpoint));
        } catch (RuntimeException e) {
            failed = true;
            batch = NO_ROWS;
            close();
            throw e;
        }
    }

    private long readRows(long limit, Reader reader, Runnable checkpoint) {
        if (givenBack) {
            batch = result.next().orElseThrow();
            givenBack = false;
        }
        long done = 0;
        while (done < limit && hasRows(checkpoint)) {
            int count = (int) Math.min(batch.rows() - position, limit - done);
            reader.read(batch, position, position + count);
            position += count;
            done += count;
        }
        if (batch.rows() > 0) {
            result.unread(batch);
            batch = NO_ROWS;
            givenBack = true;
        }
        if (!ended) {
            result.suspend();
        }
        return done;
    }

    /** Sends all rows as the data of a COPY. */
    long copy(CopyResult copy, Output out, Zone zone, Runnable checkpoint) {
        out.copyOut(copy.names().size(), copy.format().binary());
        if (copy.format().binary()) {
            return copyBinary(out, zone, checkpoint);
        }
        if (copy.format().header()) {
            out.copyData(copy.format().line(copy.names()));
        }
        long sent = read(
                Long.MAX_VALUE,
                (rows, from, to) -> out.copyData(rows.slice(from, to), copy.format(), zone),
                checkpoint);
        out.signal(Output.Signal.COPY_DONE);
        return sent;
    }

    /** As PostgreSQL, which ADBC relies on: the header shares a message with the first row, or else with the trailer. */
    private long copyBinary(Output out, Zone zone, Runnable checkpoint) {
        boolean[] hasHeader = {false};
        long sent = read(
                Long.MAX_VALUE,
                (rows, from, to) -> {
                    int next = from;
                    if (!hasHeader[0]) {
                        out.firstCopyRow(rows, next++, zone);
                        hasHeader[0] = true;
                    }
                    if (next < to) {
                        out.copyRows(rows.slice(next, to), zone);
                    }
                },
                checkpoint);
        out.copyTrailer(sent == 0);
        out.signal(Output.Signal.COPY_DONE);
        return sent;
    }

    @Override
    public void close() {
        result.close();
    }

    private boolean hasRows(Runnable checkpoint) {
        while (position == batch.rows() && !ended) {
            checkpoint.run();
            batch = NO_ROWS;
            position = 0;
            Optional<Batch> next = result.next();
            ended = next.isEmpty();
            batch = next.orElse(NO_ROWS);
        }
        return !ended;
    }
}
