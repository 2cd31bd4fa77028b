package io.cutline.cluster.meta;

import io.cutline.core.ErrorCode;
import io.cutline.net.state.AliasChange;
import io.cutline.net.state.AliasWrites;
import io.cutline.net.state.ClusterState;
import io.cutline.net.state.IndexInfo;
import io.cutline.net.state.TableName;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** How commands change aliases. */
final class Aliases {
    private Aliases() {}

    /** Makes all the changes or none. */
    static ClusterState change(ClusterState state, List<AliasChange> changes) {
        ClusterState next = state;
        Set<String> aliases = new HashSet<>();
        for (AliasChange change : changes) {
            next = next.withIndex(change.applyTo(next.requireIndex(change.index())));
            aliases.add(change.alias());
        }
        for (String index : changes.stream().map(AliasChange::index).distinct().toList()) {
            check(next, next.requireIndex(index));
        }
        return next.equals(state) ? state : noteChanged(TableName.requireDistinct(next), aliases);
    }

    /** {@code state} already holds {@code index}. */
    static void check(ClusterState state, IndexInfo index) {
        if (index.aliases().size() > IndexInfo.MAX_ALIASES) {
            throw ErrorCode.BAD_REQUEST.error("an index may have ", IndexInfo.MAX_ALIASES, " aliases");
        }
        if (state.indices().values().stream().anyMatch(each -> each.aliases().containsKey(index.name()))) {
            throw ErrorCode.BAD_INDEX_NAME.error("Invalid index name [", index.name(), "], already exists as alias");
        }
        index.aliases().forEach((alias, writes) -> {
            IndexRules.checkName(alias);
            state.requireNoDeletion(alias);
            if (state.index(alias).isPresent()) {
                throw ErrorCode.BAD_INDEX_NAME.error(
                        "Invalid alias name [", alias, "], an alias must not have the name of an index");
            }
            if (writes == AliasWrites.ALWAYS
                    && state.named(alias).stream()
                                    .filter(each -> each.aliases().get(alias) == AliasWrites.ALWAYS)
                                    .count()
                            > 1) {
                throw ErrorCode.BAD_REQUEST.error("alias [", alias, "] would have more than one write index");
            }
        });
    }

    /** Sets {@link IndexInfo#aliasedIn} of each index that has one of these aliases, to the version that the state will get. */
    static ClusterState noteChanged(ClusterState state, Set<String> aliases) {
        return state.withEachIndex(
                index -> Collections.disjoint(aliases, index.aliases().keySet())
                        ? index
                        : index.withAliases(index.aliases(), state.version() + 1));
    }
}
