package io.cutline.sql.session;

import com.google.common.collect.Maps;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.cut.ReadView;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.SavedView;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.SubqueryRisk;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.PlanSize;
import io.cutline.plan.rewrite.LogicalPlanner;
import io.cutline.sql.bind.Binder;
import io.cutline.sql.bind.Bound;
import io.cutline.sql.bind.Effect;
import io.cutline.sql.bind.StatementZones;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.parse.Parser;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * A planned query, with what it takes to run it. Any number of sessions may share it, unless it reads the catalog.
 *
 * @param needsPublic whether it holds only while {@code public} is on the search path
 * @param baseTables those of the catalog's whose rows it holds
 * @param extraBytes what it takes beyond {@link #BYTES_PER_TOKEN}
 */
record Compiled(
        Statement.Mode mode,
        Plan plan,
        List<Column> columns,
        List<Type> parameterTypes,
        List<String> settings,
        List<IndexInfo> indices,
        Map<String, String> aliases,
        List<SavedView> views,
        boolean usesZone,
        Letters letters,
        boolean needsPublic,
        boolean readsCatalog,
        Set<String> baseTables,
        List<Effect> effects,
        SubqueryRisk subqueryRisk,
        long extraBytes) {
    /** An estimate of what an ordinary plan takes for each token of its statement. */
    static final int BYTES_PER_TOKEN = 128;

    private static final Set<String> READERS_OF_THE_PATH =
            Set.of("current_schema", "current_schemas", "pg_table_is_visible", "regclass", "to_regclass");

    private static final long BYTES_PER_COLUMN = 32;

    private static final List<Column> PLAN_COLUMNS = List.of(new Column("QUERY PLAN", Type.TEXT));

    /** A result is described in one message, and {@code *} repeats a name without making the statement any longer. */
    private static final int MAX_LENGTH_OF_NAMES = 1 << 20;

    Compiled {
        if (lengthOfNames(columns) > MAX_LENGTH_OF_NAMES) {
            throw ErrorCode.TOO_LARGE.error(
                    "the names of a result's columns can have at most ", MAX_LENGTH_OF_NAMES, " characters in all");
        }
    }

    /** The tokens must be those of a {@link Statement.Read}. */
    static Compiled of(
            List<Token> tokens,
            List<Type> declared,
            StatementZones zones,
            ClusterState state,
            BaseTables tables,
            boolean rowByRow,
            MemoryAccount memory) {
        // Taken first, so that a plan which is made as the level rises counts as out of date.
        Letters letters = Letters.inForce();
        Statement.Read read = (Statement.Read) Parser.parse(tokens);
        int mentioned = tokens.stream()
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .mapToInt(Token::number)
                .max()
                .orElse(0);
        List<Type> undeclared = Collections.nCopies(Math.max(0, mentioned - declared.size()), Type.UNKNOWN);
        Set<String> found = new HashSet<>();
        BaseTables noting = (name, readable) -> {
            found.add(name);
            return tables.find(name, readable);
        };
        Bound bound =
                Binder.bind(read.query(), Lists.concat(declared, undeclared), zones, state, noting, rowByRow, memory);
        if (read.mode() == Statement.Mode.EXPLAIN_ANALYZE && !bound.effects().isEmpty()) {
            throw ErrorCode.UNSUPPORTED.error("EXPLAIN ANALYZE of pg_cancel_backend or set_config is not supported");
        }
        boolean readsPath = tokens.stream().anyMatch(token -> token.isIn(READERS_OF_THE_PATH));
        if (readsPath) {
            Effect.requireUnchanged(Setting.SEARCH_PATH.spelling, bound.effects());
        }
        if (bound.usesZone()) {
            Effect.requireUnchanged(Setting.TIME_ZONE.spelling, bound.effects());
        }
        Plan plan;
        try {
            plan = LogicalPlanner.plan(bound.rows());
        } catch (CutlineException e) {
            if (rowByRow || e.code() != ErrorCode.UNSUPPORTED) {
                throw e;
            }
            // As joins, the subqueries of a recursive term may need one round's rows twice.
            return of(tokens, declared, zones, state, tables, true, memory);
        }
        PlanSize size = PlanSize.of(plan, List.of());
        // The catalog's rows are constants of the plan's own. The names are written out for a client.
        long bytes = (bound.readsCatalog() ? size.decodedBytes() : size.heapBytes())
                + BYTES_PER_COLUMN * bound.columns().size()
                + 2 * lengthOfNames(bound.columns());
        return new Compiled(
                read.mode(),
                plan,
                read.mode() == Statement.Mode.RUN ? Effect.typed(bound.columns(), bound.effects()) : PLAN_COLUMNS,
                bound.parameterTypes(),
                bound.settings(),
                bound.indices(),
                bound.aliases(),
                bound.views(),
                bound.usesZone(),
                letters,
                bound.hasBareIndex() || readsPath,
                bound.readsCatalog(),
                Set.copyOf(found),
                read.mode() == Statement.Mode.RUN ? bound.effects() : List.of(),
                bound.subqueryRisk(),
                Math.max(0, bytes - (long) BYTES_PER_TOKEN * tokens.size()));
    }

    private static long lengthOfNames(List<Column> columns) {
        return columns.stream().mapToLong(column -> column.name().length()).sum();
    }

    /** The state with the fields, the aliases and the views that it was planned for. */
    ClusterState laidOver(ClusterState now) {
        Map<String, SavedView> all = new HashMap<>(now.views());
        all.keySet().removeAll(aliases.keySet());
        views.forEach(view -> all.put(view.name(), view));
        return now.withViews(all)
                .withEachIndex(index -> indices.stream()
                        .filter(then -> then.uuid().equals(index.uuid()))
                        .findFirst()
                        .orElseGet(() -> index.withAliases(
                                Maps.filterKeys(index.aliases(), alias -> !aliases.containsKey(alias)),
                                index.aliasedIn())));
    }

    /** Whether another plan of the same statement was made for the same indices, and so means the same. */
    boolean meansTheSameAs(Compiled other) {
        Function<IndexInfo, Object> identity = index -> List.of(index.uuid(), index.mapping());
        return Lists.map(indices, identity).equals(Lists.map(other.indices, identity))
                && aliases.equals(other.aliases)
                && views.equals(other.views)
                && letters == other.letters
                && columns.equals(other.columns)
                && parameterTypes.equals(other.parameterTypes)
                && settings.equals(other.settings);
    }

    /** Whether it may run only on a node that is sure of the metadata. */
    boolean needsLease() {
        return !indices.isEmpty() || !views.isEmpty();
    }

    /** Whether it holds the catalog's rows about which indices and fields there are. */
    boolean listsIndices() {
        return !Collections.disjoint(baseTables, NodeTables.SCHEMA);
    }

    /** Whether it holds a row for each index about its cuts. */
    boolean listsCuts() {
        return baseTables.contains(NodeTables.CUTS);
    }

    /** Its indices as they are now, or empty if one has since been dropped, recreated or given other fields, or if an alias or a view has changed. */
    Optional<List<IndexInfo>> indicesIn(ClusterState state) {
        return indicesIn(state, Mapping::equals);
    }

    boolean readsByAlias(IndexInfo index) {
        return aliases.containsValue(index.name());
    }

    /** The least version of the metadata from which a cut has its names. */
    long leastVersion(List<IndexInfo> current) {
        long version = 0;
        for (IndexInfo index : current) {
            version = Math.max(version, ReadView.leastVersion(index, readsByAlias(index)));
        }
        return version;
    }

    /** @param fits takes an index's mapping now, and the one that was planned for */
    Optional<List<IndexInfo>> indicesIn(ClusterState state, BiPredicate<Mapping, Mapping> fits) {
        for (SavedView view : views) {
            if (!view.equals(state.views().get(view.name()))) {
                return Optional.empty();
            }
        }
        for (Map.Entry<String, String> alias : aliases.entrySet()) {
            List<IndexInfo> named = state.named(alias.getKey());
            if (named.size() != 1 || !named.getFirst().name().equals(alias.getValue())) {
                return Optional.empty();
            }
        }
        List<IndexInfo> current = new ArrayList<>(indices.size());
        for (IndexInfo then : indices) {
            IndexInfo now = state.indices().get(then.name());
            if (now == null || !now.uuid().equals(then.uuid()) || !fits.test(now.mapping(), then.mapping())) {
                return Optional.empty();
            }
            current.add(now);
        }
        return Optional.of(current);
    }
}
