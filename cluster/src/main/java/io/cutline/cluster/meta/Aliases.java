package io.cutline.cluster.meta;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.TableName;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
        Set<String> indices = changes.stream().map(AliasChange::index).collect(ImmutableSet.toImmutableSet());
        Multiset<String> writers = writersOf(next);
        for (String index : indices) {
            check(next, next.requireIndex(index), writers);
        }
        return next.equals(state) ? state : noteChanged(TableName.requireDistinct(next, indices), aliases);
    }

    /** Each alias, once for each index that says it takes its writes. */
    private static Multiset<String> writersOf(ClusterState state) {
        return state.indices().values().stream()
                .flatMap(index -> index.aliases().entrySet().stream())
                .filter(alias -> alias.getValue() == AliasWrites.ALWAYS)
                .map(Map.Entry::getKey)
                .collect(ImmutableMultiset.toImmutableMultiset());
    }

    /** {@code state} already holds {@code index}. */
    static void check(ClusterState state, IndexInfo index) {
        check(state, index, writersOf(state));
    }

    private static void check(ClusterState state, IndexInfo index, Multiset<String> writers) {
        IndexInfo.requireFewAliases(index.aliases().size());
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
            if (writes == AliasWrites.ALWAYS && writers.count(alias) > 1) {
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
