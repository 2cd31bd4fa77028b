package io.cutline.harness.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Tables, and queries on them. */
public interface Suite {
    /** Makes the tables in PostgreSQL, with their rows and indexes. A table's comment is its number of shards in Cutline. */
    void create(Connection postgres) throws IOException, SQLException;

    /** The SQL by name, in the order in which it is run. */
    Map<String, String> queries() throws IOException;

    /** {@code NAME.sql}, in which each query follows a line "-- its name", with {@code NAME-tables.sql} beside it. */
    record Scripts(Path file) implements Suite {
        private static final Pattern QUERY = Pattern.compile("^-- (.*)\n([^;]*);", Pattern.MULTILINE);

        @Override
        public void create(Connection postgres) throws IOException, SQLException {
            try (Statement statement = postgres.createStatement()) {
                statement.execute("SELECT setseed(0.5)");
                statement.execute(Files.readString(Path.of(file.toString().replaceFirst("\\.sql$", "-tables.sql"))));
            }
        }

        @Override
        public Map<String, String> queries() throws IOException {
            Map<String, String> queries = new LinkedHashMap<>();
            QUERY.matcher(Files.readString(file))
                    .results()
                    .forEach(query -> queries.put(query.group(1), query.group(2)));
            return queries;
        }
    }
}
