package io.cutline.server.pg;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Values;
import io.cutline.core.expr.value.Zone;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.encode.PlainRows;
import io.cutline.server.net.Client;
import io.cutline.sql.CopyFormat;
import io.cutline.sql.ResultTypeChanged;
import io.cutline.sql.Session;
import io.cutline.sql.parse.SqlException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** The messages to the client. They gather until {@link #flush}, so that a small answer is one packet. */
final class Output {
    private static final int CHUNK_BYTES = 60 << 10;

    private final Client client;
    private final Bytes bytes = new Bytes();

    /** The size without the message that is being written, which an error may cut short. */
    private int wholeBytes;

    /** The messages that are only a type. */
    enum Signal {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        COPY_DONE('c'),
        NO_DATA('n'),
        PORTAL_SUSPENDED('s'),
        EMPTY_QUERY('I');

        private final char type;

        Signal(char type) {
            this.type = type;
        }
    }

    Output(Client client) {
        this.client = client;
    }

    void signal(Signal signal) {
        begin(signal.type);
        end();
    }

    /** The answer to a request for SSL or GSS. It is a bare byte. */
    void refuseEncryption() {
        bytes.int8('N');
        flush();
    }

    /** Says that we speak 3.0, and which options of the protocol we do not know. */
    void negotiateVersion(int version, List<String> unknownOptions) {
        begin('v');
        bytes.int32(version);
        bytes.int32(unknownOptions.size());
        unknownOptions.forEach(bytes::string);
        end();
    }

    /** A step of a login, which the client waits for. */
    void authentication(int step, String data) {
        begin('R');
        bytes.int32(step);
        bytes.raw(data);
        end();
        flush();
    }

    void authenticated(CancelKey key) {
        begin('R');
        bytes.int32(0);
        end();
        begin('K');
        bytes.int32(key.process());
        bytes.int32(key.secret());
        end();
    }

    void parameterStatus(String name, String value) {
        begin('S');
        bytes.string(name);
        bytes.string(value);
        end();
    }

    void ready(Session.Status status) {
        begin('Z');
        bytes.int8(
                switch (status) {
                    case IDLE -> 'I';
                    case IN_TRANSACTION -> 'T';
                    case FAILED -> 'E';
                });
        end();
        flush();
        bytes.shrink();
    }

    void parameterDescription(List<PgType> types) {
        begin('t');
        bytes.int16(types.size());
        types.forEach(type -> bytes.int32(type.oid()));
        end();
    }

    void rowDescription(List<Column> columns, Formats formats) {
        begin('T');
        bytes.int16(columns.size());
        for (int i = 0; i < columns.size(); i++) {
            PgType type = PgType.of(columns.get(i).type());
            bytes.string(columns.get(i).name());
            // No table and no column number. Given those, pgjdbc would query the catalog about them.
            bytes.int32(0);
            bytes.int16(0);
            bytes.int32(type.oid());
            bytes.int16(type.length());
            bytes.int32(-1);
            bytes.int16(formats.isBinary(i) ? 1 : 0);
        }
        end();
    }

    void dataRows(Batch batch, Formats formats, Zone zone) {
        fieldRows('D', batch, formats::isBinary, zone);
    }

    private void fieldRows(char type, Batch batch, IntPredicate isBinary, Zone zone) {
        rows(new DataRows(type, batch, isBinary, zone), row -> {
            begin(type);
            fields(batch, row, isBinary, zone);
            end();
        });
    }

    private void fields(Batch batch, int row, IntPredicate isBinary, Zone zone) {
        bytes.int16(batch.columns().size());
        for (int i = 0; i < batch.columns().size(); i++) {
            value(batch.column(i), row, isBinary.test(i), zone);
        }
    }

    /** @param other writes a row that is not plain */
    private void rows(PlainRows rows, IntConsumer other) {
        rows.forEach(
                (from, to, mostBytes) -> {
                    bytes.rows(rows, from, to, mostBytes);
                    noteWhole();
                },
                other);
    }

    /** Starts a COPY TO STDOUT. */
    void copyOut(int columns, boolean binary) {
        begin('H');
        bytes.int8(binary ? 1 : 0);
        bytes.int16(columns);
        for (int i = 0; i < columns; i++) {
            bytes.int16(binary ? 1 : 0);
        }
        end();
    }

    void firstCopyRow(Batch batch, int row, Zone zone) {
        begin('d');
        copyHeader();
        fields(batch, row, _ -> true, zone);
        end();
    }

    void copyRows(Batch batch, Zone zone) {
        fieldRows('d', batch, _ -> true, zone);
    }

    void copyTrailer(boolean withHeader) {
        begin('d');
        if (withHeader) {
            copyHeader();
        }
        bytes.int16(-1);
        end();
    }

    /** The signature, then no flags and no extension. */
    private void copyHeader() {
        "PGCOPY\n\377\r\n\0".chars().forEach(bytes::int8);
        bytes.int64(0);
    }

    void copyData(String line) {
        begin('d');
        bytes.text(line);
        end();
    }

    void copyData(Batch batch, CopyFormat format, Zone zone) {
        rows(
                new CopyRows(batch, format, zone),
                row -> copyData(format.line(
                        Lists.map(batch.columns(), column -> column.isNull(row) ? null : textOf(column, row, zone)))));
    }

    private static String textOf(Vector column, int row, Zone zone) {
        return TextFormat.format(column.type(), column.get(row), zone);
    }

    void commandComplete(String tag) {
        begin('C');
        bytes.string(tag);
        end();
    }

    /**
     * Goes out at once, since the client's Flush is among the messages skipped after an error.
     *
     * @param sql the text that a position would point into
     */
    void error(String severity, CutlineException failure, String sql) {
        bytes.truncate(wholeBytes);
        begin('E');
        field('S', severity);
        field('V', severity);
        field('C', failure.code().sqlState());
        field('M', failure.getMessage());
        if (failure instanceof SqlException located) {
            field('P', Integer.toString(located.position(sql)));
            located.hint().ifPresent(hint -> field('H', hint));
        } else if (failure instanceof ResultTypeChanged) {
            field('R', ResultTypeChanged.ROUTINE);
        }
        bytes.int8(0);
        end();
        flush();
    }

    void flush() {
        wholeBytes = 0;
        if (bytes.size() > 0) {
            ByteBuf chunk = bytes.drainTo(client.newBuffer());
            // The buffer is charged to nothing, so it is not kept while a client is waited for.
            if (client.isSending()) {
                bytes.shrink();
            }
            boolean wide = chunk.readableBytes() > 2 * CHUNK_BYTES;
            client.send(chunk);
            if (wide) {
                // Its row or its statement is charged only until the caller goes on.
                client.awaitSent();
            }
        }
    }

    /** A client may take any time over its next message, so a buffer that has grown is not kept for it. */
    void flushIfGrown() {
        if (bytes.hasGrown()) {
            flush();
            bytes.shrink();
        }
    }

    private void value(Vector column, int row, boolean binary, Zone zone) {
        bytes.int32(-1);
        if (!column.isNull(row)) {
            if (column instanceof ObjectVector objects) {
                Values.spendOn(objects.get(row));
            }
            int start = bytes.size();
            if (binary) {
                BinaryValues.write(bytes, column, row);
            } else {
                bytes.text(textOf(column, row, zone));
            }
            bytes.setInt32(start - Integer.BYTES, bytes.size() - start);
        }
    }

    private void field(char code, String value) {
        bytes.int8(code);
        bytes.string(value);
    }

    private void begin(char type) {
        bytes.int8(type);
        bytes.int32(0);
    }

    private void end() {
        bytes.setInt32(wholeBytes + 1, bytes.size() - wholeBytes - 1);
        noteWhole();
    }

    private void noteWhole() {
        wholeBytes = bytes.size();
        if (wholeBytes >= CHUNK_BYTES) {
            flush();
        }
    }
}
