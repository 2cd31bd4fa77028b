package io.cutline.tools.client;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/**
 * One entry of {@code cluster.json}.
 *
 * @param pid 0 for a node that is known only by its addresses; its {@code data} is then null
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record Node(String name, long pid, String sql, String http, String data) {

    public static List<Node> readAll(Path clusterJson) {
        try {
            JsonNode nodes = Json.MAPPER.readTree(clusterJson.toFile()).required("nodes");
            return List.of(Json.MAPPER.treeToValue(nodes, Node[].class));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public RestClient rest() {
        return new RestClient(http);
    }

    public String jdbcUrl() {
        return "jdbc:postgresql://" + sql + "/cutline?"
                + Login.GIVEN.map(Login::jdbcParameters).orElse("user=cutline");
    }

    public Connection connect() throws SQLException {
        return connect(Map.of());
    }

    /** With these of the driver's settings. */
    public Connection connect(Map<String, String> settings) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(settings);
        Login.GIVEN.ifPresent(login -> properties.setProperty("password", login.password()));
        return DriverManager.getConnection(jdbcUrl(), properties);
    }
}
