package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.Map;

/** An index as SQL sees it, with every write so far. */
record Table(RemoteIndex index) {
    String name() {
        return "public." + CutReader.quote(index.name());
    }

    JsonNode rows(String query, List<Object> parameters) {
        JsonNode answer = index.rest()
                .post("/_sql", Json.write(Map.of("query", query, "params", parameters, "freshness", "latest")))
                .require();
        if (answer.has("error")) {
            // An answer that breaks off has begun with status 200.
            new RestClient.Response(
                            HttpURLConnection.HTTP_UNAVAILABLE,
                            answer.get("error").toString())
                    .require();
        }
        return answer.required("rows");
    }

    List<String> column(String query, List<Object> parameters) {
        return rows(query, parameters)
                .valueStream()
                .map(row -> row.get(0).asText())
                .toList();
    }
}
