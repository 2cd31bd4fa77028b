import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * Times the export to one JDBC client, apart from the wait for its first row.
 *
 * <p>Usage: {@code java -cp postgresql.jar ExportRate.java HOST:PORT REPEATS}
 */
public final class ExportRate {
    private static final String EXPORT = """
            SELECT o._id, o.amount_cents, o.status, s.name, s.rating
            FROM orders o JOIN suppliers s ON o.domain = s.domain
            WHERE s.country = 'DE' AND s.rating >= 4""";

    public static void main(String[] args) throws SQLException {
        String url = "jdbc:postgresql://" + args[0] + "/cutline?user=cutline&options=-c%20cutline.cache=off";
        try (Connection connection = DriverManager.getConnection(url)) {
            connection.setAutoCommit(false);
            for (int run = Integer.parseInt(args[1]); run > 0; run--) {
                export(connection);
                connection.commit();
            }
        }
    }

    private static void export(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(EXPORT)) {
            statement.setFetchSize(50_000);
            long start = System.nanoTime();
            ResultSet result = statement.executeQuery();
            long first = System.nanoTime();
            long rows = 0;
            while (result.next()) {
                rows++;
            }
            long end = System.nanoTime();
            System.out.printf(
                    "%,d rows: the first after %.0f ms, the rest in %.0f ms, at %.2f million a second%n",
                    rows, (first - start) / 1e6, (end - first) / 1e6, 1e3 * rows / (end - first));
        }
    }
}
