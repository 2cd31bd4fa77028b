package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.cut.Cuts;
import io.cutline.cut.ReadView;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.ViewChange;
import io.cutline.sql.Session;
import io.cutline.sql.ViewStore;
import io.cutline.sql.parse.Statement;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A session's transaction, and the cuts that it reads at. Outside one, each statement is a transaction of its own. */
final class Transaction {
    private enum State {
        NONE,
        /** Begun by the protocol. A failure ends it. */
        IMPLICIT,
        EXPLICIT,
        FAILED
    }

    private final SqlService.Host host;
    private final Settings settings;
    private final LongConsumer chargeSettings;
    private final PendingViews views;
    private State state = State.NONE;
    private Instant began;
    private boolean hasQueried;
    private HeldCut held;
    private boolean borrowsCut;
    private boolean borrowsViews;

    /** Null outside a transaction. */
    private Savepoints savepoints;

    private long newestCut;
    private long number;

    /** @param chargeSettings is told what the settings are about to take in all, and throws if they may not */
    Transaction(SqlService.Host host, Settings settings, ViewStore store, LongConsumer chargeSettings) {
        this.views = new PendingViews(host, store);
        this.chargeSettings = chargeSettings;
        this.host = host;
        this.settings = settings;
    }

    Session.Status status() {
        return switch (state) {
            case NONE, IMPLICIT -> Session.Status.IDLE;
            case EXPLICIT -> Session.Status.IN_TRANSACTION;
            case FAILED -> Session.Status.FAILED;
        };
    }

    /** An implicit transaction becomes this one. A second BEGIN changes nothing. */
    void begin() {
        beginImplicit();
        if (state == State.IMPLICIT) {
            state = State.EXPLICIT;
        }
    }

    void beginImplicit() {
        if (state == State.NONE) {
            state = State.IMPLICIT;
            began = host.clock().instant();
            hasQueried = false;
            savepoints = new Savepoints(settings);
            settings.begin();
        }
    }

    void endImplicit() {
        if (state == State.IMPLICIT) {
            end(true);
        } else if (state == State.NONE) {
            number++;
        }
    }

    /** Changes when a transaction ends, even one in which statements were only prepared. */
    long number() {
        return number;
    }

    /** Returns whether it committed, which a failed one cannot. It has ended even if its views cannot be saved, and this throws. */
    boolean end(boolean commit) {
        boolean committed = commit && state != State.FAILED;
        if (state != State.NONE) {
            if (!committed) {
                savepoints.rollBackAll();
            }
            savepoints = null;
            settings.end();
        }
        state = State.NONE;
        number++;
        if (!borrowsViews) {
            host.aliases().forgetViews();
        }
        dropCut();
        views.dropRolledBack();
        views.commit();
        return committed;
    }

    /** Others see them once it has committed. */
    void changeViews(String sql, List<ViewChange> changes) {
        views.add(sql, changes, innermost());
        if (state == State.NONE) {
            views.commit();
        } else {
            chargeSettings.accept(settingBytes());
        }
    }

    void fail() {
        if (state == State.IMPLICIT) {
            end(false);
        } else if (state == State.EXPLICIT) {
            state = State.FAILED;
            savepoints.fail();
            // After a rollback to a savepoint, it must go on reading at the same cut.
            if (savepoints.isEmpty()) {
                dropCut();
            }
        }
    }

    /** Whether it outlasts the statement, as an implicit one may. */
    boolean isOpen() {
        return state != State.NONE;
    }

    Session.Subtransaction innermost() {
        return savepoints == null ? () -> false : savepoints.innermost();
    }

    /** What the settings take, with the values that a rollback would bring back and the views that have yet to be saved. */
    long settingBytes() {
        return settings.sizeInBytes() + views.sizeInBytes() + (savepoints == null ? 0 : savepoints.sizeInBytes());
    }

    void savepoint(String name) {
        requireBlock("SAVEPOINT");
        savepoints.add(name);
        try {
            chargeSettings.accept(settingBytes());
        } catch (RuntimeException e) {
            savepoints.release(name);
            throw e;
        }
    }

    void release(String name) {
        requireBlock("RELEASE SAVEPOINT");
        savepoints.release(name);
    }

    void rollBackTo(String name) {
        requireBlock("ROLLBACK TO SAVEPOINT");
        savepoints.rollBackTo(name);
        views.dropRolledBack();
        state = State.EXPLICIT;
    }

    void requireBlock(String statement) {
        if (status() == Session.Status.IDLE) {
            throw ErrorCode.NO_TRANSACTION.error(statement, " can only be used in transaction blocks");
        }
    }

    void requireNotFailed() {
        if (state == State.FAILED) {
            throw ErrorCode.IN_FAILED_TRANSACTION.error(
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    /** Changes a setting. The isolation level is fixed once a query has relied on it. */
    void assign(Statement.Assign assign) {
        boolean ofTransaction = Setting.isOfTransaction(assign.name());
        if (state == State.NONE && (assign.local() || ofTransaction)) {
            return;
        }
        if (assign.value() != null) {
            chargeSettings.accept(settingBytes() + Settings.sizeOf(assign.name(), assign.value()));
        }
        String isolation = settings.get(Setting.TRANSACTION_ISOLATION);
        settings.set(assign.name(), assign.value(), assign.local() || ofTransaction);
        if (ofTransaction
                && (hasQueried || !savepoints.isEmpty())
                && !isolation.equals(settings.get(Setting.TRANSACTION_ISOLATION))) {
            throw ErrorCode.ACTIVE_TRANSACTION.error(
                    "SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint");
        }
    }

    /** The value of {@code now()}. */
    Instant startTime() {
        return state == State.NONE ? host.clock().instant() : began;
    }

    /** Whether it will keep the next cut that it takes. */
    boolean isYetToHoldCut() {
        return held == null && isRepeatable();
    }

    private boolean isRepeatable() {
        return state != State.NONE
                && !settings.get(Setting.TRANSACTION_ISOLATION).startsWith("read ");
    }

    /** For a statement that reads views and no index. They will be held, and so must not be older than the rows that are read later. */
    void holdCutForViews(Optional<String> commentedKey, CancellationToken watch) {
        if (isYetToHoldCut()
                && settings.get(Setting.CUT).isEmpty()
                && host.catalog().state().indices().values().stream().anyMatch(IndexInfo::open)) {
            take(List.of(), 0, commentedKey, watch).close();
        }
    }

    /** A cut that covers these indices, from after that version of the metadata. Unless it is named, the connection has read no newer. */
    Snapshot snapshot(
            List<IndexInfo> indices, long leastVersion, Optional<String> commentedKey, CancellationToken watch) {
        hasQueried = true;
        return indices.isEmpty() ? Snapshot.NONE : take(indices, leastVersion, commentedKey, watch);
    }

    private Snapshot take(
            List<IndexInfo> indices, long leastVersion, Optional<String> commentedKey, CancellationToken watch) {
        indices.forEach(IndexInfo::requireWhole);
        String asked = settings.get(Setting.CUT);
        long minCut = Long.parseLong(settings.get(Setting.MIN_CUT));
        Cuts.Wanted wanted = wanted(indices, minCut, leastVersion);
        if (held != null) {
            if (!asked.isEmpty() && !new AskedCut(asked).means(held.cut())) {
                throw ErrorCode.ACTIVE_TRANSACTION.error(
                        "cutline.cut names cut ", asked, ", but the transaction already holds cut ", held.id());
            }
            return held.read(wanted);
        }
        // Only a cut that the client has asked for, by its id, its name or a key, may be older than the connection's
        // last. Any other must do for this.
        Cuts.Wanted onwards = wanted(indices, Math.max(newestCut, minCut), leastVersion);
        boolean holds = isYetToHoldCut();
        Optional<CutLease> given = asked.isEmpty()
                ? leaseByKey(commentedKey, onwards, watch)
                : Optional.of(new AskedCut(asked).lease(indices, host, watch));
        if (given.isPresent()) {
            HeldCut recalled =
                    new HeldCut(given.get(), 0, asked.isEmpty() ? "the key's cut " : "cut ", host.scheduler());
            if (AskedCut.isOfThisHistory(recalled.cut(), host.catalog().state())) {
                advanceTo(recalled.id());
            }
            if (!holds) {
                try (recalled) {
                    return recalled.read(wanted);
                }
            }
            held = recalled;
        } else {
            CutLease lease = holds
                    ? leaseToHold(onwards, watch)
                    : watch.await(host.cuts().acquire(onwards));
            newestCut = lease.cut().id();
            if (!holds) {
                return new Snapshot(lease, indices, lease::close);
            }
            held = new HeldCut(lease, wanted.leastId(), "the transaction's cut ", host.scheduler());
        }
        return held.read(wanted);
    }

    /** Passes over a cut that may be from either side of a change to some index's names. That index could be read by neither meaning. */
    private CutLease leaseToHold(Cuts.Wanted wanted, CancellationToken watch) {
        CutLease lease = watch.await(host.cuts().acquire(wanted));
        OptionalLong straddled;
        try {
            straddled = ReadView.at(lease.cut(), host.catalog(), watch::await).straddledVersion();
        } catch (RuntimeException e) {
            lease.close();
            throw e;
        }
        if (straddled.isEmpty()) {
            return lease;
        }
        lease.close();
        return leaseToHold(
                new Cuts.Wanted(
                        wanted.indices(),
                        wanted.leastId(),
                        wanted.latest(),
                        wanted.maxStaleness(),
                        straddled.getAsLong()),
                watch);
    }

    private Cuts.Wanted wanted(List<IndexInfo> indices, long leastId, long leastVersion) {
        boolean latest = settings.get(Setting.FRESHNESS).equals("latest");
        return new Cuts.Wanted(indices, leastId, latest, settings.duration(Setting.MAX_STALENESS), leastVersion);
    }

    /** The key that the client has given, in a comment or as a setting. */
    private OptionalLong ownKey(Optional<String> commented) {
        String named = commented.orElseGet(() -> settings.get(Setting.CUT_KEY));
        return named.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Limit.Resource.CUT_KEY.parse(named));
    }

    /** A role's key yields to a statement that asks for a newer cut, since its client may not know of that key. */
    private Optional<Long> keyOfRole() {
        return host.caller()
                .limit(Limit.Resource.CUT_KEY)
                .filter(_ -> !settings.get(Setting.FRESHNESS).equals("latest")
                        && settings.get(Setting.MIN_CUT).equals("0")
                        && settings.duration(Setting.MAX_STALENESS)
                                        .compareTo(CutKeyVotes.lifeOf(settings.duration(Setting.CUT_WINDOW)))
                                >= 0)
                .map(Limit::value);
    }

    /** Empty if there is no key, or only a role's whose cut will not do. */
    private Optional<CutLease> leaseByKey(Optional<String> commented, Cuts.Wanted wanted, CancellationToken watch) {
        OptionalLong own = ownKey(commented);
        Optional<Long> key = own.isPresent() ? Optional.of(own.getAsLong()) : keyOfRole();
        if (key.isEmpty()) {
            return Optional.empty();
        }
        try (CutLease proposed = watch.await(host.cuts().acquire(wanted))) {
            long id = watch.await(host.cutKeys()
                    .agree(
                            host.caller().name(),
                            key.get(),
                            settings.duration(Setting.CUT_WINDOW),
                            proposed.cut().id(),
                            () -> newestCutOf(wanted.indices())));
            CutLease lease = watch.await(host.cuts().recall(id));
            long ageMillis = lease.ageMillis();
            boolean isStale = id < proposed.cut().id()
                    && ageMillis > wanted.maxStaleness().toMillis();
            if (own.isEmpty()
                    && id < proposed.cut().id()
                    && (isStale || !willDo(lease.cut(), wanted) || lacksLaterNames(lease.cut(), proposed.cut()))) {
                lease.close();
                return Optional.empty();
            } else if (isStale) {
                lease.close();
                throw ErrorCode.CUT_DOES_NOT_COVER.error(
                        "the key's cut is ",
                        ageMillis,
                        " ms old, and cutline.max_staleness is ",
                        wanted.maxStaleness().toMillis(),
                        " ms");
            }
            return Optional.of(lease);
        }
    }

    private static boolean willDo(Cut cut, Cuts.Wanted wanted) {
        return cut.id() >= wanted.leastId()
                && cut.metadataVersion() >= wanted.leastVersion()
                && wanted.indices().stream().allMatch(cut::covers);
    }

    /** A transaction that will hold its cut may go on to read any index or alias that a cut of its own would have. */
    private boolean lacksLaterNames(Cut ofKey, Cut own) {
        return isYetToHoldCut()
                && host.catalog().state().indices().values().stream()
                        .filter(own::covers)
                        .anyMatch(index ->
                                !ofKey.covers(index) || ofKey.metadataVersion() < ReadView.leastVersion(index, true));
    }

    private long newestCutOf(List<IndexInfo> indices) {
        return indices.isEmpty()
                ? newestCuts(host.catalog().state().indices().values()).max().orElse(0)
                : newestCuts(indices).min().orElse(0);
    }

    private LongStream newestCuts(Collection<IndexInfo> indices) {
        return indices.stream()
                .mapToLong(index -> host.cuts()
                        .standingOf(index)
                        .newest()
                        .map(Cuts.Age::cutId)
                        .orElse(0L));
    }

    /** The id of the cut that it holds, or would read now. */
    long exportCut(Optional<String> commentedKey, CancellationToken watch) {
        hasQueried = true;
        try (Snapshot snapshot = take(List.of(), 0, commentedKey, watch)) {
            return snapshot.cut().id();
        }
    }

    void importCut(String id, CancellationToken watch) {
        requireBlock("SET TRANSACTION SNAPSHOT");
        if (hasQueried || !savepoints.isEmpty()) {
            throw ErrorCode.ACTIVE_TRANSACTION.error(
                    "SET TRANSACTION SNAPSHOT must be called before any query or savepoint");
        } else if (!isRepeatable()) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ");
        } else if (id.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error("invalid snapshot identifier");
        }
        assign(new Statement.Assign(Setting.CUT.key, id, true));
        exportCut(Optional.empty(), watch);
    }

    /**
     * For a statement that has its cut, and a state from after that. If reads are repeatable, it holds the views, and with a cut the
     * aliases, until {@link #dropCut}. Returns whether they are.
     */
    boolean holdNames() {
        if (held != null) {
            host.aliases().hold();
        } else if (isRepeatable()) {
            host.aliases().holdViews();
        }
        return held != null || isRepeatable();
    }

    /** For a statement that will run. If reads are repeatable, its fields, its views and those that are held stay as they are to the end. */
    void keepMeaningOf(Compiled statement) {
        if (held != null || isRepeatable()) {
            host.aliases().keepViews(statement.views());
        }
        if (held != null) {
            host.aliases().keepFields(statement.indices());
        }
    }

    long leastCut() {
        return newestCut;
    }

    void advanceTo(long cutId) {
        newestCut = Math.max(newestCut, cutId);
    }

    /** Makes the next cut newer than any so far. False if the transaction holds its own, or the session has named one. */
    boolean passOverCut(Optional<String> commentedKey) {
        boolean free = held == null
                && settings.get(Setting.CUT).isEmpty()
                && ownKey(commentedKey).isEmpty()
                && keyOfRole().isEmpty();
        if (free) {
            newestCut++;
        }
        return free;
    }

    /** Begins at the other's cut and with its {@code now()}. The other must outlast this one. */
    void join(Transaction other) {
        begin();
        began = other.began;
        held = other.held;
        borrowsCut = held != null;
        borrowsViews = true;
    }

    void dropCut() {
        if (held != null && !borrowsCut) {
            held.close();
            held = null;
            host.aliases().letGo();
        } else if (!borrowsViews) {
            host.aliases().letGo();
        }
    }
}
