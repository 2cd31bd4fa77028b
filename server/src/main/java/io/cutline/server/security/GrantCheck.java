package io.cutline.server.security;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.core.data.FieldType;
import io.cutline.metadata.Access;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Role;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.SavedViews;
import io.cutline.metadata.User;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sees to it that a GRANT or a REVOKE has the effect that it names, or is refused.
 *
 * <p>The log only adds to and takes from a grantee's patterns one by one, as in every earlier build. So this runs before a change is
 * logged, on a state with every acknowledged change. One that lands in between overlaps this one, and counts as the later of the two.
 */
record GrantCheck(ClusterState state) {
    /** What to log for this change. A grantee that does not exist is left for the log to refuse. */
    AccessChange effective(AccessChange change) {
        Optional<Rights> held = ownRights(change.name(), state);
        if (!(change instanceof AccessChange.Grant grant)) {
            // The API replaces all rights at once, so only those that are new and mean nothing by themselves are in
            // doubt.
            requireUsable(
                    change,
                    (table, right) -> !Rights.isPattern(table)
                            && state.named(table).isEmpty()
                            && !(right == Right.ADMIN && isView(table))
                            && !held.orElse(Rights.NONE).allow(right, table));
        } else if (held.isPresent() && grant.revoke()) {
            return revoking(grant, held.get());
        } else if (held.isPresent()) {
            requireUsable(grant, (_, _) -> true);
        }
        return change;
    }

    /** The rights that a change gives or takes, if it names any. */
    static Optional<Rights> rightsIn(AccessChange change) {
        return switch (change) {
            case AccessChange.Grant grant -> Optional.of(grant.rights());
            case AccessChange.PutUser put -> put.rights();
            case AccessChange.PutRole put -> put.rights();
            default -> Optional.empty();
        };
    }

    /** A view, an alias or a nested table is used by the rights on its indices. */
    private void requireUsable(AccessChange grant, BiPredicate<String, Right> isInDoubt) {
        Map<String, Right> given = Maps.filterEntries(
                rightsIn(grant).orElse(Rights.NONE).byPattern(),
                entry -> isInDoubt.test(entry.getKey(), entry.getValue()));
        if (given.isEmpty()) {
            return;
        }
        ClusterState after = grant.applyTo(state);
        Rights all = Optional.ofNullable(after.users().get(grant.name()))
                .map(user -> Access.of(user, after.roles()).rights())
                .orElseGet(() -> ownRights(grant.name(), after).orElseThrow());
        given.forEach((name, right) -> tablesNamedBy(name)
                // To monitor a pattern is to ask for no view's rows.
                .filter(table -> !(Rights.isPattern(name) && right == Right.MONITOR && isView(table)))
                .forEach(table -> requireUsable(table, right, grant.name(), all)));
    }

    private void requireUsable(String table, Right right, String grantee, Rights all) {
        Right needed = isView(table) ? Right.READ : right;
        List<String> lacking = indicesUnder(table).stream()
                .filter(index -> !all.allow(needed, index))
                .toList();
        if (!lacking.isEmpty()) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a right on [%s] would give [%s] nothing, since %s is used by the rights on its indices: grant %s on %s too"
                            .formatted(table, grantee, kindOf(table), privilege(needed), lacking));
        }
    }

    /** A pattern takes the narrower ones with it. As in PostgreSQL, what a user has from a role stays. */
    private AccessChange revoking(AccessChange.Grant revoke, Rights held) {
        Rights taken = revoke.rights().withThoseItCovers(held);
        Rights left = held.minus(taken);
        revoke.rights().byPattern().forEach((table, right) -> {
            left.patternAllowing(right, table).ifPresent(wider -> {
                throw ErrorCode.DEPENDENT_OBJECTS.error(
                        "[%s] would keep %s on [%s] by its right on [%s]: revoke that, and grant what is to stay"
                                .formatted(revoke.name(), privilege(right), table, wider));
            });
            tablesNamedBy(table).forEach(each -> requireRevocable(each, right, revoke.name(), held, left));
        });
        return new AccessChange.Grant(revoke.name(), taken, true);
    }

    private void requireRevocable(String table, Right right, String grantee, Rights held, Rights left) {
        Set<String> indices = indicesUnder(table);
        if (indices.isEmpty() && !isView(table)) {
            if (!held.byPattern().containsKey(table)) {
                throw ErrorCode.INDEX_NOT_FOUND.error("relation \"", table, "\" does not exist");
            }
            return;
        }
        // Changing a view, and writing through an alias, take a right on that name. SQL reads either without.
        Right kept = right.compareTo(Right.READ) <= 0 ? Right.READ : right;
        boolean goesByIndices =
                kept == Right.READ || (!isView(table) && state.named(table).isEmpty());
        if (goesByIndices && indices.stream().allMatch(index -> left.allow(kept, index))) {
            List<String> grants = indices.stream()
                    .flatMap(index -> left.patternAllowing(kept, index).stream())
                    .distinct()
                    .toList();
            throw ErrorCode.UNSUPPORTED.error(
                    "[%s] would keep %s on [%s], since %s is used by the rights on its indices: revoke it on %s"
                            .formatted(grantee, privilege(kept), table, kindOf(table), grants));
        }
    }

    /**
     * A table itself, or the views, aliases and nested tables that a pattern covers. A view that reads no index is left out: no right governs
     * it, so it would stand in the way of every revocation of all tables.
     */
    private Stream<String> tablesNamedBy(String name) {
        if (!Rights.isPattern(name)) {
            return Stream.of(name);
        }
        return Stream.concat(
                        state.views().keySet().stream(),
                        state.indices().values().stream().flatMap(GrantCheck::aliasesAndNestedTables))
                .filter(table -> Rights.matches(name, table))
                .distinct()
                .filter(table -> !isView(table) || !indicesUnder(table).isEmpty());
    }

    private static Stream<String> aliasesAndNestedTables(IndexInfo index) {
        Set<String> aliases = index.aliases().keySet();
        Stream<String> nested = index.mapping().fields().stream()
                .filter(field -> field.type() == FieldType.NESTED)
                .flatMap(field -> Stream.concat(Stream.of(index.name()), aliases.stream())
                        .map(owner -> owner + "." + field.name()));
        return Stream.concat(aliases.stream(), nested);
    }

    /** The names of all indices and aliases. Views and nested tables need no rights of their own. */
    Set<String> tables() {
        Set<String> aliases = state.indices().values().stream()
                .flatMap(index -> index.aliases().keySet().stream())
                .collect(Collectors.toSet());
        return Sets.union(state.indices().keySet(), aliases);
    }

    private static Optional<Rights> ownRights(String grantee, ClusterState state) {
        return Optional.ofNullable(state.users().get(grantee))
                .map(User::rights)
                .or(() -> Optional.ofNullable(state.roles().get(grantee)).map(Role::rights));
    }

    private Set<String> indicesUnder(String table) {
        Stream<String> read = SavedViews.innermostFirst(state, Set.of(table)).stream()
                .flatMap(view -> view.sources().stream())
                .map(SavedView.Source::name);
        return Stream.concat(Stream.of(table), read)
                .flatMap(name -> SavedViews.indicesNamed(state, name).stream())
                .map(IndexInfo::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private boolean isView(String table) {
        return state.views().containsKey(table);
    }

    private String kindOf(String table) {
        return isView(table) ? "a view" : state.named(table).isEmpty() ? "a nested table" : "an alias";
    }

    private static String privilege(Right right) {
        return right == Right.READ ? "SELECT" : right.name();
    }
}
