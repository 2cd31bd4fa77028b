package io.cutline.server.pg;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import io.cutline.sql.CopyResult;
import io.cutline.sql.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A result, and how far into it the client has read. */
final class Cursor implements AutoCloseable {
    private static final Batch NO_ROWS = new Batch(0, List.of());

    private final Result result;
    private final Formats formats;
    private Batch batch = NO_ROWS;
    private int position;
    private boolean ended;

    /** If so, the result has the batch that the position is in. */
    private boolean suspended;

    Cursor(Result result, Formats formats) {
        this.result = result;
        this.formats = formats;
    }

    /**
     * Sends rows, and then the command's tag, or word that it stopped at the limit.
     *
     * @param checkpoint runs before each wait for rows, and may throw
     */
    void send(Output out, long limit, Zone zone, Runnable checkpoint) {
        Effort.under(result::checkpoint, () -> sendRows(out, limit, zone, checkpoint));
    }

    private void sendRows(Output out, long limit, Zone zone, Runnable checkpoint) {
        if (result instanceof CopyResult replica && !ended) {
            replica(replica, out, zone, checkpoint);
            return;
        }
        if (suspended) {
            batch = result.next().orElseThrow();
            suspended = false;
        }
        long sent = 0;
        while (sent < limit && hasRows(checkpoint)) {
            int count = (int) Math.min(batch.rows() - position, limit - sent);
            out.dataRows(batch, position, position + count, formats, zone);
            position += count;
            sent += count;
        }
        if (ended) {
            out.commandComplete(result.tag(sent));
        } else {
            result.unread(batch);
            batch = NO_ROWS;
            suspended = true;
            result.suspend();
            out.signal(Output.Signal.PORTAL_SUSPENDED);
        }
    }

    /** A replica cannot be suspended, so it has no limit. */
    private void replica(CopyResult replica, Output out, Zone zone, Runnable checkpoint) {
        out.copyOut(replica.names().size());
        if (replica.format().header()) {
            out.copyData(replica.format().line(replica.names()));
        }
        long sent = 0;
        for (; hasRows(checkpoint); position++, sent++) {
            List<String> values = new ArrayList<>(batch.columns().size());
            for (Vector column : batch.columns()) {
                values.add(
                        column.isNull(position) ? null : TextFormat.format(column.type(), column.get(position), zone));
            }
            out.copyData(replica.format().line(values));
        }
        out.signal(Output.Signal.COPY_DONE);
        out.commandComplete(result.tag(sent));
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
