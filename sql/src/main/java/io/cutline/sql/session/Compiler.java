package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.PooledCache;
import io.cutline.core.memory.Reservation;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.SavedView;
import io.cutline.sql.bind.Binder;
import io.cutline.sql.bind.StatementZones;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.Token;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Gives queries their plans, from the node's cache if it can. Any thread may call it. */
final class Compiler {
    private static final long MAX_CACHE_BYTES = 64 << 20;
    /** How many more tokens than it has the least plan is worth. */
    private static final int TOKENS_OF_ANY_PLAN = 16;

    private static final int MAX_CACHED_TOKENS = 2_000;
    private static final int MAX_CACHED_KEY_LENGTH = 32_000;
    private static final Set<ErrorCode> MAY_BE_OUT_OF_DATE =
            EnumSet.of(ErrorCode.INDEX_NOT_FOUND, ErrorCode.UNDEFINED_COLUMN, ErrorCode.UNAVAILABLE);

    /** @param lifted the values of the parameters that stand for literals. Either all do or none */
    record Planned(Compiled compiled, List<Expr.Literal> lifted, Shape shape, long stateVersion) {
        List<Type> parameterTypes() {
            return lifted.isEmpty() ? compiled.parameterTypes() : List.of();
        }
    }

    private final MetadataView catalog;
    private final HeldAliases held;
    private final BaseTables tables;
    private final Optional<Function<Collection<String>, CompletableFuture<BaseTables>>> withActivity;
    private final PooledCache<String, Compiled> plans;
    private final Planners planners;
    private final Supplier<Memory> accounts;

    Compiler(MetadataView catalog, ChildPool pool, Supplier<Memory> accounts) {
        this.tables = BaseTables.NONE;
        this.held = new HeldAliases(catalog);
        this.withActivity = Optional.empty();
        this.catalog = catalog;
        this.plans = new PooledCache<>(pool, Math.min(pool.limitBytes() / 4 * 3, MAX_CACHE_BYTES));
        this.planners = new Planners();
        this.accounts = accounts;
    }

    private Compiler(
            MetadataView catalog,
            HeldAliases held,
            BaseTables tables,
            Optional<Function<Collection<String>, CompletableFuture<BaseTables>>> withActivity,
            Compiler shared) {
        this.withActivity = withActivity;
        this.tables = tables;
        this.held = held;
        this.catalog = catalog;
        this.plans = shared.plans;
        this.planners = shared.planners;
        this.accounts = shared.accounts;
    }

    /** The same cache and threads, with another view of the indices. */
    Compiler over(MetadataView view, HeldAliases own, NodeTables itsTables, ClusterActivity everywhere) {
        return new Compiler(view, own, itsTables, Optional.of(names -> itsTables.asking(everywhere, names)), this);
    }

    Planned compile(List<Token> tokens, List<Type> declared, StatementZones zones, CancellationToken watch) {
        return held.bind(
                () -> withActivityIfNeeded(
                        compiler -> compiler.compileFromMemory(tokens, declared, zones, watch), watch),
                planned -> Optional.of(planned.compiled()));
    }

    /** The state must hold only what the caller may read. */
    SavedView define(Statement.CreateView create, Zone zone, ClusterState state, CancellationToken watch) {
        return planners.run(() -> guarded(0, memory -> Binder.define(create, zone, state, tables, memory)), watch);
    }

    /** A plan that runs each subquery only for the rows that reach it. Empty if there is none. */
    Optional<Compiled> rowByRow(Planned first, CancellationToken watch) {
        try {
            Shape shape = first.shape().takenRowByRow();
            ClusterState now = catalog.state();
            if (first.compiled().readsCatalog() && now.version() != first.stateVersion()) {
                return Optional.empty();
            }
            ClusterState state = first.compiled().laidOver(now);
            return Optional.of(withActivityIfNeeded(compiler -> compiler.plan(shape, state, watch), watch)
                            .compiled())
                    .filter(first.compiled()::meansTheSameAs);
        } catch (CutlineException e) {
            if (e.code() != ErrorCode.TOO_COMPLEX && e.code() != ErrorCode.UNSUPPORTED) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** A planner's thread must not wait for other nodes, so a query that turns out to list their activity is planned twice. */
    private Planned withActivityIfNeeded(Function<Compiler, Planned> planning, CancellationToken watch) {
        Planned planned = planning.apply(this);
        if (planned.compiled().baseTables().isEmpty()
                || Collections.disjoint(planned.compiled().baseTables(), NodeTables.REMOTE)
                || withActivity.isEmpty()) {
            return planned;
        }
        return planning.apply(new Compiler(
                catalog,
                held,
                watch.await(withActivity.get().apply(planned.compiled().baseTables())),
                Optional.empty(),
                this));
    }

    /** A name that is unknown here may have been created through another node a moment ago, so it asks before refusing. */
    private Planned compileFromMemory(
            List<Token> tokens, List<Type> declared, StatementZones zones, CancellationToken watch) {
        ClusterState known = catalog.state();
        Planned planned;
        try {
            planned = compile(tokens, declared, zones, known, watch);
        } catch (CutlineException e) {
            if (!MAY_BE_OUT_OF_DATE.contains(e.code())) {
                throw e;
            }
            ClusterState synced = watch.await(catalog.syncWhileLeased().copy());
            if (synced.version() == known.version()) {
                throw e;
            }
            return compile(tokens, declared, zones, synced, watch);
        }
        // A lease does not promise that the node has heard of a new index.
        ClusterState newest = planned.compiled().listsIndices()
                ? watch.await(catalog.syncWhileLeased().copy())
                : planned.compiled().listsCuts() ? watch.await(catalog.leased().copy()) : known;
        return newest.version() == known.version() ? planned : compile(tokens, declared, zones, newest, watch);
    }

    private Planned compile(
            List<Token> tokens,
            List<Type> declared,
            StatementZones zones,
            ClusterState state,
            CancellationToken watch) {
        boolean liftable = declared.isEmpty()
                && tokens.size() <= MAX_CACHED_TOKENS
                && tokens.stream().noneMatch(token -> token.kind() == Token.Kind.PARAMETER);
        Optional<Planned> byShape = liftable ? byShape(tokens, zones, state, watch) : Optional.empty();
        return byShape.orElseGet(() -> plan(Shape.unlifted(tokens, declared, zones), state, watch));
    }

    /** Empty on any failure: the query as written may be right, and if not it gives the better message. */
    private Optional<Planned> byShape(
            List<Token> tokens, StatementZones zones, ClusterState state, CancellationToken watch) {
        try {
            return Optional.of(plan(Shape.lifted(tokens, zones), state, watch));
        } catch (CutlineException e) {
            if (e.code() == ErrorCode.TOO_COMPLEX) {
                throw e;
            }
            watch.check();
            return Optional.empty();
        }
    }

    private Planned plan(Shape shape, ClusterState state, CancellationToken watch) {
        if (shape.tokens().size() > MAX_CACHED_TOKENS) {
            // Making its key would be much of what a refused statement costs.
            Compiled compiled = planners.run(() -> planAfresh(shape, state), watch);
            return new Planned(compiled, shape.values(compiled.parameterTypes()), shape, state.version());
        }
        // A plan for the aliases and fields of a named cut must not displace that for today's. No zone has an empty
        // name.
        String key = (held.isAtNamedCut() ? "0:" : "")
                + (shape.zones().differ()
                        ? "literals in " + inZone(shape.key(), shape.zones().ofLiterals())
                        : shape.key());
        // It looks again when its turn comes, since many connections send a new query at once.
        Supplier<Compiled> planning =
                () -> cached(key, shape.zones().session(), state).orElseGet(() -> planAndKeep(key, shape, state));
        Compiled compiled = cached(key, shape.zones().session(), state).orElseGet(() -> planners.run(planning, watch));
        return new Planned(compiled, shape.values(compiled.parameterTypes()), shape, state.version());
    }

    private Optional<Compiled> cached(String key, Zone zone, ClusterState state) {
        Predicate<Compiled> isCurrent = plan ->
                plan.letters() == Letters.inForce() && plan.indicesIn(state).isPresent();
        return plans.get(key)
                .filter(isCurrent)
                .or(() -> plans.get(inZone(key, zone)).filter(isCurrent));
    }

    /** The key of a plan that depends on its zone. All zones share the others, whose keys never start with a digit. */
    private static String inZone(String key, Zone zone) {
        return zone.name().length() + ":" + zone.name() + key;
    }

    private Compiled planAndKeep(String key, Shape shape, ClusterState state) {
        Compiled compiled = planAfresh(shape, state);
        if (!compiled.readsCatalog() && key.length() <= MAX_CACHED_KEY_LENGTH) {
            int bytes = 2 * key.length()
                    + Math.clamp(compiled.extraBytes(), 0, 1 << 30)
                    + Compiled.BYTES_PER_TOKEN
                            * (TOKENS_OF_ANY_PLAN + shape.tokens().size());
            plans.put(compiled.usesZone() ? inZone(key, shape.zones().session()) : key, compiled, bytes);
        }
        return compiled;
    }

    private Compiled planAfresh(Shape shape, ClusterState state) {
        return guarded(
                (long) Compiled.BYTES_PER_TOKEN * shape.tokens().size(),
                memory -> Compiled.of(
                        shape.tokens(), shape.declared(), shape.zones(), state, tables, shape.rowByRow(), memory));
    }

    /**
     * The limits on nesting each bound one step. Should several combine to beat them, the stack is the last.
     *
     * @param paidBytes by the statement's tokens
     */
    private <T> T guarded(long paidBytes, Function<MemoryAccount, T> planning) {
        try (Memory account = accounts.get()) {
            Reservation reservation = new Reservation(account);
            AtomicLong bytes = new AtomicLong(-paidBytes);
            return planning.apply(more -> reservation.cover(bytes.addAndGet(more)));
        } catch (StackOverflowError _) {
            throw ErrorCode.TOO_COMPLEX.error("the statement nests too deeply");
        }
    }
}
