package io.cutline.server.reshape;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.CutlineException;
import io.cutline.core.knob.Knob;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.TableName;
import io.cutline.sql.session.RecentQueries.Samples;
import io.cutline.sql.session.SqlService;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the nodes build what recent queries will need once an alias stands for another large index, while those still read the old one.
 * Otherwise its joins would wait, or be refused, until the new index is numbered and learnt.
 */
public final class AliasWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(AliasWarmer.class);

    /** Joins with a smaller index go by their keys for the few seconds that it takes. */
    private static final Knob MANY_DOCUMENTS =
            new Knob("alias_warmer.many_documents", 1_000_000, FollowerWarmer.FEW_DOCUMENTS);

    private static final int SECONDS_TO_COUNT = 5;

    private final ClusterNode node;
    private final IndexWarmer warmer;

    public AliasWarmer(ClusterNode node, SqlService sql) {
        this.node = node;
        warmer = new IndexWarmer(node, sql);
    }

    /**
     * Blocks until they have, the time is over, or the client has gone. It never fails, since the changes can be made without it.
     *
     * @param timeout empty for as long as a reshape would wait
     */
    public void warm(List<AliasChange> changes, Optional<Duration> timeout) {
        BooleanSupplier isGone = ClientPresence.current().isKnownGone();
        try {
            Map<String, IndexInfo> moved = movedToLarge(changes);
            if (moved.isEmpty()) {
                return;
            }
            Samples queries =
                    warmer.queriesNaming((state, word) -> state.views().containsKey(word)
                            || moved.containsKey(TableName.resolve(word, state).index()));
            if (!warmer.warm(
                    moved.values().stream().map(IndexInfo::uuid).distinct().toList(),
                    queries,
                    state -> after(state, changes),
                    IndexWarmer.QUIET_FOR,
                    timeout.orElse(IndexWarmer.PATIENCE),
                    () -> !isGone.getAsBoolean())) {
                LOG.info("The aliases {} move before their join indices are ready", moved.keySet());
            }
        } catch (CutlineException | CompletionException e) {
            LOG.debug("Could not warm up for a change of aliases", e);
        }
    }

    /** The aliases that are tables before and after, but of different indices, with the new one. */
    private Map<String, IndexInfo> movedToLarge(List<AliasChange> changes) {
        ClusterState before = node.catalog().state();
        List<String> left = changes.stream()
                .filter(change -> change.added().isEmpty())
                .map(AliasChange::alias)
                .distinct()
                .toList();
        ClusterState after = left.isEmpty() ? before : after(before, changes);
        Map<String, IndexInfo> moved = new HashMap<>();
        for (String alias : left) {
            List<IndexInfo> old = before.named(alias);
            List<IndexInfo> next = after.named(alias);
            if (old.size() == 1
                    && next.size() == 1
                    && !old.getFirst().uuid().equals(next.getFirst().uuid())) {
                moved.put(alias, next.getFirst());
            }
        }
        List<IndexInfo> large =
                moved.values().stream().distinct().filter(this::isLarge).toList();
        moved.values().retainAll(large);
        return moved;
    }

    /** One that cannot be counted at once could not be warmed either. */
    private boolean isLarge(IndexInfo index) {
        return index.open()
                && node.documents()
                                .count(index)
                                .copy()
                                .completeOnTimeout(0L, SECONDS_TO_COUNT, TimeUnit.SECONDS)
                                .join()
                        >= MANY_DOCUMENTS.value();
    }

    private static ClusterState after(ClusterState state, List<AliasChange> changes) {
        ClusterState next = state;
        for (AliasChange change : changes) {
            next = next.withIndex(change.applyTo(next.requireIndex(change.index())));
        }
        return next;
    }
}
