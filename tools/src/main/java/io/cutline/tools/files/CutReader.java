package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.util.PSQLState;

/**
 * Reads whole indices at one cut. It does so in one statement, which keeps its cut for as long as it runs, where a
 * transaction would give it up after ten minutes.
 */
final class CutReader implements AutoCloseable {
    /** What follows a backslash in COPY's text format, and what that stands for. */
    private static final String ESCAPES = "bfnrtv\\0";

    private static final String ESCAPED = "\b\f\n\r\t\013\\\0";

    /** An oid comes from the index's uuid, so it tells the index from another cluster's of the same name. */
    private static final String OID = "SELECT oid::bigint FROM pg_catalog.pg_class WHERE relkind = 'r' AND relname = ";

    private static final String ACTIVITY = "/_cat/activity?format=json";

    /** Marks a row that holds dates, and no document. */
    private static final int NO_SHARD = -1;

    private final Node node;
    private final Connection connection;
    private boolean mayBeClone = true;
    private boolean knowsMisfits;

    /**
     * @param width how many of the index's fields, from the first, the document fits. It was written before the next was
     *     mapped, and would be refused now
     * @param version none in a backup of format 1
     */
    record Document(String index, int width, String id, String source, OptionalLong version) {}

    record Place(int shard, long seqNo) {}

    /** @param fields those by which a document's width is counted */
    record Columns(List<String> fields, DateColumns dates) {}

    record Contents(Fingerprint documents, Fingerprint dates) {}

    interface Sink {
        void accept(Document document, Place place) throws IOException;
    }

    CutReader(Node node) throws SQLException {
        this.node = node;
        // Rows stream, so a long silence means that the node hangs, or its machine is gone.
        connection = node.connect(Map.of("socketTimeout", Long.toString(Importer.PATIENCE.toSeconds())));
        try {
            execute("SET statement_timeout = 0; SET cutline.freshness = latest; SET cutline.cache = off");
            readMisfitsAsNull();
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    /** That is how a document's width is told. Earlier builds lack the setting, and always do so. */
    private void readMisfitsAsNull() throws SQLException {
        try {
            execute("SET cutline.ignore_malformed = on");
            knowsMisfits = true;
        } catch (SQLException e) {
            if (!PSQLState.UNDEFINED_OBJECT.getState().equals(e.getSQLState())) {
                throw e;
            }
        }
    }

    /** The cut of the next read outlasts its statement, which may end on the node before its first row is seen here. */
    void holdNextCut() throws SQLException {
        execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    }

    /**
     * An ambiguous date that is older than its field is read here as its guess and not as NULL, so no width shows it. A node names only the
     * first misfit that it meets, so any counts. Ask before the cut is held, since a transaction takes no statement after ten minutes.
     */
    DateColumns withMisfitsAmong(String index, DateColumns dates) throws SQLException {
        Map<String, List<String>> found = new TreeMap<>();
        for (var table :
                (knowsMisfits ? dates : DateColumns.NONE).byNestedField().entrySet()) {
            for (String column : table.getValue()) {
                if (meetsAMisfit(DateColumns.count(index, table.getKey(), column))) {
                    found.computeIfAbsent(table.getKey(), _ -> new ArrayList<>())
                            .add(column);
                }
            }
        }
        return new DateColumns(found);
    }

    private boolean meetsAMisfit(String query) throws SQLException {
        execute("SET cutline.ignore_malformed = off");
        try {
            execute(query);
            return false;
        } catch (SQLException e) {
            if (!PSQLState.DATATYPE_MISMATCH.getState().equals(e.getSQLState())) {
                throw e;
            }
            return e.getMessage().contains("does not fit");
        } finally {
            readMisfitsAsNull();
        }
    }

    void releaseCut() throws SQLException {
        execute("COMMIT");
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Throws unless the node's two addresses lead to the same index. */
    void requireSameOverHttp(String index) throws SQLException {
        JsonNode overHttp = node.rest().sql(OID + "$1", index).require().at("/rows/0/0");
        try (PreparedStatement statement = connection.prepareStatement(OID + "?")) {
            statement.setString(1, index);
            try (ResultSet overSql = statement.executeQuery()) {
                if (!overSql.next() || overSql.getLong(1) != overHttp.asLong()) {
                    throw new IllegalStateException(
                            "--http %s and --sql %s do not lead to the same index %s. Are they of one cluster?"
                                    .formatted(node.http(), node.sql(), index));
                }
            }
        }
        if (mayBeClone) {
            requireNoClone();
            mayBeClone = false;
        }
    }

    /** A clone of a cluster has its ids and those of its indices. Only the cluster itself lists a query that runs on this connection. */
    private void requireNoClone() throws SQLException {
        if (!node.rest().get(ACTIVITY).ok()) {
            // A backup is also taken of a version that lists none.
            return;
        }
        String mark = UUID.randomUUID().toString();
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(1);
            try (ResultSet _ = statement.executeQuery("SELECT '" + mark + "' FROM generate_series(1, 1000)")) {
                if (!node.rest().get(ACTIVITY).require().toString().contains(mark)) {
                    throw new IllegalStateException(
                            "--http %s does not see a query that runs on --sql %s. Is one cluster a clone of the other?"
                                    .formatted(node.http(), node.sql()));
                }
            }
        } finally {
            connection.setAutoCommit(true);
        }
    }

    /** In the order in which they were mapped, which a mapping's nested JSON does not keep. */
    List<String> columns(String table) throws SQLException {
        // It is only described, and so takes no cut.
        try (PreparedStatement statement = connection.prepareStatement("SELECT _id, * FROM public." + quote(table))) {
            ResultSetMetaData columns = statement.getMetaData();
            List<String> names = new ArrayList<>();
            for (int i = 2; i <= columns.getColumnCount(); i++) {
                names.add(columns.getColumnLabel(i));
            }
            return names;
        }
    }

    /** Gives every document to the sink, and returns what each index held. */
    Map<String, Contents> read(Map<String, Columns> columnsByIndex, Sink sink) throws SQLException, IOException {
        List<String> indices = List.copyOf(columnsByIndex.keySet());
        List<String> ofDocuments = new ArrayList<>();
        List<String> ofDates = new ArrayList<>();
        for (int i = 0; i < indices.size(); i++) {
            Columns columns = columnsByIndex.get(indices.get(i));
            ofDocuments.add(select(i, indices.get(i), columns.fields()));
            for (String dates : columns.dates().queries(indices.get(i))) {
                ofDates.add("SELECT %d, dates, '', 0, '', %d, 0 FROM (%s) d".formatted(i, NO_SHARD, dates));
            }
        }
        if (!ofDates.isEmpty()) {
            execute("SET TIME ZONE 'UTC'");
        }
        String query = Stream.concat(ofDocuments.stream(), ofDates.stream()).collect(Collectors.joining(" UNION ALL "));
        Fingerprint[] documents = new Fingerprint[indices.size()];
        Arrays.fill(documents, Fingerprint.EMPTY);
        Fingerprint[] dates = documents.clone();
        // COPY gives a row at a time. Fetching a fixed number is either slow or too much for wide documents.
        CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + query + ") TO STDOUT");
        for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
            String[] row = new String(line, 0, line.length - 1, StandardCharsets.UTF_8).split("\t");
            int number = Integer.parseInt(row[0]);
            var place = new Place(Integer.parseInt(row[5]), Long.parseLong(row[6]));
            if (place.shard() == NO_SHARD) {
                dates[number] = dates[number].with(row[1]);
                continue;
            }
            String source = unescape(row[4]);
            String index = indices.get(number);
            int width = width(columnsByIndex.get(index).fields(), row[1], source);
            var document =
                    new Document(index, width, unescape(row[2]), source, OptionalLong.of(Long.parseLong(row[3])));
            documents[number] = documents[number].with(document);
            sink.accept(document, place);
        }
        return IntStream.range(0, indices.size())
                .boxed()
                .collect(Collectors.toMap(indices::get, i -> new Contents(documents[i], dates[i])));
    }

    private static String unescape(String value) {
        StringBuilder plain = new StringBuilder(value.length());
        int from = 0;
        for (int at = value.indexOf('\\'); at >= 0; at = value.indexOf('\\', from)) {
            plain.append(value, from, at).append(ESCAPED.charAt(ESCAPES.indexOf(value.charAt(at + 1))));
            // A zero byte alone is written in octal, with three digits.
            from = at + (value.charAt(at + 1) == '0' ? 4 : 2);
        }
        return plain.append(value, from, value.length()).toString();
    }

    /** The cut of the last read. */
    JsonNode cut() throws SQLException {
        Cut cut = Cut.last(connection);
        return Json.MAPPER.createObjectNode().put("id", cut.id()).set("seq_no", Json.parse(cut.seqNos()));
    }

    /** The second column has a character for each field: {@code t} where it is NULL. */
    private static String select(int number, String index, List<String> columns) {
        String nulls = columns.stream()
                .map(column -> ", " + quote(column) + " IS NULL")
                .collect(Collectors.joining());
        return "SELECT %d, concat(''%s), _id, \".version\", _source, _shard, _seq_no FROM public.%s"
                .formatted(number, nulls, quote(index));
    }

    /** A column that is NULL though the source has something in its place did not fit. */
    private static int width(List<String> columns, String nulls, String source) {
        JsonNode json = nulls.indexOf('t') < 0 ? null : Json.parse(source);
        return IntStream.range(0, columns.size())
                .filter(i -> nulls.charAt(i) == 't' && occupies(json, columns.get(i)))
                .findFirst()
                .orElse(columns.size());
    }

    /** Whether an object has a value at a dotted name, anything below it, or something other than an object above it. */
    private static boolean occupies(JsonNode object, String name) {
        return object.propertyStream().anyMatch(member -> {
            String key = member.getKey();
            JsonNode value = member.getValue();
            if (name.startsWith(key + ".")) {
                return value.isObject() ? occupies(value, name.substring(key.length() + 1)) : !value.isNull();
            }
            return key.equals(name) ? !value.isNull() : key.startsWith(name + ".");
        });
    }

    static String quote(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
