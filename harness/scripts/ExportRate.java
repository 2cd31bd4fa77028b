import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * Times an export to one client: through pgjdbc, and over the same protocol and HTTP with readers that only count rows.
 *
 * <p>Usage: {@code java -cp postgresql.jar ExportRate.java HOST SQL_PORT HTTP_PORT REPEATS [CONDITION]}
 */
public final class ExportRate {
    private static final String EXPORT = "SELECT o._id, o.amount_cents, o.status, s.name, s.rating"
            + " FROM orders o JOIN suppliers s ON o.domain = s.domain WHERE ";
    private static final int BUFFER_BYTES = 1 << 16;

    private interface Client {
        void read(Timing timing) throws IOException, SQLException;
    }

    private static final class Timing {
        private final long start = System.nanoTime();
        private long first;
        private long rows;

        void count() {
            if (rows++ == 0) {
                first = System.nanoTime();
            }
        }

        void print(String way) {
            long end = System.nanoTime();
            System.out.printf(
                    "%s %,d rows: the first after %.0f ms, the last after %.0f; million a second %.2f between them, %.2f in all%n",
                    way, rows, (first - start) / 1e6, (end - start) / 1e6, 1e3 * rows / (end - first), 1e3 * rows / (end - start));
        }
    }

    public static void main(String[] args) throws IOException, SQLException {
        String host = args[0];
        String sql = EXPORT + (args.length > 4 ? args[4] : "s.country = 'DE' AND s.rating >= 4");
        int repeats = Integer.parseInt(args[3]);
        repeat("jdbc", repeats, timing -> jdbc(host + ":" + args[1], sql, timing));
        repeat("wire", repeats, timing -> wire(host, Integer.parseInt(args[1]), sql, timing));
        repeat("http", repeats, timing -> http(host + ":" + args[2], sql, timing));
    }

    private static void repeat(String way, int repeats, Client client) throws IOException, SQLException {
        for (int run = 0; run < repeats; run++) {
            Timing timing = new Timing();
            client.read(timing);
            timing.print(way);
        }
    }

    /** The driver gives no row until it has a whole fetch, so only its rate in all compares with the others. */
    private static void jdbc(String address, String sql, Timing timing) throws SQLException {
        String url = "jdbc:postgresql://" + address + "/cutline?user=cutline&options=-c%20cutline.cache=off";
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement statement = connection.prepareStatement(sql)) {
            connection.setAutoCommit(false);
            statement.setFetchSize(50_000);
            for (ResultSet result = statement.executeQuery(); result.next(); ) {
                timing.count();
            }
        }
    }

    private static void wire(String host, int port, String sql, Timing timing) throws IOException {
        try (Socket socket = new Socket(host, port)) {
            socket.setTcpNoDelay(true);
            var out = new DataOutputStream(socket.getOutputStream());
            var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
            send(out, "\0\3\0\0user\0cutline\0database\0cutline\0options\0-c cutline.cache=off\0\0");
            readUntilReady(in, timing);
            out.write('Q');
            send(out, sql + "\0");
            readUntilReady(in, timing);
        }
    }

    private static void send(DataOutputStream out, String body) throws IOException {
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        out.writeInt(Integer.BYTES + bytes.length);
        out.write(bytes);
    }

    private static void readUntilReady(DataInputStream in, Timing timing) throws IOException {
        for (int type = 0; type != 'Z'; ) {
            type = in.readByte();
            int length = in.readInt() - Integer.BYTES;
            if (type == 'E') {
                throw new IOException(new String(in.readNBytes(length), StandardCharsets.UTF_8));
            }
            in.skipNBytes(length);
            if (type == 'D') {
                timing.count();
            }
        }
    }

    /** Each row starts with a bracket and a quote, and nothing else in this answer does. */
    private static void http(String address, String sql, Timing timing) throws IOException {
        var request = (HttpURLConnection) URI.create("http://" + address + "/_sql").toURL().openConnection();
        request.setRequestProperty("Content-Type", "application/json");
        request.setDoOutput(true);
        request.getOutputStream().write(("{\"cache\": false, \"query\": \"" + sql + "\"}").getBytes(StandardCharsets.UTF_8));
        try (InputStream in = request.getInputStream()) {
            byte[] buffer = new byte[BUFFER_BYTES];
            byte last = 0;
            for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
                for (int i = 0; i < length; last = buffer[i++]) {
                    if (last == '[' && buffer[i] == '"') {
                        timing.count();
                    }
                }
            }
        }
    }
}
