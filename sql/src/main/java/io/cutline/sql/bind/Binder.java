package io.cutline.sql.bind;

import com.google.common.collect.Sets;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.TableName;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Workspace;
import io.cutline.sql.bind.QueryBinder.Reader;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Binds one statement, and holds what all its parts share. */
public final class Binder {
    /** BETWEEN and the like repeat an operand, so a short text can stand for a vast tree. */
    private static final int MAX_STEPS = 4_000_000;

    /** For the node that it makes, and the planner's copies of that. */
    static final long BYTES_PER_STEP = 50;

    private final ClusterState state;
    private final MemoryAccount memory;
    private final Typing typing;
    private final int parameterCount;
    private final Workspace workspace;
    private final Map<String, IndexInfo> indices = new LinkedHashMap<>();
    private final Map<String, String> aliases = new LinkedHashMap<>();
    private final List<String> settings = new ArrayList<>();
    private final CatalogBinder catalog;
    private final ViewBinder views;
    private final EffectBinder effects;
    private final Query outermost;
    private final BitSet workTablesRead = new BitSet();

    /** The columns that have been named so far, in turn. */
    private final List<Expr> named = new ArrayList<>();

    private int steps;
    private long randoms;
    private int recursions;
    private boolean otherText;
    private boolean bareIndex;

    private Binder(
            Query query,
            ClusterState state,
            BaseTables tables,
            List<Type> parameters,
            Zone zone,
            Workspace workspace,
            MemoryAccount memory) {
        this.memory = memory;
        this.workspace = workspace;
        this.catalog = new CatalogBinder(this, name -> tables.find(name, state));
        this.state = state;
        this.views = new ViewBinder(this, state, memory);
        this.effects = new EffectBinder(query);
        this.outermost = query;
        this.typing = new Typing(parameters, zone);
        this.parameterCount = parameters.size();
    }

    /**
     * @param parameters a type for each parameter of the query, UNKNOWN for one to infer
     * @param rowByRow as in {@link Workspace}
     * @param memory is charged, a little at a time, for what binding and planning take
     */
    public static Bound bind(
            Query query,
            List<Type> parameters,
            StatementZones zones,
            ClusterState state,
            BaseTables tables,
            boolean rowByRow,
            MemoryAccount memory) {
        Workspace first = new Workspace(memory, rowByRow, false);
        Function<Workspace, Bound> binding = workspace -> {
            Binder binder = new Binder(query, state, tables, parameters, zones.session(), workspace, memory);
            return zones.differ()
                    ? binder.typing.readingLiteralsIn(zones.ofLiterals(), () -> bind(binder))
                    : bind(binder);
        };
        Bound bound = binding.apply(first);
        return first.needsOrderKept() ? binding.apply(new Workspace(memory, rowByRow, true)) : bound;
    }

    private static Bound bind(Binder binder) {
        Output output = binder.finish(new QueryBinder(binder).query(binder.outermost, Scope.OUTERMOST, Reader.CLIENT));
        binder.effects.requireNoReadAfterChange();
        Node rows = output.rows();
        List<Column> columns = IntStream.range(0, output.names().size())
                .mapToObj(i ->
                        new Column(output.names().get(i), rows.columns().get(i).type()))
                .toList();
        return new Bound(
                rows,
                columns,
                binder.typing.parameterTypes(),
                List.copyOf(binder.settings),
                List.copyOf(binder.indices.values()),
                Map.copyOf(binder.aliases),
                binder.views.used(),
                binder.typing.usesZone(),
                binder.bareIndex,
                binder.catalog.isRead(),
                binder.effects.effects(),
                binder.workspace.subqueryRisk());
    }

    /** Checks a view's query, and notes what it means here and now. */
    public static SavedView define(
            Statement.CreateView create, Zone zone, ClusterState state, BaseTables tables, MemoryAccount memory) {
        Workspace workspace = new Workspace(memory, false, false);
        return new Binder(create.query(), state, tables, List.of(), zone, workspace, memory).views.define(create, zone);
    }

    Typing typing() {
        return typing;
    }

    Workspace workspace() {
        return workspace;
    }

    /** Computes a query's columns, each into a new variable. One whose type is still open becomes text. */
    Output finish(Output output) {
        Node rows = workspace.project(output.rows(), Lists.map(output.values(), typing::resolved));
        return new Output(rows, output.names(), output.objects());
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isOutermost(Query query) {
        return query == outermost;
    }

    EffectBinder effects() {
        return effects;
    }

    CatalogBinder catalog() {
        return catalog;
    }

    ViewBinder views() {
        return views;
    }

    /** Notes that an index is named without its schema. A view's own names need no search path. */
    void noteBareIndex() {
        bareIndex |= !views.isInside();
    }

    boolean readsAnyIndex() {
        return !indices.isEmpty();
    }

    TableName tableName(String name) {
        return TableName.resolve(name, state);
    }

    IndexInfo index(String name, int at) {
        state.requireNoDeletion(name);
        if (state.named(name).size() > 1) {
            throw SqlException.unsupported("an alias of several indices as a table", at);
        }
        IndexInfo index = state.resolve(name, false)
                .orElseThrow(() -> new SqlException(
                        ErrorCode.INDEX_NOT_FOUND,
                        "relation \"" + name + "\" does not exist",
                        at,
                        Spelling.hint(
                                name,
                                Sets.union(
                                        state.indices().keySet(), state.views().keySet()),
                                "indices")));
        indices.put(index.name(), index);
        if (!index.name().equals(name)) {
            aliases.put(name, index.name());
        }
        return index;
    }

    /** What a recursive query reads of itself. */
    Node.WorkTable newWorkTable(List<Expr.Ref> columns) {
        return new Node.WorkTable(workspace.fresh(Type.BOOLEAN).index(), columns);
    }

    void readOnce(Node.WorkTable table, String name, int at) {
        if (isRead(table) || table.columns().isEmpty()) {
            throw new SqlException(
                    ErrorCode.INVALID_RECURSION,
                    "recursive query \"" + name + "\" may refer to itself only once, after its last UNION",
                    at);
        }
        workTablesRead.set(table.id());
    }

    boolean isRead(Node.WorkTable table) {
        return workTablesRead.get(table.id());
    }

    boolean readsWorkTable(Node rows) {
        return workspace.reads(rows).intersects(workTablesRead);
    }

    /** Gives each call of {@code random()} a number of its own. */
    long countRandom() {
        return randoms++;
    }

    long randomsSoFar() {
        return randoms;
    }

    /** Binds something whose calls of {@code random()} are to be those that had these numbers. */
    Expr countingRandomsFrom(long first, Supplier<Expr> binding) {
        long next = randoms;
        randoms = first;
        try {
            return binding.get();
        } finally {
            randoms = next;
        }
    }

    <T> T inRecursion(Supplier<T> binding) {
        recursions++;
        try {
            return binding.get();
        } finally {
            recursions--;
        }
    }

    boolean isInRecursion() {
        return recursions > 0;
    }

    Expr now() {
        return new Expr.Param(parameterCount, Type.TIMESTAMPTZ);
    }

    /** The value that a setting has when the statement runs. */
    Expr setting(String name) {
        effects.noteRead(name.startsWith(Bound.OR_NULL) ? name.substring(Bound.OR_NULL.length()) : name);
        return parameterFor(name);
    }

    /** As {@link #setting}, for a table of them. PostgreSQL reads that once, so the changes of earlier rows do not show. */
    Expr listedSetting(String name) {
        Effect.requireUnchanged(name, effects.effects());
        return parameterFor(name);
    }

    private Expr parameterFor(String name) {
        if (!settings.contains(name)) {
            settings.add(name);
        }
        return new Expr.Param(parameterCount + 1 + settings.indexOf(name), Type.TEXT);
    }

    /** Notes that the statement's text names this column here. */
    Expr name(Expr column) {
        named.add(column);
        return column;
    }

    int namedSoFar() {
        return named.size();
    }

    List<Expr> namedSince(int count) {
        return named.subList(count, named.size()).stream().distinct().toList();
    }

    /** Notes a value that is text here, and a {@code varchar}, a {@code name} or the like to PostgreSQL. */
    void noteOtherText() {
        otherText = true;
    }

    /** Whether such a value has been bound so far. */
    boolean hasOtherText() {
        return otherText;
    }

    void step() {
        memory.add(BYTES_PER_STEP);
        step(1);
    }

    void step(int count) {
        Effort.step();
        steps += count;
        if (steps > MAX_STEPS) {
            throw ErrorCode.TOO_COMPLEX.error("the statement's expressions are too large");
        }
    }

    /** Gives a failure that has no position this one. */
    static <T> T at(int offset, Supplier<T> step) {
        try {
            return step.get();
        } catch (SqlException located) {
            throw located;
        } catch (CutlineException e) {
            throw new SqlException(e.code(), e.getMessage(), offset);
        }
    }
}
