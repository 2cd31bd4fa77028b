import java.util.Arrays;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.connector.opensearch.sink.Opensearch2SinkBuilder;
import org.apache.flink.connector.opensearch.sink.RequestIndexer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.http.HttpHost;
import org.opensearch.action.delete.DeleteRequest;
import org.opensearch.action.index.IndexRequest;
import org.opensearch.action.update.UpdateRequest;

/** Feeds 12,000 events to the nodes given, into four daily indices that do not exist. The sink has its defaults, and the job is never restarted. */
public final class FlinkFeed {
    public static void main(String[] addresses) throws Exception {
        var flink = StreamExecutionEnvironment.createLocalEnvironment(1);
        var events = new DataGeneratorSource<>(n -> n, 12_000, RateLimiterStrategy.perSecond(2000), Types.LONG);
        flink.fromSource(events, WatermarkStrategy.noWatermarks(), "events")
                .sinkTo(new Opensearch2SinkBuilder<Long>()
                        .setHosts(Arrays.stream(addresses).map(HttpHost::create).toArray(HttpHost[]::new))
                        .<Long>setEmitter((n, _, sink) -> emit(n, sink))
                        .build());
        flink.execute();
        System.exit(0);
    }

    /** Every second event is then marked as paid, and every tenth is deleted. */
    private static void emit(long n, RequestIndexer sink) {
        String index = "events-" + n / 3000;
        String id = Long.toString(n);
        sink.add(new IndexRequest(index).id(id).source(Map.of("n", n)));
        if (n % 2 == 0) {
            sink.add(new UpdateRequest(index, id).doc(Map.of("paid", true)).upsert(Map.of("n", -1)));
        }
        if (n % 10 == 0) {
            sink.add(new DeleteRequest(index, id));
        }
    }
}
