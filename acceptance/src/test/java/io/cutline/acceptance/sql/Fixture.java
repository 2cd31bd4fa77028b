package io.cutline.acceptance.sql;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Turns CREATE TABLE and INSERT statements into tables, by letting PostgreSQL run them and then undoing it. */
final class Fixture {
    private Fixture() {}

    /** A varchar column becomes a keyword field, a text column a text field, and a timestamp the date field with that time in UTC. */
    static List<Table> tables(Postgres postgres, String script) throws SQLException {
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.execute("CREATE SCHEMA fixture; SET search_path = fixture; " + script);
            List<String> names = new ArrayList<>();
            ResultSet found = statement.executeQuery("SELECT tablename FROM pg_tables WHERE schemaname = 'fixture'");
            while (found.next()) {
                names.add(found.getString(1));
            }
            List<Table> tables = new ArrayList<>();
            for (String name : names) {
                tables.add(read(name, statement.executeQuery("TABLE " + name)));
            }
            connection.rollback();
            return tables;
        }
    }

    private static Table read(String name, ResultSet results) throws SQLException {
        ResultSetMetaData meta = results.getMetaData();
        SequencedMap<String, String> fields = new LinkedHashMap<>();
        for (int i = 1; i <= meta.getColumnCount(); i++) {
            fields.put(meta.getColumnName(i), mappingType(meta.getColumnTypeName(i)));
        }
        List<List<Object>> rows = new ArrayList<>();
        while (results.next()) {
            List<Object> row = new ArrayList<>();
            for (String type : fields.values()) {
                int i = row.size() + 1;
                boolean time = type.equals("date") && results.getString(i) != null;
                row.add(time ? results.getString(i).replace(' ', 'T') : results.getObject(i));
            }
            rows.add(row);
        }
        return new Table(name, fields, rows);
    }

    private static String mappingType(String sqlType) {
        return switch (sqlType) {
            case "int4" -> "integer";
            case "int8" -> "long";
            case "float8" -> "double";
            case "bool" -> "boolean";
            case "timestamp" -> "date";
            case "varchar" -> "keyword";
            default -> sqlType;
        };
    }
}
