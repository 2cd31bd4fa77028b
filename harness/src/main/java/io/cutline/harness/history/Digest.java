package io.cutline.harness.history;

import java.io.Serializable;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/** A result in 16 bytes, the same from any JDBC driver. It knows text, doubles, timestamps and whole numbers. */
public record Digest(long rows, long hash) implements Serializable {
    private static final long NULL = 0x5bd1e9955bd1e995L;

    /** Reads the result to its end. Unless {@code ordered}, the rows count as a multiset. */
    public static Digest of(ResultSet result, boolean ordered) throws SQLException {
        ResultSetMetaData columns = result.getMetaData();
        int[] types = new int[columns.getColumnCount()];
        for (int i = 0; i < types.length; i++) {
            // pgjdbc gives both kinds of timestamp one number.
            types[i] = columns.getColumnType(i + 1);
            if (types[i] == Types.TIMESTAMP
                    && result instanceof PgResultSet ours
                    && ours.getColumnOID(i + 1) == Oid.TIMESTAMPTZ) {
                types[i] = Types.TIMESTAMP_WITH_TIMEZONE;
            }
        }
        long rows = 0;
        long hash = 0;
        while (result.next()) {
            long row = ordered ? rows : 0;
            for (int i = 0; i < types.length; i++) {
                long cell = cell(result, i + 1, types[i]);
                row = mix(row, result.wasNull() ? NULL : cell);
            }
            hash += row;
            rows++;
        }
        return new Digest(rows, hash);
    }

    /** The same for rows of strings, doubles, nulls, and longs, as which times count too, in milliseconds. */
    static Digest of(List<List<Object>> rows, boolean ordered) {
        long hash = 0;
        for (int i = 0; i < rows.size(); i++) {
            long row = ordered ? i : 0;
            for (Object cell : rows.get(i)) {
                row = mix(row, cell(cell));
            }
            hash += row;
        }
        return new Digest(rows.size(), hash);
    }

    private static long cell(Object value) {
        return switch (value) {
            case null -> NULL;
            case String text -> text(text);
            case Double number -> Double.doubleToLongBits(number);
            default -> (Long) value;
        };
    }

    private static long cell(ResultSet result, int column, int type) throws SQLException {
        return switch (type) {
            case Types.VARCHAR -> text(result.getString(column));
            case Types.DOUBLE -> Double.doubleToLongBits(result.getDouble(column));
            case Types.TIMESTAMP -> time(result.getObject(column, LocalDateTime.class));
            case Types.TIMESTAMP_WITH_TIMEZONE -> time(result.getObject(column, OffsetDateTime.class));
            case Types.BOOLEAN, Types.BIT -> result.getBoolean(column) ? 1 : 0;
            default -> result.getLong(column);
        };
    }

    private static long text(String text) {
        long hash = 0xcbf29ce484222325L;
        for (int i = 0; text != null && i < text.length(); i++) {
            hash = (hash ^ text.charAt(i)) * 0x100000001b3L; // FNV-1a
        }
        return hash;
    }

    private static long time(LocalDateTime time) {
        return time == null ? 0 : time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }

    private static long time(OffsetDateTime time) {
        return time == null ? 0 : time.toInstant().toEpochMilli();
    }

    private static long mix(long hash, long value) {
        return new SplittableRandom(hash * 31 + value).nextLong();
    }
}
