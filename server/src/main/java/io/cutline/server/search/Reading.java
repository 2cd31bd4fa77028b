package io.cutline.server.search;

import com.google.common.base.Stopwatch;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.cut.ReadView;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NamedCut;
import io.cutline.server.http.Request;
import io.cutline.server.http.RequestSession;
import io.cutline.server.http.TreeSize;
import io.cutline.sql.CutReport;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** One request's session, in which all its statements read one cut. */
final class Reading implements AutoCloseable {
    private static final int ATTEMPTS = 5;

    /** Its tree, and the values that are made of that. */
    private static final long BYTES_PER_BYTE_OF_BODY = 8;

    private static final long LEAST_CHARGE = 32 << 10;

    interface Work<T> {
        T doIn(Reading reading) throws IOException;
    }

    /** The statements were made for aliases or mappings that are not the cut's. Nothing has been answered or changed. */
    private static final class Outdated extends RuntimeException {
        Outdated() {
            super(null, null, false, false);
        }
    }

    private final MetadataView catalog;
    private final Cuts cuts;
    private final Request request;
    private final RequestSession own;
    private Instant now = Instant.now();
    private final List<Targets> unchecked = new ArrayList<>();
    private final List<Targets> named = new ArrayList<>();
    private boolean mayBeginAgain = true;
    private Optional<CutReport> cut = Optional.empty();
    private Runnable checkpoint = () -> {};
    private long uncharged;

    private Reading(MetadataView catalog, Cuts cuts, Sessions sessions, Request request, Duration spent) {
        this.catalog = catalog;
        this.cuts = cuts;
        this.request = request;
        own = new RequestSession(sessions, request, spent);
    }

    /** The work is begun again if what it names changes before it has its cut. */
    static <T> T of(MetadataView catalog, Cuts cuts, Sessions sessions, Request request, Work<T> work) {
        Stopwatch time = Stopwatch.createStarted();
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            try (Reading reading = new Reading(catalog, cuts, sessions, request, time.elapsed())) {
                reading.own.takeOverBody(
                        Math.max(BYTES_PER_BYTE_OF_BODY * request.body().length, TreeSize.of(request.body())));
                reading.own.configure(request::param);
                if (attempt > 0) {
                    reading.set("cutline.freshness", "latest");
                }
                return Sql.chargingTo(reading::charge, () -> work.doIn(reading));
            } catch (Outdated _) {
                // The next cut is from after the change.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        throw ErrorCode.CUT_DOES_NOT_COVER.error(
                "an index, an alias or a field of the search has changed since its cut");
    }

    void set(String setting, String value) {
        own.session().set(setting, value);
    }

    /** The {@code now} of date math. */
    Instant now() {
        return now;
    }

    void setNow(Instant given) {
        now = given;
    }

    /** Empty until a statement has read an index. */
    Optional<CutReport> cut() {
        return cut;
    }

    /** For what is kept until the reply has been sent. */
    void charge(long bytes) {
        uncharged += bytes;
        if (uncharged >= LEAST_CHARGE) {
            long due = uncharged;
            uncharged = 0;
            own.charge(due);
        }
    }

    /** For work outside any statement. It ends early if the client goes, or the time runs out. */
    <T> T compute(Supplier<T> work) {
        own.checkpoint();
        return Effort.under(own::checkpoint, work);
    }

    /** After its last statement. */
    void beginAnswer() {
        own.beginAnswer();
    }

    /** If making it fails, what was charged meanwhile is left to the request's other work. */
    <T> T makeOrRefund(Supplier<T> maker) {
        long before = own.chargedBytes();
        try {
            return maker.get();
        } catch (CutlineException e) {
            own.charge(before - own.chargedBytes());
            throw e;
        }
    }

    /** Gives up if the client goes, or the request's time runs out. */
    void await(CompletableFuture<?> work, Duration lookEvery) {
        while (!work.thenApply(_ -> true)
                .completeOnTimeout(false, lookEvery.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            own.checkpoint();
        }
    }

    /** Throws if the statement whose rows are being read has been cancelled, or has run out of time. */
    void checkpoint() {
        checkpoint.run();
    }

    Targets targets(String names, boolean mayBeMissing, boolean mayBeNone) {
        Targets targets = Targets.in(catalog, state -> {
            Targets found = new Targets(names, mayBeMissing, request.caller(), state, askedCut());
            if (!mayBeNone) {
                requireMatches(names, found, state);
            }
            return found;
        });
        if (targets.indices().isEmpty() && askedCut().matches("[0-9]+")) {
            // No statement will read the cut, and so show that it had indices of these names.
            try (CutLease lease = cuts.recall(Long.parseLong(askedCut())).join()) {
                check(targets, lease.cut());
            }
        }
        if (targets.indices().isEmpty()
                && NamedCut.isName(askedCut())
                && NamedCut.readyAs(askedCut(), catalog.state()).isEmpty()) {
            throw NamedCut.notFound(askedCut());
        }
        if (targets.indices().isEmpty() && !mayBeNone) {
            throw ErrorCode.INDEX_NOT_FOUND.error("no such index [", names, "]");
        }
        unchecked.add(targets);
        named.add(targets);
        return targets;
    }

    /** Each pattern must match some index, be it one that is taken away. */
    private void requireMatches(String names, Targets found, ClusterState state) {
        List<String> called = found.indices().stream()
                .flatMap(index -> found.namesOf(index).stream())
                .toList();
        for (String name : names.split(",", -1)) {
            String pattern = name.replaceFirst("^-", "");
            boolean mayBeOfThePresent = name.startsWith("-") || !NamedCut.isName(askedCut());
            if (name.contains("*")
                    && called.stream().noneMatch(each -> Glob.matches(pattern, each))
                    && (!mayBeOfThePresent
                            || Targets.matching(pattern, state, request.caller())
                                    .isEmpty())) {
                throw ErrorCode.INDEX_NOT_FOUND.error("no such index [", pattern, "]");
            }
        }
    }

    boolean wasGivenACut() {
        return !askedCut().isEmpty();
    }

    private String askedCut() {
        return request.param("cut").orElse("");
    }

    void run(Job job) {
        run(List.of(job), (_, failure) -> {
            throw failure;
        });
    }

    /** Runs the jobs' rounds side by side. One that fails is run no further. */
    <J extends Job> void run(List<J> jobs, BiConsumer<J, CutlineException> onFailure) {
        Set<J> live = new LinkedHashSet<>(jobs);
        BiConsumer<J, Runnable> asPartOf = (job, work) -> {
            try {
                unlessAnIndexHasGone(() -> {
                    work.run();
                    return null;
                });
            } catch (CutlineException e) {
                if (live.remove(job)) {
                    onFailure.accept(job, e);
                }
            }
        };
        while (!live.isEmpty()) {
            List<Running<J>> round = new ArrayList<>();
            List.copyOf(live)
                    .forEach(job -> asPartOf.accept(
                            job,
                            () -> compute(job::nextRound)
                                    .forEach(step -> round.add(prepare(job, step, round.size())))));
            round.removeIf(running -> !live.contains(running.job()));
            live.retainAll(round.stream().map(Running::job).toList());
            if (!round.isEmpty()) {
                Iterator<Result> results = unlessAnIndexHasGone(() -> own.session()
                        .executeTogether(round.stream().map(Running::call).toList()));
                round.forEach(running -> asPartOf.accept(running.job(), () -> read(results.next(), running.step())));
            }
        }
    }

    /** For work that is about to change something, and so cannot be begun again. */
    void commit() {
        mayBeginAgain = false;
    }

    private <T> T unlessAnIndexHasGone(Supplier<T> work) {
        try {
            return work.get();
        } catch (CutlineException | CompletionException e) {
            if (mayBeginAgain
                    && named.stream()
                            .flatMap(targets -> targets.indices().stream())
                            .anyMatch(this::hasGone)) {
                throw new Outdated();
            }
            throw e;
        }
    }

    private boolean hasGone(IndexInfo index) {
        return catalog.state()
                .index(index.name())
                .filter(now -> now.uuid().equals(index.uuid()))
                .isEmpty();
    }

    private record Running<J>(J job, Step step, Session.Call call) {}

    private <J> Running<J> prepare(J job, Step step, int place) {
        charge(Sql.BYTES_PER_CHARACTER * step.sql().size());
        Session.Call call = step.sql().prepareIn(own.session());
        own.keep(place, call.statement());
        return new Running<>(job, step, call);
    }

    private void read(Result result, Step step) {
        try (result) {
            cut = cut.or(result::cut);
            cut.map(CutReport::cut).ifPresent(this::checkTargets);
            checkpoint = result::checkpoint;
            result.outlastRows();
            for (Optional<Batch> next = result.next(); next.isPresent(); next = result.next()) {
                Batch batch = next.get();
                Effort.under(checkpoint, () -> {
                    for (int row = 0; row < batch.rows(); row++) {
                        step.reader().accept(rowOf(batch, row));
                    }
                });
            }
            step.finisher().run();
        } finally {
            checkpoint = () -> {};
        }
    }

    private static List<Object> rowOf(Batch batch, int row) {
        List<Object> values = new ArrayList<>(batch.columns().size());
        batch.columns().forEach(column -> values.add(column.get(row)));
        return values;
    }

    private void checkTargets(Cut taken) {
        unchecked.forEach(targets -> check(targets, taken));
        unchecked.clear();
    }

    private void check(Targets targets, Cut taken) {
        // Until an upgrade is finished, a cut does not say which state is sure to have its fields.
        boolean mayHaveMoreFields = taken.postedVersion() == 0 && taken.name().isEmpty() && targets.missesAField();
        ClusterState state = mayHaveMoreFields
                ? catalog.syncWhileLeased().join()
                : ReadView.at(taken, catalog, CompletableFuture::join).state();
        boolean hasOwnNames = NamedCut.isName(askedCut()) || targets.areNamedSoIn(taken, state);
        if (!targets.holdAt(taken, state) || !(hasOwnNames || targets.wereNamedSoAt(taken, catalog.formerNames()))) {
            throw new Outdated();
        }
    }

    @Override
    public void close() {
        own.close();
    }
}
