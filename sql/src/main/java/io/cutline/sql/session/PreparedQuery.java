package io.cutline.sql.session;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.expr.value.Zone;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.algebra.SubqueryRisk;
import io.cutline.sql.Prepared;
import io.cutline.sql.ResultTypeChanged;
import io.cutline.sql.bind.StatementZones;
import io.cutline.sql.parse.StatementText;
import io.cutline.sql.parse.Token;
import io.cutline.sql.session.Compiler.Planned;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A query, which is planned again whenever one of its indices, or the session's time zone, has changed. */
final class PreparedQuery implements Prepared {
    private static final long NO_TRANSACTION = -1;

    /** Time for a round trip, since a client may wait for the answer to its Parse. */
    static final Duration AT_ONCE = Duration.ofSeconds(1);

    /**
     * What this run makes of fields that were added after it was planned. PostgreSQL's locks would have kept them out
     * until the end of the transaction, so a first run there never fails for them.
     */
    private enum NewFields {
        COUNT,
        MAY_BE_IGNORED,
        ARE_IGNORED
    }

    private final Compiler compiler;
    private final StatementText text;
    private final boolean described;
    private boolean mayChange;
    private StatementZones zones;
    private Planned planned;
    private long currentIn = NO_TRANSACTION;
    private long preparedAtNanos;
    private Duration preparedFor = Duration.ZERO;
    private NewFields newFields = NewFields.COUNT;

    /** @param described whether the client may have been told its columns, which then must not change */
    PreparedQuery(
            Compiler compiler,
            StatementText text,
            List<Type> declared,
            Zone zone,
            boolean described,
            CancellationToken watch) {
        this.compiler = compiler;
        this.text = text;
        this.described = described;
        this.zones = new StatementZones(zone);
        this.planned = compiler.compile(tokens(), declared, zones, watch);
    }

    /** The key that a comment in its text names. */
    Optional<String> cutKey() {
        return text.cutKey();
    }

    List<Token> tokens() {
        return text.tokens();
    }

    Planned planned() {
        return planned;
    }

    /** For the plan that it has at present. */
    Supplier<Optional<Compiled>> rowByRow(CancellationToken watch) {
        Planned first = planned;
        return () -> first.compiled().subqueryRisk() == SubqueryRisk.NONE
                ? Optional.empty()
                : compiler.rowByRow(first, watch);
    }

    /** Notes that it was planned in this transaction, knowing of every field that had been acknowledged. */
    void wasCurrentIn(long transaction) {
        currentIn = transaction;
    }

    /** Notes the time that it took to plan it, or to read its parameters. */
    void wasPrepared(long beganNanos, long endedNanos) {
        preparedFor = takeTimeSpent(beganNanos).plusNanos(endedNanos - beganNanos);
        preparedAtNanos = endedNanos;
    }

    /** The time of its preparation, which belongs to a first run that follows at once and to no other. */
    Duration takeTimeSpent(long nowNanos) {
        Duration spent = nowNanos - preparedAtNanos < AT_ONCE.toNanos() ? preparedFor : Duration.ZERO;
        preparedFor = Duration.ZERO;
        return spent;
    }

    /** Its indices as they are now, or empty if it must be planned again. */
    Optional<List<IndexInfo>> indicesIn(ClusterState state) {
        return planned.compiled()
                .indicesIn(state, newFields == NewFields.ARE_IGNORED ? Mapping::startsWith : Mapping::equals);
    }

    /**
     * Begins a run. The time zone and the catalog's rows are part of the plan, so a statement that was prepared earlier may
     * need a new one.
     */
    void refresh(long transaction, Zone current, CancellationToken watch) {
        newFields = currentIn == transaction ? NewFields.MAY_BE_IGNORED : NewFields.COUNT;
        currentIn = NO_TRANSACTION;
        if (!current.name().equals(zones.session().name())
                || planned.compiled().letters() != Letters.inForce()
                || (described && planned.compiled().readsCatalog())) {
            StatementZones now = new StatementZones(current, zones.ofLiterals());
            adopt(compiler.compile(tokens(), parameterTypes(), now, watch));
            zones = now;
        }
    }

    void planAgain(CancellationToken watch) {
        Planned fresh = compiler.compile(tokens(), parameterTypes(), zones, watch);
        if (newFields == NewFields.MAY_BE_IGNORED && breaksItsDescription(fresh)) {
            newFields = NewFields.ARE_IGNORED;
        } else {
            adopt(fresh);
        }
    }

    private void adopt(Planned fresh) {
        if (breaksItsDescription(fresh)) {
            throw new ResultTypeChanged();
        }
        planned = fresh;
    }

    private boolean breaksItsDescription(Planned fresh) {
        return described
                && !mayChange
                && !fresh.compiled().columns().equals(planned.compiled().columns());
    }

    @Override
    public List<Type> parameterTypes() {
        return planned.parameterTypes();
    }

    @Override
    public Optional<List<Column>> columns() {
        return Optional.of(planned.compiled().columns());
    }

    @Override
    public <T> T undescribed(Supplier<T> start) {
        mayChange = true;
        try {
            return start.get();
        } finally {
            mayChange = false;
        }
    }

    @Override
    public long extraBytes() {
        return planned.compiled().extraBytes();
    }

    @Override
    public long textBytes() {
        return text.bytes();
    }

    @Override
    public boolean isEmpty() {
        return false;
    }

    @Override
    public boolean isQuery() {
        return true;
    }
}
