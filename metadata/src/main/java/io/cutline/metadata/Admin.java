package io.cutline.metadata;

import io.cutline.core.access.Rights;
import io.cutline.core.data.Mapping;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What an operator can ask of the cluster, from any node. Futures fail with a {@link io.cutline.core.CutlineException}.
 * A change is retried across a failover of the metadata, applied once, and known to every responsive node when its future completes.
 */
public interface Admin {
    /** Completes when the index takes writes. Fails with BAD_INDEX_NAME, INDEX_EXISTS or BAD_REQUEST. */
    CompletableFuture<Void> createIndex(
            String name, IndexSettings settings, Mapping mapping, List<AliasChange> aliases);

    default CompletableFuture<Void> createIndex(String name, IndexSettings settings, Mapping mapping) {
        return createIndex(name, settings, mapping, List.of());
    }

    /**
     * Completes when no node can take a write to the index or answer from it. If that takes too long it fails with
     * UNAVAILABLE, and the {@link Deletion} goes on by itself.
     */
    CompletableFuture<Void> deleteIndex(String name);

    /** The same. It fails with UNAVAILABLE if the name has any index but the one that is known. */
    CompletableFuture<Void> deleteIndex(String name, Optional<UUID> known);

    /** Completes when an index that is being created takes writes, or fails with UNAVAILABLE after the timeout. */
    CompletableFuture<Void> awaitOpen(String name, Duration timeout);

    /** Those that are {@link IndexTemplate#applying} to a new index, of all that were acknowledged before this call. */
    CompletableFuture<List<IndexTemplate>> templatesFor(String index);

    /** Replaces the one of its name, unless it has to be new. */
    CompletableFuture<Void> putTemplate(IndexTemplate template, boolean onlyIfNew);

    CompletableFuture<Void> deleteTemplate(String name, boolean legacy);

    /** Adds the fields that the index lacks. Every write sent afterwards is checked against them. */
    CompletableFuture<Void> putMapping(String index, Mapping added);

    /** Likewise, but it fails if the name has another index by then. */
    CompletableFuture<Void> putMapping(IndexInfo meant, Mapping added);

    default CompletableFuture<Void> putMapping(String index, List<Mapping.Field> fields) {
        return putMapping(index, new Mapping(fields));
    }

    /**
     * Maps new fields of a dynamic index, unless others have taken their names, and gives the index as it then is. Fails with UNAVAILABLE if it has gone.
     *
     * @param newTo gives the fields. It gets a mapping with every acknowledged change, whereas the caller's may be of any age
     */
    CompletableFuture<IndexInfo> offerFields(IndexInfo index, Function<Mapping, List<Mapping.Field>> newTo);

    /** Sets {@code gc_deletes}, where 0 unsets it. It holds for every write sent afterwards. */
    CompletableFuture<Void> keepDeletes(String index, long millis);

    /** Gives the number of a new round of an import. By then no shard takes a document that was read in a round before {@code first}. */
    CompletableFuture<Integer> beginImportRound(IndexInfo index, int first);

    /** Makes all the changes at once, or none. Completes when no node can go by the aliases as they were. */
    CompletableFuture<Void> changeAliases(List<AliasChange> changes);

    /** Likewise, or fails with VERSION_CONFLICT if any index has one of those aliases' names. */
    CompletableFuture<Void> addUnusedAliases(List<AliasChange> changes);

    /** Likewise, for saved views. */
    CompletableFuture<Void> changeViews(List<ViewChange> changes);

    /**
     * Changes {@code number_of_replicas}. The replicas come and go afterwards, learners before voters. Lowering it below two
     * fails with BAD_REQUEST unless it is forced.
     */
    CompletableFuture<Void> setReplicas(String index, int replicas, boolean forced);

    /** Makes all the changes at once, or none. */
    CompletableFuture<Void> changeAccess(List<AccessChange> changes, Optional<Author> by);

    /** Makes a user, who needs both, or changes what is given. */
    default CompletableFuture<Void> putUser(
            String name, Optional<String> verifier, Optional<Rights> rights, Optional<Author> by) {
        return changeAccess(
                List.of(new AccessChange.PutUser(
                        name, AccessChange.Expect.ANYTHING, verifier, rights, Optional.empty())),
                by);
    }

    /** Starts or stops moving every replica off a node. */
    CompletableFuture<Void> drain(String node, boolean draining);

    /** Removes a node that is down from the list of nodes. Refused while it holds a replica. */
    CompletableFuture<Void> forgetNode(String node);

    /**
     * Lets each group of the index that has no leader go on with the replicas on the nodes that are up, or empty if there
     * are none. Acknowledged writes may be lost, so the index gets a new epoch. It gets one too if every group has a
     * leader, which is the way out when a leader has come back without some of its writes. Before it gives up a replica, it
     * waits until that replica's node has heard of it or has no write lease. If the index is being deleted, it only waits for
     * that to end. It fails with UNAVAILABLE, and changes nothing, if a node that is up
     * may have an intact replica of such a group and does not open it soon.
     */
    CompletableFuture<Void> acceptDataLoss(String index);

    /**
     * Lets the metadata, if it has no leader, go on with the voters that answer. Recent changes may be lost, and with them any index
     * created since. Every user and role is suspended. Where there may be any, it then waits until the old write leases have lapsed.
     */
    CompletableFuture<Void> acceptMetadataLoss();

    /** Asks every node how its replicas are now. Never fails: without the metadata, the answer is red. */
    CompletableFuture<Health> health();

    /** The first health that is {@code wanted} or better, or else the last one seen before the timeout. */
    CompletableFuture<Health> awaitHealth(Health.Status wanted, Duration timeout);
}
