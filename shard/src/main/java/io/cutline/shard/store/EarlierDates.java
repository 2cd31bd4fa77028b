package io.cutline.shard.store;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.wire.WireLevel;
import io.cutline.shard.Lookup;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Scanner;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.RereadDates;
import io.cutline.shard.part.MappingHistory;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes replicas agree on the dates of rows from below wire level 8, which each read by its own JDK's time zone rules. First one JDK's rules
 * are pinned in the shard's log, and from then on every replica reads sources by those. Then each compares the dates that it serves with
 * that reading, once, and has each document that differs written again. That takes the usual path, so every cache and numbering follows.
 * It works on one shard at a time. An earlier build also guessed an ambiguous date by its JDK, so all its shards are compared.
 * Until then, and at older cuts, a read {@linkplain #findDoubtful looks for itself}. See journal/bugs/356-earlier-dates-differ-by-jdk.md.
 */
public final class EarlierDates {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierDates.class);
    private static final Pattern NAMES_A_ZONE = Pattern.compile("[zvV]");
    private static final int PINS_SINCE = 9;
    private static final int MOST_REWRITES_AT_ONCE = 1000;
    private static final int MOST_BYTES_AT_ONCE = 1 << 20;

    /** A shard rests after each step, while its replica applies what that has logged, and for longer after one that failed. */
    private static final Duration REST = Duration.ofSeconds(2);

    private static final Duration REST_AFTER_FAILURE = Duration.ofMinutes(1);

    /** Sends writes to a shard's log, through its leader. */
    public interface Log {
        CompletableFuture<List<WriteResult>> append(UUID index, int shard, List<Write> writes);
    }

    private final ShardStore store;
    private final Collection<LuceneShard> shards;
    private final Background background;

    private volatile Optional<Log> log = Optional.empty();

    /** These two are for {@link #tick} alone. */
    private final Map<LuceneShard, Work> works = new HashMap<>();

    private CompletableFuture<?> underWay = CompletableFuture.completedFuture(null);

    private static final class Work {
        /** The documents that the present mapping does not take. */
        final Set<String> refused = ConcurrentHashMap.newKeySet();

        volatile long dueNanos;

        Work(long dueNanos) {
            this.dueNanos = dueNanos;
        }
    }

    EarlierDates(ShardStore store, Collection<LuceneShard> shards, Background background) {
        this.store = store;
        this.shards = shards;
        this.background = background;
    }

    /** Until then it does nothing. */
    public void logThrough(Log through) {
        log = Optional.of(through);
    }

    /** Once a second. */
    void tick() {
        if (log.isEmpty() || !WireLevel.allows(PINS_SINCE) || !underWay.isDone()) {
            return;
        }
        long now = background.nanoTime();
        works.keySet().removeIf(shard -> shard.isClosed() || !isUnsettled(shard));
        shards.stream()
                .filter(shard -> !shard.isClosed() && isUnsettled(shard))
                .forEach(shard -> works.computeIfAbsent(shard, _ -> new Work(now)));
        works.entrySet().stream()
                .filter(each -> now - each.getValue().dueNanos >= 0)
                .min(Comparator.comparingLong(each -> each.getValue().dueNanos - now))
                .ifPresent(each -> underWay = begin(each.getKey(), each.getValue()));
    }

    private static boolean isUnsettled(LuceneShard shard) {
        return shard.maxSeqNo() >= 0 && shard.history().datesAgreeFrom() == MappingHistory.NOT_YET;
    }

    private CompletableFuture<?> begin(LuceneShard shard, Work work) {
        return CompletableFuture.supplyAsync(() -> step(shard, work), background::merge)
                .thenCompose(logged -> logged)
                .whenComplete((_, failure) -> {
                    work.dueNanos = background.nanoTime() + (failure == null ? REST : REST_AFTER_FAILURE).toNanos();
                    if (failure != null && !shard.isClosed()) {
                        LOG.info(
                                "The earlier dates of {} will be compared later: {}",
                                nameOf(shard),
                                failure.toString());
                    }
                });
    }

    private CompletableFuture<?> step(LuceneShard shard, Work work) {
        MappingHistory history = shard.history();
        // A second pin changes nothing, but its entry brings the mapping to a shard that has just opened.
        if (history.pinnedZones().isEmpty() || !history.hasMapping()) {
            return append(
                    shard, List.of(new Write.PinZones(PinnedZones.ofThisJdk().encoded())));
        }
        try {
            long seqNo = shard.maxSeqNo();
            List<Write> rewrites = rewritesOfDiffering(shard, seqNo, work.refused);
            if (rewrites.isEmpty()) {
                // Reads go on looking for a document that could not be written again.
                shard.commitDatesAgreeFrom(work.refused.isEmpty() ? seqNo : MappingHistory.NOT_YET - 1);
                return CompletableFuture.completedFuture(null);
            }
            return append(shard, rewrites).thenAccept(results -> note(shard, rewrites, results, work.refused));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<List<WriteResult>> append(LuceneShard shard, List<Write> writes) {
        return log.orElseThrow()
                .append(shard.settings().index(), shard.settings().shard(), writes);
    }

    private static void note(LuceneShard shard, List<Write> rewrites, List<WriteResult> results, Set<String> refused) {
        for (int i = 0; i < results.size(); i++) {
            String id = rewrites.get(i).id();
            if (results.get(i) instanceof WriteResult.Failed(ErrorCode code, String why)
                    && code != ErrorCode.VERSION_CONFLICT
                    && code != ErrorCode.OVERLOADED) {
                refused.add(id);
                LOG.warn(
                        "Replicas of {} may differ on a date of [{}] until it is written again: {}",
                        nameOf(shard),
                        id,
                        why);
            }
        }
        long written =
                results.stream().filter(WriteResult.Applied.class::isInstance).count();
        if (written > 0) {
            LOG.info(
                    "Wrote {} documents of {} again, whose dates went by other time zone rules",
                    written,
                    nameOf(shard));
        }
    }

    private static String nameOf(LuceneShard shard) {
        return "shard " + shard.settings().shard() + " of index "
                + shard.settings().index();
    }

    /** Each keeps its document's source and version, and fails if that has changed meanwhile. None only if none differs. */
    private List<Write> rewritesOfDiffering(LuceneShard shard, long seqNo, Set<String> refused) throws IOException {
        if (!(shard.openReader(seqNo) instanceof Shard.Opened.Ready(ShardReader reader))) {
            throw new IOException("it cannot be read now");
        }
        Set<String> ids = new LinkedHashSet<>();
        try (reader) {
            for (Mapping.Field field : shard.history().mapping().fields()) {
                if (RereadDates.holdsDates(field)) {
                    store.scanner(
                                    shard.settings().index(),
                                    idsThatDiffer(
                                            field, RereadDates.of(field, false).column()))
                            .scan(reader, -1, (rows, _) -> {
                                for (int row = 0; row < rows.rows() && ids.size() < MOST_REWRITES_AT_ONCE; row++) {
                                    String id = (String) rows.column(0).get(row);
                                    if (!refused.contains(id)) {
                                        ids.add(id);
                                    }
                                }
                                return ids.size() < MOST_REWRITES_AT_ONCE;
                            });
                }
            }
        }
        List<Write> rewrites = new ArrayList<>();
        long bytes = 0;
        for (String id : ids) {
            if (bytes < MOST_BYTES_AT_ONCE
                    && shard.get(id) instanceof Lookup.Found(Version version, byte[] source)
                    && version.seqNo() <= reader.seqNo()) {
                bytes += source.length;
                rewrites.add(new Write.Index(
                        id,
                        source,
                        Optional.of(new Write.Expected(version.seqNo(), version.term())),
                        Optional.of(new Write.External(version.number(), true)),
                        Write.ENDLESS_ROUND));
            }
        }
        if (rewrites.isEmpty() && !ids.isEmpty()) {
            throw new IOException("its documents changed meanwhile");
        }
        return rewrites;
    }

    /** As {@link ShardStore#findDoubtfulDate}. Before any rules are pinned, only the shipped ones are the same on all replicas. */
    static Optional<String> findDoubtful(PartsReader reader, Column column, Function<ScanSpec, Scanner> scanners) {
        MappingHistory history = reader.history().orElse(null);
        if (history == null || history.datesAgreeFrom() <= reader.seqNo()) {
            return Optional.empty();
        }
        Mapping.Field field = Mapping.Field.of(column);
        Column reread = RereadDates.of(field, history.pinnedZones().isEmpty()).column();
        if ((history.shippedZonesFrom() == 0 && !mayHaveBeenGuessed(field))
                || history.agreesAt(reread, reader.seqNo())) {
            return Optional.empty();
        }
        List<String> ids = new ArrayList<>();
        scanners.apply(idsThatDiffer(field, reread)).scan(reader, -1, (rows, _) -> {
            if (rows.rows() > 0) {
                ids.add((String) rows.column(0).get(0));
            }
            return ids.isEmpty();
        });
        if (ids.isEmpty()) {
            history.noteAgreeing(reread, reader.seqNo(), reader.newestSeqNo());
        }
        return ids.stream().findFirst();
    }

    /** To look at every other field too would hold up the first queries after each upgrade. */
    private static boolean mayHaveBeenGuessed(Mapping.Field field) {
        return field.has(FieldOption.NULL_VALUE)
                || NAMES_A_ZONE
                        .matcher(field.options().getOrDefault(FieldOption.FORMAT, ""))
                        .find();
    }

    private static ScanSpec idsThatDiffer(Mapping.Field field, Column reread) {
        Column served = field.column();
        Expr areEqual = Exprs.call(
                Op.NOT_DISTINCT, Type.BOOLEAN, new Expr.Ref(1, served.type()), new Expr.Ref(2, reread.type()));
        return new ScanSpec(
                List.of(Column.ID.in(field.nesting()), served, reread), Exprs.not(areEqual), List.of(), List.of(0));
    }
}
