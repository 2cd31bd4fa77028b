package io.cutline.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DoubtsTest {
    private final Dataset data = new Dataset(Profile.SMALL, 1);
    private final Map<String, RestClient.Response> answers =
            new ConcurrentHashMap<>(Map.of("/", new RestClient.Response(200, "{}")));
    private final Queue<String> applied = new ConcurrentLinkedQueue<>();
    private HttpServer node;
    private Router router;
    private Doubts doubts;

    @BeforeEach
    void start() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", exchange -> {
            RestClient.Response answer = answers.get(exchange.getRequestURI().getPath());
            exchange.sendResponseHeaders(answer.status(), 0);
            exchange.getResponseBody().write(answer.body().getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        node.start();
        router = new Router(
                List.of(new Node("n0", 0, "", "localhost:" + node.getAddress().getPort(), null)));
        doubts = new Doubts(router, (write, shard, seqNo) -> applied.add(write.id() + " at " + shard + ":" + seqNo));
    }

    @AfterEach
    void stop() {
        router.close();
        node.stop(0);
    }

    @Test
    void onlyWritesThatAGetShowsEnterTheHistory() {
        doubt(order(1), found(order(1)));
        doubt(order(2).with("amount_cents", -1), found(order(2)));
        doubt(order(3), new RestClient.Response(404, "{\"found\": false}"));
        doubt(Write.delete(Table.ORDERS, 4), new RestClient.Response(404, "{\"_shard\": 1, \"_seq_no\": 8}"));
        doubt(Write.delete(Table.ORDERS, 5), found(order(5)));

        doubts.resolve();

        assertThat(applied).containsExactlyInAnyOrder("1 at 3:40", "4 at 1:8");
    }

    @Test
    void aWriteThatIsAppliedLateIsStillFound() {
        doubt(order(1), new RestClient.Response(503, "{}"));
        assertThat(doubts.lookUp()).isFalse();
        answers.put(order(1).path(), new RestClient.Response(404, "{}"));
        assertThat(doubts.lookUp()).isTrue();
        answers.put(order(1).path(), found(order(1)));

        doubts.resolve();

        assertThat(applied).containsExactly("1 at 3:40");
    }

    @Test
    void aRoundThatAFaultCutShortIsRepeatedBeforeADeleteIsForgotten() {
        Write delete = Write.delete(Table.ORDERS, 4);
        long dueNanos = System.nanoTime() + Duration.ofMinutes(3).toNanos();
        doubt(delete, new RestClient.Response(503, "{}"));
        doubts.lookUpIfDue(dueNanos);
        answers.put(delete.path(), new RestClient.Response(404, "{\"_shard\": 1, \"_seq_no\": 8}"));
        doubts.lookUpIfDue(dueNanos + Duration.ofSeconds(5).toNanos());

        assertThat(applied).containsExactly("4 at 1:8");
    }

    private void doubt(Write write, RestClient.Response answer) {
        doubts.add(write);
        answers.put(write.path(), answer);
    }

    private Write order(int id) {
        return data.document(Table.ORDERS, id);
    }

    private static RestClient.Response found(Write stored) {
        return new RestClient.Response(200, "{\"_shard\": 3, \"_seq_no\": 40, \"_source\": " + stored.source() + "}");
    }
}
