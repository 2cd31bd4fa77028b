package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.harness.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.HealthStatus;
import org.opensearch.client.opensearch._types.OpenSearchException;
import org.opensearch.client.opensearch._types.Refresh;
import org.opensearch.client.opensearch._types.Result;
import org.opensearch.client.opensearch.core.BulkRequest;
import org.opensearch.client.opensearch.core.bulk.BulkResponseItem;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

@ExtendWith(SharedCluster.class)
class OpenSearchClientTest {
    record Book(String title, int pages) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOfficialClientWorks(boolean gzip, LocalCluster cluster) throws IOException {
        var builder = ApacheHttpClient5TransportBuilder.builder(
                        HttpHost.create(URI.create("http://" + cluster.node(1).http())))
                .setMapper(new JacksonJsonpMapper())
                .setCompressionEnabled(gzip);
        try (var transport = builder.build()) {
            OpenSearchClient client = new OpenSearchClient(transport);
            String index = "books-" + gzip;
            create(client, index);
            load(client, index);
            change(client, index);
            client.indices().delete(request -> request.index(index));
            assertThatThrownBy(() -> client.count(request -> request.index(index)))
                    .isInstanceOf(OpenSearchException.class)
                    .hasMessageContaining("index_not_found_exception");
        }
    }

    private static void create(OpenSearchClient client, String index) throws IOException {
        assertThat(client.ping().value()).isTrue();
        assertThat(client.info().name()).isEqualTo("n1");
        assertThat(client.indices().exists(request -> request.index(index)).value())
                .isFalse();
        client.indices()
                .create(request -> request.index(index)
                        .settings(settings -> settings.numberOfShards(3).refreshInterval(time -> time.time("1s")))
                        .mappings(mapping -> mapping.properties("title", field -> field.text(text -> text))
                                .properties("pages", field -> field.integer(integer -> integer))));
        assertThat(client.cluster()
                        .health(request -> request.waitForStatus(HealthStatus.Green))
                        .numberOfNodes())
                .isEqualTo(3);
        assertThat(client.indices()
                        .getMapping(request -> request.index(index))
                        .get(index)
                        .mappings()
                        .properties())
                .containsOnlyKeys("title", "pages");
    }

    private static void load(OpenSearchClient client, String index) throws IOException {
        BulkRequest.Builder bulk = new BulkRequest.Builder().index(index).refresh(Refresh.WaitFor);
        IntStream.range(0, 1000)
                .forEach(n -> bulk.operations(operation ->
                        operation.index(write -> write.id("b" + n).document(new Book("Book " + n, n)))));
        bulk.operations(operation -> operation.index(write -> write.id("bad").document(Map.of("pages", "many"))));
        bulk.operations(operation -> operation.update(write -> write.id("b1").document(Map.of("pages", 11))));
        List<BulkResponseItem> items = client.bulk(bulk.build()).items();
        assertThat(items)
                .hasSize(1002)
                .filteredOn(item -> item.error() != null)
                .map(BulkResponseItem::id)
                .containsExactly("bad");
        assertThat(client.count(request -> request.index(index)).count()).isEqualTo(1000);
    }

    private static void change(OpenSearchClient client, String index) throws IOException {
        var before = client.get(request -> request.index(index).id("b1"), Book.class);
        assertThat(before.source()).isEqualTo(new Book("Book 1", 11));
        var updated = client.update(
                request -> request.index(index)
                        .id("b1")
                        .doc(Map.of("pages", 12))
                        .ifSeqNo(before.seqNo())
                        .ifPrimaryTerm(before.primaryTerm()),
                Book.class);
        assertThat(updated.result()).isEqualTo(Result.Updated);
        assertThat(client.get(request -> request.index(index).id("b1"), Book.class)
                        .source())
                .isEqualTo(new Book("Book 1", 12));
        assertThat(client.delete(request -> request.index(index).id("b1")).result())
                .isEqualTo(Result.Deleted);
        assertThat(client.delete(request -> request.index(index).id("never")).result())
                .isEqualTo(Result.NotFound);
        assertThat(client.get(request -> request.index(index).id("b1"), Book.class)
                        .found())
                .isFalse();
        client.indices().refresh(request -> request.index(index));
        assertThat(client.count(request -> request.index(index)).count()).isEqualTo(999);
    }
}
