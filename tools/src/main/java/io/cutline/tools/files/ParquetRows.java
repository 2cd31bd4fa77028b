package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBStruct;

/** A Parquet file, streamed through DuckDB. A struct becomes an object, a list an array, and bytes become Base64. */
final class ParquetRows implements Rows {
    /** Of up to 18 digits, which a long holds. The group is its scale. */
    private static final Pattern SHORT_DECIMAL = Pattern.compile("DECIMAL\\((?:\\d|1[0-8]), ?(\\d+)\\)");

    static final String MAGIC = "PAR1";

    private final Connection database;
    private final ResultSet rows;
    private final List<String> names = new ArrayList<>();
    private final Map<String, String> types = new LinkedHashMap<>();
    private final Ids ids;
    private long position;

    ParquetRows(Path file, Ids ids) throws IOException {
        this.ids = ids;
        Properties options = new Properties();
        options.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
        try {
            database = DriverManager.getConnection("jdbc:duckdb:", options);
            var query = database.prepareStatement("SELECT * FROM read_parquet(?, hive_partitioning = false)");
            // DuckDB would take these characters for a pattern.
            query.setString(1, file.toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]"));
            rows = query.executeQuery();
            for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                String name = rows.getMetaData().getColumnName(i);
                names.add(name);
                mappingType(rows.getMetaData().getColumnTypeName(i)).ifPresent(type -> types.put(name, type));
            }
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static Optional<String> mappingType(String duckType) {
        Matcher decimal = SHORT_DECIMAL.matcher(duckType);
        if (decimal.matches()) {
            return Optional.of(RemoteIndex.DECIMAL + decimal.group(1));
        }
        return Optional.ofNullable(
                switch (duckType.replaceFirst("^DECIMAL\\([0-9, ]*\\)$", "DOUBLE")) {
                    case "BOOLEAN" -> "boolean";
                    case "TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT" -> "integer";
                    case "BIGINT", "UINTEGER", "UBIGINT" -> "long";
                    case "FLOAT", "DOUBLE" -> "double";
                    case "VARCHAR", "UUID" -> "keyword";
                    case "DATE", "TIMESTAMP", "TIMESTAMP_MS", "TIMESTAMP_NS", "TIMESTAMP WITH TIME ZONE" -> "date";
                    default -> null;
                });
    }

    @Override
    public Map<String, String> declaredTypes() {
        return types;
    }

    @Override
    public Optional<Row> next() throws IOException {
        try {
            if (!rows.next()) {
                return Optional.empty();
            }
            ObjectNode source = Json.MAPPER.createObjectNode();
            for (int i = 1; i <= names.size(); i++) {
                Object value = rows.getObject(i);
                if (value != null) {
                    source.set(names.get(i - 1), toJson(value));
                }
            }
            return Optional.of(JsonRows.row(++position, source.toString(), ids));
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static JsonNode toJson(Object value) throws SQLException {
        var nodes = Json.MAPPER.getNodeFactory();
        return switch (value) {
            case null -> nodes.nullNode();
            case BigDecimal number -> nodes.numberNode(number);
            case Number _, Boolean _ -> Json.MAPPER.valueToTree(value);
            case Timestamp time -> toJson(time.toLocalDateTime());
            case OffsetDateTime time -> nodes.textNode(time.toInstant().toString());
            case Blob bytes ->
                nodes.textNode(Base64.getEncoder().encodeToString(bytes.getBytes(1, (int) bytes.length())));
            case DuckDBStruct struct -> toJson(struct.getMap());
            case Map<?, ?> fields -> {
                ObjectNode object = nodes.objectNode();
                for (var field : fields.entrySet()) {
                    object.set(String.valueOf(field.getKey()), toJson(field.getValue()));
                }
                yield object;
            }
            case Array list -> {
                var array = nodes.arrayNode();
                for (Object element : (Object[]) list.getArray()) {
                    array.add(toJson(element));
                }
                yield array;
            }
            default -> nodes.textNode(value.toString());
        };
    }

    @Override
    public void close() throws IOException {
        try {
            database.close();
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}
