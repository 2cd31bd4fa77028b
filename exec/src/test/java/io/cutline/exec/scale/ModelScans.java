package io.cutline.exec.scale;

import io.cutline.cluster.data.ModelGroups;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import io.cutline.cut.Cut;
import io.cutline.exec.admission.Admission;
import io.cutline.exec.admission.ColdStart;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.exchange.Exchange;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.exchange.Relay;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.simulation.SimNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One node's real exchange, relay and door, with a worker that only takes time. A few shards of each scan give a row, to be counted. */
final class ModelScans {
    static final int SHARDS_PER_ROW = 100;
    private static final long MEAN_SCAN_NANOS = 700_000;
    private static final int MEAN_KEY_BYTES = 1500;
    private static final Packed NO_ROWS = Packed.of(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(List.of()));

    record Fragment(String index, int sample, long nanos, byte[] keys) {}

    final Admission door;
    private final SmallMachine machine;
    private final MetadataView catalog;
    private final ModelGroups groups;
    private final ExchangeManager exchanges;
    private final Memory memory = Memory.ofNode(Long.MAX_VALUE);

    ModelScans(
            SmallMachine machine,
            Transport wire,
            PeerHealth health,
            MetadataView catalog,
            ModelGroups groups,
            Branching branching) {
        this.machine = machine;
        this.catalog = catalog;
        this.groups = groups;
        SimNode node = machine.process();
        door = new Admission(node.self(), 1, node, _ -> QueueDelay.NONE, ColdStart.over());

        exchanges = new ExchangeManager(health, node, catalog, branching, door::heard);
        wire.serve(WorkerCalls.SCAN, (_, request) -> work(request));
        wire.serve(WorkerCalls.BULK_SCAN, (_, request) -> work(request));
        node.serve(WorkerCalls.RELEASE, (_, _) -> CompletableFuture.completedFuture(Rpc.Empty.INSTANCE));
        new Relay(exchanges, this::work, node, memory::part, 1 << 20).serve();
    }

    private CompletableFuture<ScanReply> work(ScanRequest request) {
        if (request.fragment().isEmpty()) {
            return CompletableFuture.completedFuture(new ScanReply.Forgotten());
        }
        Fragment fragment = request.fragment().get().unpack(Fragment.class);
        Optional<IndexInfo> index = catalog.state().index(fragment.index());
        List<Long> rows = new ArrayList<>();
        List<ShardCursor> remaining = new ArrayList<>();
        List<ScanReply.Refusal> refusals = new ArrayList<>();
        for (ShardCursor cursor : request.cursors()) {
            Optional<Long> newest = index.flatMap(
                    known -> groups.newest(known.groupOf(cursor.shard()).id()));
            if (newest.isEmpty() || newest.get() < cursor.cutSeqNo()) {
                remaining.add(cursor);
                refusals.add(new ScanReply.Refusal(
                        cursor.shard(),
                        newest.isEmpty() ? ScanReply.Reason.NO_TRUSTED_REPLICA : ScanReply.Reason.BEHIND));
            } else if (cursor.shard() % SHARDS_PER_ROW == fragment.sample()) {
                rows.add((long) cursor.shard());
            }
        }
        machine.spend(fragment.nanos());
        Packed packed = rows.isEmpty()
                ? NO_ROWS
                : Packed.of(
                        Codec.of(ScanReply.Rows.class),
                        new ScanReply.Rows(List.of(new Batch(rows.size(), List.of(Vector.of(Type.BIGINT, rows))))));
        var work = new ScanReply.Work(rows.size(), fragment.nanos(), fragment.nanos(), QueueDelay.NONE);
        return CompletableFuture.completedFuture(new ScanReply.Page(packed, remaining, refusals, false, work));
    }

    /**
     * Scans every shard of the index at the cut, and says whether each row came exactly once.
     *
     * @param weight its keys and its work, as a multiple of the mean
     */
    CompletableFuture<Boolean> scan(IndexInfo index, Cut cut, double weight, RandomGenerator random) {
        var fragment = new Fragment(
                index.name(),
                random.nextInt(SHARDS_PER_ROW),
                (long) (weight * MEAN_SCAN_NANOS),
                new byte[(int) (weight * MEAN_KEY_BYTES)]);
        UUID id = new UUID(random.nextLong(), random.nextLong());
        return scan(
                id,
                index,
                0,
                index.settings().shards(),
                cut,
                fragment,
                index.name().hashCode());
    }

    /** The same, of the shards from one up to another. */
    CompletableFuture<Boolean> scan(UUID id, IndexInfo index, int from, int to, Cut cut, Fragment fragment, int shape) {
        long[] seqNos = cut.seqNos(index);
        var job = new ExchangeManager.Job(
                id,
                index,
                IntStream.range(from, to)
                        .mapToObj(shard -> ShardCursor.start(shard, seqNos[shard]))
                        .toList(),
                Packed.of(Codec.of(Fragment.class), fragment),
                false,
                shape,
                List.of(),
                Optional.empty(),
                false,
                0,
                List.of(),
                () -> 0);
        Exchange<Packed> exchange = exchanges.open(job, this::work, memory);
        return read(exchange, new ArrayList<>())
                .whenComplete((_, _) -> exchange.close())
                .thenApply(rows -> rows.stream()
                        .sorted()
                        .toList()
                        .equals(LongStream.range(from, to)
                                .filter(shard -> shard % SHARDS_PER_ROW == fragment.sample())
                                .boxed()
                                .toList()));
    }

    private static CompletableFuture<List<Long>> read(Exchange<Packed> exchange, List<Long> rows) {
        return exchange.next().thenCompose(page -> {
            page.ifPresent(some -> some.unpack(ScanReply.Rows.class)
                    .batches()
                    .forEach(batch -> Arrays.stream(((LongVector) batch.column(0)).values())
                            .forEach(rows::add)));
            return page.isEmpty() ? CompletableFuture.completedFuture(rows) : read(exchange, rows);
        });
    }
}
