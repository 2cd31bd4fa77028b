package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBStruct;

/** A Parquet file, streamed through DuckDB. A struct or a map becomes an object, and a list an array. */
final class ParquetRows implements Rows {
    /** The group is its scale. */
    private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\(\\d+, ?(\\d+)\\)");

    /** More than an index can have. The keys of maps may go on for ever. */
    private static final int MOST_TYPES = 10_000;

    /** A {@link Timestamp} gives these for the ten days before them too, which its calendar lacks. */
    private static final Pattern DOUBTFUL_DAY = Pattern.compile("1582-10-(1[5-9]|2[0-4])");

    private static final Timestamp YEAR_ONE = Timestamp.valueOf("0001-01-01 00:00:00");

    /** The old form of a time, INT96. Only so does DuckDB give it with every year and every digit. */
    private static final String DAY_AND_TIME = "STRUCT(date DATE, \"time\" TIME_NS)";

    /** The driver gives an instant with nanoseconds, which pandas writes, as such text. */
    private static final Pattern SPELLED_INSTANT = Pattern.compile("\\d{4}-\\d\\d-\\d\\d [\\d:.]+[-+][\\d:]+");

    private static final String FINE_INSTANT = "TIMESTAMPTZ_NS";

    static final String MAGIC = "PAR1";

    private final Connection database;
    private final ResultSet rows;
    private final ParquetFile file;
    private final Map<String, String> types = new LinkedHashMap<>();
    private final BitSet withFineInstants = new BitSet();
    private final Ids ids;
    private long position;

    /** Of the column that is being read. */
    private boolean hasFineInstants;

    ParquetRows(ParquetFile file, Ids ids) throws IOException {
        this.file = file;
        this.ids = ids;
        Properties options = new Properties();
        options.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
        try {
            database = DriverManager.getConnection("jdbc:duckdb:", options);
            var query = database.prepareStatement(
                    "SELECT * FROM read_parquet(?, hive_partitioning = false, int96_as = 'struct')");
            // DuckDB would take these characters for a pattern.
            query.setString(1, file.path().toAbsolutePath().toString().replaceAll("[*?\\[]", "[$0]"));
            rows = query.executeQuery();
            for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                String name = file.columns().get(i - 1);
                withFineInstants.set(i, rows.getMetaData().getColumnTypeName(i).contains(FINE_INSTANT));
                mappingType(rows.getMetaData().getColumnTypeName(i)).ifPresent(type -> types.put(name, type));
            }
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static Optional<String> mappingType(String duckType) {
        Matcher decimal = DECIMAL.matcher(duckType);
        if (decimal.matches()) {
            return Optional.of(FieldSpec.DECIMAL + decimal.group(1));
        }
        return Optional.ofNullable(
                switch (duckType) {
                    case "BOOLEAN" -> "boolean";
                    case "TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT" -> "integer";
                    case "BIGINT", "UINTEGER", "UBIGINT" -> "long";
                    case "FLOAT", "DOUBLE" -> "double";
                    case "VARCHAR", "UUID", "BLOB" -> "keyword";
                    case DAY_AND_TIME,
                            FINE_INSTANT,
                            "DATE",
                            "TIMESTAMP",
                            "TIMESTAMP_MS",
                            "TIMESTAMP_NS",
                            "TIMESTAMP WITH TIME ZONE" -> "date";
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
            position++;
            ObjectNode source = Json.MAPPER.createObjectNode();
            for (int i = 1; i <= file.columns().size(); i++) {
                String name = file.columns().get(i - 1);
                Object value = rows.getObject(i);
                hasFineInstants = withFineInstants.get(i);
                if (value != null) {
                    source.set(
                            name,
                            toJson(name, value instanceof Timestamp ? rows.getObject(i, LocalDateTime.class) : value));
                }
            }
            return Optional.of(JsonRows.row(position, source.toString(), ids));
        } catch (IllegalArgumentException | DateTimeException e) {
            return Optional.of(new Row.Rejected(position, e.getMessage()));
        } catch (SQLException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private JsonNode toJson(String name, Object value) throws SQLException, Ambiguity {
        var nodes = Json.MAPPER.getNodeFactory();
        return switch (value) {
            case null -> nodes.nullNode();
            case BigDecimal number -> nodes.rawValueNode(new RawValue(number.toPlainString()));
            case Number _, Boolean _ -> Json.MAPPER.valueToTree(value);
            case Timestamp time -> {
                if (time.before(YEAR_ONE)
                        || DOUBTFUL_DAY.matcher(time.toString()).lookingAt()) {
                    throw new IllegalArgumentException(
                            name + " has a time of October 1582 or before the year 1, which cannot be read there");
                }
                yield toJson(name, time.toLocalDateTime());
            }
            case LocalTime time -> nodes.textNode(DateTimeFormatter.ISO_LOCAL_TIME.format(time));
            case OffsetDateTime time -> nodes.textNode(time.toInstant().toString());
            case String text when isInstant(text) -> toJson(name, OffsetDateTime.parse(text.replace(' ', 'T')));
            case Blob bytes -> nodes.textNode(text(name, bytes.getBytes(1, (int) bytes.length())));
            case DuckDBStruct struct
            when struct.getSQLTypeName().equals(DAY_AND_TIME) ->
                nodes.textNode(
                        struct.getMap().get("date") + "T" + struct.getMap().get("time"));
            case DuckDBStruct struct -> toJson(name, struct.getMap());
            case Map<?, ?> fields -> {
                ObjectNode object = nodes.objectNode();
                for (var field : fields.entrySet()) {
                    JsonNode spelled = toJson(name, field.getKey());
                    String key = spelled.isTextual() ? spelled.asText() : spelled.toString();
                    declare(name + "." + key, field.getValue());
                    object.set(key, toJson(name + "." + key, field.getValue()));
                }
                yield object;
            }
            case Array list -> {
                var array = nodes.arrayNode();
                for (Object element : (Object[]) list.getArray()) {
                    array.add(toJson(name, element));
                }
                yield array;
            }
            default -> nodes.textNode(value.toString());
        };
    }

    private boolean isInstant(String text) {
        return hasFineInstants && SPELLED_INSTANT.matcher(text).matches();
    }

    /** Notes the types inside a column that JSON does not show. */
    private void declare(String name, Object value) {
        if (types.size() < MOST_TYPES && value instanceof BigDecimal number) {
            types.putIfAbsent(name, FieldSpec.DECIMAL + number.scale());
        } else if (types.size() < MOST_TYPES
                && ((value instanceof String text && !isInstant(text)) || value instanceof Blob)) {
            types.putIfAbsent(name, "keyword");
        }
    }

    private String text(String name, byte[] bytes) throws Ambiguity {
        FileOptions options = file.options();
        if ("binary".equals(file.known().get(name)) || options.bytes.equals(Optional.of(FileOptions.Bytes.BASE64))) {
            return Base64.getEncoder().encodeToString(bytes);
        } else if (options.bytes.isEmpty()) {
            throw new Ambiguity(
                    name
                            + " has bytes that are not marked as a string, but may be one; give --bytes text or --bytes base64");
        }
        try {
            return options.encoding.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(
                    "%s is not %s; give --encoding, or --type '%s=binary'".formatted(name, options.encoding, name), e);
        }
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
