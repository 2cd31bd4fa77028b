package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.Memory;
import io.cutline.exec.exchange.Exchange;
import io.cutline.exec.exchange.ExchangeManager;
import io.cutline.exec.task.ByNumbers;
import io.cutline.exec.task.Fragment;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ProgramCall;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.Worker;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.numbering.ClassShape;
import io.cutline.shard.numbering.ClassSummary;
import io.cutline.shard.numbering.MergedSummary;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the summaries of all an origin's shards at one cut. It is a scan like any, with its choice of replicas, hedges and relays. */
record SummaryRound(MetadataView catalog, ExchangeManager exchanges, Worker worker, Supplier<Memory> accounts) {
    private static final Logger LOG = LoggerFactory.getLogger(SummaryRound.class);

    /**
     * It blocks. Empty if any shard has no summary. An error is left for the queries' own scans to meet.
     *
     * @param at names the origin and the cut
     * @param read are checked for values that do not fit
     */
    Optional<MergedSummary> run(SummaryHolder.Question at, List<ClassShape> shapes, List<Column> read) {
        Optional<IndexInfo> index = catalog.state()
                .index(at.index(), at.target().index())
                .filter(known -> known.epoch() == at.target().epoch());
        try (Memory memory = accounts.get()) {
            return index.flatMap(known -> gather(job(known, at, fragment(at, shapes, read), memory), memory))
                    .map(MergedSummary::new);
        } catch (CutlineException | CompletionException e) {
            LOG.debug("Could not fetch the summaries of {}", at.index(), e);
            return Optional.empty();
        }
    }

    /** It selects from no shard, so that a node which gives no summary, such as one of an earlier build, does next to nothing. */
    private static Fragment fragment(SummaryHolder.Question at, List<ClassShape> shapes, List<Column> read) {
        var asked = new ByNumbers.Select(at.key(), Optional.of(new Pipeline.Shards(0, 0)), false, shapes);
        return new Fragment(
                Fragment.Goal.ROWS,
                at.target(),
                new ScanSpec(read, Expr.TRUE, List.of(), List.of()),
                List.of(),
                Map.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                Map.of(),
                Optional.of(asked),
                0);
    }

    private ExchangeManager.Job job(IndexInfo index, SummaryHolder.Question at, Fragment fragment, Memory memory) {
        List<ShardCursor> cursors = IntStream.range(0, at.seqNos().length)
                .mapToObj(shard -> ShardCursor.start(shard, at.seqNos()[shard]))
                .toList();
        return new ExchangeManager.Job(
                exchanges.newScanId(),
                index,
                cursors,
                ProgramCall.pack(fragment, memory),
                false,
                fragment.shape(),
                List.of(),
                Optional.empty(),
                false,
                0,
                List.of(),
                () -> 0);
    }

    private Optional<List<ClassSummary>> gather(ExchangeManager.Job job, Memory memory) {
        List<ClassSummary> parts = new ArrayList<>();
        try (Exchange<Packed> exchange = exchanges.open(job, worker::start, memory)) {
            for (Optional<Packed> page = next(exchange); page.isPresent(); page = next(exchange)) {
                for (Selection selection :
                        page.get().unpack(ScanReply.Rows.class).selections()) {
                    memory.add(ScanReply.Rows.bytesOf(selection));
                    selection.summary().ifPresent(parts::add);
                }
            }
        }
        int shards = parts.stream().mapToInt(part -> part.shards().length).sum();
        return shards == job.cursors().size() ? Optional.of(parts) : Optional.empty();
    }

    private static Optional<Packed> next(Exchange<Packed> exchange) {
        return CpuScheduler.await(exchange.next());
    }
}
