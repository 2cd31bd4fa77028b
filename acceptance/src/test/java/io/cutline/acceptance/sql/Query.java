package io.cutline.acceptance.sql;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A statement for both systems. In its text, {@code ?{int 3}} is a parameter with that type and value, and
 * {@code ?{any 3}} one whose type the server must infer. The types {@code ints}, {@code texts} and {@code untyped} are arrays, with commas.
 *
 * @param ordered whether the statement fixes the order of all its rows
 */
record Query(String sql, boolean ordered) {
    private static final Pattern PARAMETER = Pattern.compile("\\?\\{(\\w+) ([^}]*)}");
    private static final Pattern PARENTHESES = Pattern.compile("\\([^()]*\\)");

    /** Takes an ORDER BY outside all parentheses to leave no ties. */
    static Query of(String sql) {
        String outermost = sql;
        while (PARENTHESES.matcher(outermost).find()) {
            outermost = PARENTHESES.matcher(outermost).replaceAll("");
        }
        return new Query(sql, outermost.toUpperCase(Locale.ROOT).contains("ORDER BY"));
    }

    Answer run(Connection connection) {
        try (PreparedStatement statement =
                connection.prepareStatement(PARAMETER.matcher(sql).replaceAll("?"))) {
            List<MatchResult> params = PARAMETER.matcher(sql).results().toList();
            for (int i = 0; i < params.size(); i++) {
                bind(statement, i + 1, params.get(i).group(1), params.get(i).group(2));
            }
            return Answer.read(statement.executeQuery());
        } catch (SQLException e) {
            return new Answer.Failure(e.getSQLState(), e.getMessage());
        }
    }

    private static void bind(PreparedStatement statement, int position, String type, String value) throws SQLException {
        switch (type) {
            case "int" -> statement.setInt(position, Integer.parseInt(value));
            case "long" -> statement.setLong(position, Long.parseLong(value));
            case "double" -> statement.setDouble(position, Double.parseDouble(value));
            case "numeric" -> statement.setBigDecimal(position, new BigDecimal(value));
            case "text" -> statement.setString(position, value);
            case "ints" ->
                statement.setObject(
                        position,
                        Stream.of(value.split(",")).mapToInt(Integer::parseInt).toArray());
            case "texts" -> statement.setObject(position, value.split(","));
            case "untyped" -> statement.setObject(position, "{" + value + "}", Types.OTHER);
            case "any" -> statement.setObject(position, value.equals("NULL") ? null : value, Types.OTHER);
            default -> throw new IllegalArgumentException("no parameter type " + type);
        }
    }
}
