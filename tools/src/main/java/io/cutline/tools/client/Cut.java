package io.cutline.tools.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * The cut that an answer was read at.
 *
 * @param seqNos a JSON object: for each index, the last sequence number included from each shard
 */
public record Cut(String id, long ageMillis, String seqNos) {

    public static Cut of(JsonNode json) {
        // Interned, since thousands of answers share a cut and each would keep kilobytes.
        return new Cut(
                json.required("id").asText(),
                json.required("age_ms").asLong(),
                json.required("seq_no").toString().intern());
    }

    /** The cut of the connection's last query. */
    public static Cut last(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SHOW cutline.last_cut")) {
            row.next();
            return of(Json.parse(row.getString(1)));
        }
    }
}
