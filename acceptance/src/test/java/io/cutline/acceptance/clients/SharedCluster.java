package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.acceptance.OnePerClass;
import io.cutline.acceptance.Visibility;
import io.cutline.harness.local.LocalCluster;

/**
 * Gives a class's tests that harm no node one cluster between them. It holds 5,000 {@code parts}, numbered {@code n} from 0,
 * and their two {@code makers}: the even parts' is in DE, and the odd parts' in FR. Tests write to indices of their own.
 */
final class SharedCluster extends OnePerClass<LocalCluster> {
    static final int PARTS = 5000;

    SharedCluster() {
        super(LocalCluster.class, SharedCluster::startLoaded);
    }

    private static LocalCluster startLoaded() {
        LocalCluster cluster = LocalCluster.ofNodes(3).heap("768m").start();
        cluster.rest(0).put("/parts", """
                {"settings": {"number_of_shards": 4}, "mappings": {"properties": {
                  "n": {"type": "integer"}, "name": {"type": "text"}, "maker": {"type": "keyword"},
                  "price": {"type": "double"}, "added": {"type": "date"}, "active": {"type": "boolean"}}}}""").require();
        cluster.rest(0).put("/makers", """
                {"mappings": {"properties": {"maker": {"type": "keyword"}, "country": {"type": "keyword"}}}}""").require();
        StringBuilder bulk = new StringBuilder("""
                {"index": {"_index": "makers"}}
                {"maker": "m0", "country": "DE"}
                {"index": {"_index": "makers"}}
                {"maker": "m1", "country": "FR"}
                """);
        for (int n = 0; n < PARTS; n++) {
            bulk.append("""
                    {"index": {"_index": "parts"}}
                    {"n": %d, "name": "part %d", "maker": "m%d", "price": %d.5, "added": "2024-01-01T00:00:00.250Z", "active": true}
                    """.formatted(n, n, n % 2, n));
        }
        JsonNode reply = cluster.rest(1).post("/_bulk", bulk.toString()).require();
        assertThat(reply.get("errors").asBoolean()).isFalse();
        Visibility.awaitOf(cluster.rest(1), "parts,makers");
        return cluster;
    }
}
