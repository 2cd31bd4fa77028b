package io.cutline.metadata;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One version of the metadata. Each node holds a replica, which may lag. The maps are by name, and in its order.
 *
 * @param metadata the group that replicates this state. It has no shards, and its id is the cluster's
 * @param deletions the indices that are being deleted. They are not among {@code indices}
 * @param deleted the last indices whose deletion began, oldest first. They tell a node that was away what was not merely forgotten
 * @param fencing the {@link #fences}, unless there are none
 * @param past empty in a state that only earlier builds have changed
 * @param deletedNames empty until an index is deleted at wire level 10
 */
public record ClusterState(
        long version,
        Map<String, NodeInfo> nodes,
        Map<String, IndexInfo> indices,
        GroupInfo metadata,
        Map<String, User> users,
        Map<String, Deletion> deletions,
        @Added(tag = 0, skippable = true) List<UUID> deleted,
        @Added(tag = 2) Map<String, Role> roles,
        @Added(tag = 3) Optional<Fences> fencing,
        @Added(tag = 6) Optional<History> past,
        @Added(tag = 7) List<LastServed> lastServed,
        @Added(tag = 8) List<IndexTemplate> templates,
        @Added(tag = 20) Map<String, Repository> repositories,
        @Added(tag = 30) List<NamedCut> namedCuts,
        @Added(tag = 31) Map<String, SavedView> views,
        @Since(10) @Added(tag = 40) Optional<DeletedNames> deletedNames) {
    public static final ClusterState EMPTY = new ClusterState(0, Map.of(), Map.of());
    private static final int DELETIONS_REMEMBERED = 500;

    public ClusterState {
        nodes = Collections.unmodifiableMap(new TreeMap<>(nodes));
        indices = Collections.unmodifiableNavigableMap(new TreeMap<>(indices));
        users = Collections.unmodifiableMap(new TreeMap<>(users));
        deletions = Collections.unmodifiableMap(new TreeMap<>(deletions));
        deleted = List.copyOf(deleted);
        templates = List.copyOf(templates);
        views = ImmutableSortedMap.copyOf(views);
        namedCuts = List.copyOf(namedCuts);
        repositories = Collections.unmodifiableMap(new TreeMap<>(repositories));
        roles = Collections.unmodifiableMap(new TreeMap<>(roles));
        fencing = fencing.filter(fences -> !fences.equals(Fences.NONE));
    }

    /** A state without users or deletions. */
    public ClusterState(long version, Map<String, NodeInfo> nodes, Map<String, IndexInfo> indices, GroupInfo metadata) {
        this(
                version,
                nodes,
                indices,
                metadata,
                Map.of(),
                Map.of(),
                List.of(),
                Map.of(),
                Optional.empty(),
                Optional.empty(),
                List.of(),
                List.of(),
                Map.of(),
                List.of(),
                Map.of(),
                Optional.empty());
    }

    /** A state that no group replicates. */
    public ClusterState(long version, Map<String, NodeInfo> nodes, Map<String, IndexInfo> indices) {
        this(version, nodes, indices, GroupInfo.unstarted(new UUID(0, 0), 0, 0, List.of()));
    }

    public Optional<IndexInfo> index(String name) {
        return Optional.ofNullable(indices.get(name));
    }

    /** The index with this uuid that had this name, though a {@link Reshape} may have traded it for another since. */
    public Optional<IndexInfo> index(String name, UUID uuid) {
        IndexInfo named = indices.get(name);
        return named != null && named.uuid().equals(uuid)
                ? Optional.of(named)
                : index(Followers.otherName(name)).filter(other -> other.uuid().equals(uuid));
    }

    /** That index, as it is in this state. */
    public Optional<IndexInfo> current(IndexInfo then) {
        return index(then.name(), then.uuid());
    }

    /** The hidden indices. To find that there are none takes one look-up. */
    public Collection<IndexInfo> followers() {
        var sorted = (NavigableMap<String, IndexInfo>) indices;
        String first = sorted.ceilingKey(Followers.PREFIX);
        return first == null || !Followers.isHidden(first)
                ? List.of()
                : Maps.filterKeys(sorted, Followers::isHidden).values();
    }

    /** As clients see it. */
    public ClusterState shown() {
        return followers().isEmpty() ? this : withOnly(name -> !Followers.isHidden(name));
    }

    /**
     * Fails with UNAVAILABLE while an index of this name is being deleted. It would be untrue to say that there is none, as
     * nodes out of reach may still be taking writes to it.
     */
    public void requireNoDeletion(String name) {
        if (deletions.containsKey(name)) {
            throw ErrorCode.UNAVAILABLE.error(describeDeletion(name));
        }
    }

    /** In plain words, what one of the {@link #deletions} waits for. */
    public String describeDeletion(String name) {
        List<String> away = deletions.get(name).unfenced(this::isUp, this::isSupplanting);
        return away.isEmpty()
                ? "index [%s] is being deleted, which ends once no node can answer from it".formatted(name)
                : ("index [%s] is being deleted, which waits for nodes %s, as they may still take writes to it. "
                                + "It ends by itself when they are back or their leases have lapsed")
                        .formatted(name, away);
    }

    /** The index, or INDEX_NOT_FOUND, or UNAVAILABLE while it is being deleted. A hidden one is not found. */
    public IndexInfo requireIndex(String name) {
        requireNoDeletion(name);
        return index(name)
                .filter(_ -> !Followers.isHidden(name))
                .orElseThrow(() -> ErrorCode.INDEX_NOT_FOUND.error("no such index [", name, "]"));
    }

    /** As {@link #requireIndex}, for a name that no client has chosen. It finds a hidden index too. */
    public IndexInfo requireAnyIndex(String name) {
        requireNoDeletion(name);
        return index(name).orElseGet(() -> requireIndex(name));
    }

    /** Fails with UNAVAILABLE if an index has this name, and is not the one that had it when a request began. */
    public void requireNoOtherIndex(String name, Optional<UUID> known) {
        Optional<UUID> now = index(name).map(IndexInfo::uuid);
        if (now.isPresent() && !now.equals(known)) {
            throw ErrorCode.UNAVAILABLE.error(
                    "index [",
                    name,
                    "] may be newer than this request, so nothing was changed. Send it again if it is meant for that index");
        }
    }

    /** The index of this name, or those that have it as an alias. */
    public List<IndexInfo> named(String name) {
        IndexInfo index = indices.get(name);
        return index != null && !Followers.isHidden(name)
                ? List.of(index)
                : indices.values().stream()
                        .filter(each -> each.aliases().containsKey(name))
                        .toList();
    }

    /** The one index that a name or an alias stands for. Fails with BAD_REQUEST if an alias has no such one. */
    public Optional<IndexInfo> resolve(String name, boolean forWrites) {
        List<IndexInfo> named = named(name);
        if (forWrites && !named.isEmpty()) {
            return Optional.of(writeIndexOf(name)
                    .orElseThrow(() -> ErrorCode.BAD_REQUEST.error(
                            "no index takes the writes to alias [", name, "]: give one is_write_index")));
        }
        if (named.size() > 1) {
            throw ErrorCode.BAD_REQUEST.error("alias [", name, "] has more than one index");
        }
        return named.stream().findFirst();
    }

    /** The index that takes the writes to a name or an alias, if any does. */
    public Optional<IndexInfo> writeIndexOf(String name) {
        List<IndexInfo> named = named(name);
        return named.stream()
                .filter(index -> switch (index.aliases().getOrDefault(name, AliasWrites.ALWAYS)) {
                    case ALWAYS -> true;
                    case IF_ALONE -> named.size() == 1;
                    case NEVER -> false;
                })
                .findFirst();
    }

    /** Empty for a node that names none, or is not listed. */
    public String zoneOf(String node) {
        NodeInfo info = nodes.get(node);
        return info == null ? "" : info.zone();
    }

    public boolean isUp(String node) {
        return nodes.containsKey(node) && nodes.get(node).up();
    }

    /** Whether an earlier node of this name may still be running, and count for something. */
    public boolean isSupplanting(String node) {
        return nodes.containsKey(node) && nodes.get(node).supplanting();
    }

    public Fences fences() {
        return fencing.orElse(Fences.NONE);
    }

    public boolean listsAsUp(Holder holder) {
        return isUp(holder.node()) && Holder.of(nodes.get(holder.node())).equals(holder);
    }

    /** Every process that may hold a lease on this state or an earlier one. */
    public Stream<Holder> holders() {
        return Stream.concat(processesUp().stream(), lapsing());
    }

    /** Those of the {@link #holders} that may go by this name. */
    public Stream<Holder> holdersNamed(String node) {
        return Stream.concat(
                Stream.ofNullable(nodes.get(node)).filter(NodeInfo::up).map(Holder::of),
                lapsing().filter(holder -> holder.mayBeNamed(node)));
    }

    private Stream<Holder> lapsing() {
        return fences().lapsing().stream().map(Fences.Lapsing::holder);
    }

    private List<Holder> processesUp() {
        return nodes.values().stream().filter(NodeInfo::up).map(Holder::of).toList();
    }

    /** Whether processes that have not heard some news may be a quorum. {@code hasHeard} speaks only of those that are listed. */
    public boolean mayHaveUnawareQuorum(GroupInfo group, Predicate<String> hasHeard) {
        // A predecessor that its group has unseated makes no quorum with the rest, but it may with other predecessors.
        return !group.unawareQuorum(hasHeard, this::isSupplanting).isEmpty()
                || !group.quorumAmong(node -> isSupplanting(node) || hasLeasedPredecessor(node))
                        .isEmpty();
    }

    boolean hasLeasedPredecessor(String node) {
        return nodes.containsKey(node)
                && lapsing()
                        .anyMatch(holder -> holder.node().equals(node) && !holder.equals(Holder.of(nodes.get(node))));
    }

    /**
     * Whether a write to this group would be on one disk only, although the index has replicas and the cluster has three
     * members that hold data, whether up, down or draining. A group that an accepted loss left on one is excused until
     * it has had a second.
     */
    public boolean awaitsSecondReplica(IndexInfo index, GroupInfo group) {
        return group.members().size() == 1
                && index.settings().replicas() > 0
                && !group.rescue().excused()
                && dataMembers() >= 3;
    }

    /**
     * Whether the metadata is on one disk, although another node could vote. No replica is placed meanwhile: if that disk were lost, the
     * cluster would forget every index, however many copies it had.
     */
    public boolean awaitsSecondVoter() {
        List<String> voters = metadata.isShrinkingToOne() ? metadata.target() : metadata.members();
        return voters.size() == 1
                && nodes.values().stream()
                        .anyMatch(node -> node.up() && !node.draining() && !voters.contains(node.name()));
    }

    /** A founding voter counts, although it may not have been listed yet. */
    private long dataMembers() {
        return Stream.concat(nodes.keySet().stream(), metadata.members().stream())
                .distinct()
                .map(nodes::get)
                .filter(node -> node == null || node.traits().holdsData())
                .count();
    }

    public Stream<GroupInfo> dataGroups() {
        return indices.values().stream().flatMap(index -> index.groups().stream());
    }

    /** The metadata's group, and then every index's. */
    public Stream<GroupInfo> groups() {
        return Stream.concat(Stream.of(metadata), dataGroups());
    }

    /** The index that has this group. */
    public Optional<IndexInfo> indexOf(UUID group) {
        return indices.values().stream()
                .filter(index ->
                        index.groups().stream().anyMatch(listed -> listed.id().equals(group)))
                .findAny();
    }

    public History history() {
        return past.orElse(History.NONE);
    }

    public Ancestry ancestry() {
        return new Ancestry(version, history());
    }

    private ClusterState with(Consumer<StateDraft> change) {
        StateDraft draft = new StateDraft(this);
        change.accept(draft);
        return draft.toState();
    }

    public ClusterState withHistory(History history) {
        return with(next -> next.past = Optional.of(history));
    }

    public ClusterState withLastServed(List<LastServed> notes) {
        return with(next -> next.lastServed = notes);
    }

    public ClusterState withTemplates(List<IndexTemplate> newTemplates) {
        return with(next -> next.templates = newTemplates);
    }

    public ClusterState withViews(Map<String, SavedView> newViews) {
        return with(next -> next.views = newViews);
    }

    public ClusterState withNamedCuts(List<NamedCut> cuts) {
        return with(next -> next.namedCuts = cuts);
    }

    ClusterState withRepositories(Map<String, Repository> registered) {
        return with(next -> next.repositories = registered);
    }

    public ClusterState withVoters(GroupInfo voters) {
        return with(next -> next.metadata = voters);
    }

    public ClusterState withVersion(long newVersion) {
        return with(next -> next.version = newVersion);
    }

    public ClusterState withNodes(Map<String, NodeInfo> newNodes) {
        return with(next -> next.nodes = newNodes);
    }

    /** As {@link #withNodes}, and it remembers the leases of the processes that cease to be listed as up. */
    public ClusterState withNodesAndLeases(Map<String, NodeInfo> newNodes) {
        ClusterState next = withNodes(newNodes);
        return next.withFences(fences().following(processesUp(), next.processesUp(), version));
    }

    public ClusterState withRoles(Map<String, Role> newRoles) {
        return with(next -> next.roles = newRoles);
    }

    public ClusterState withEachIndex(UnaryOperator<IndexInfo> change) {
        return with(next -> next.indices = Maps.transformValues(indices, change::apply));
    }

    public ClusterState withFences(Fences fences) {
        return with(next -> next.fencing = Optional.of(fences));
    }

    /** For metadata that goes on from here although it may have gone further: it may have revoked any right, and listed any process. */
    public ClusterState afterLossOfMetadata() {
        return withUsers(Maps.transformValues(users, user -> user.withSuspended(true)))
                .withRoles(Maps.transformValues(roles, role -> role.withSuspended(true)))
                .withFences(fences().with(new Fences.Lapsing(Holder.UNKNOWN, version)));
    }

    public ClusterState withUsers(Map<String, User> newUsers) {
        return with(next -> next.users = newUsers);
    }

    public ClusterState withIndex(IndexInfo index) {
        Map<String, IndexInfo> changed = new TreeMap<>(indices);
        changed.put(index.name(), index);
        return with(next -> next.indices = changed);
    }

    public ClusterState withDeletion(String name, Deletion deletion) {
        Map<String, Deletion> changed = new TreeMap<>(deletions);
        changed.put(name, deletion);
        List<UUID> all = Stream.concat(deleted.stream(), Stream.of(deletion.index()))
                .distinct()
                .toList();
        List<UUID> last = all.subList(Math.max(0, all.size() - DELETIONS_REMEMBERED), all.size());
        return with(next -> {
            next.deletions = changed;
            next.deleted = last;
        });
    }

    /** Whether an index of this name and uuid, which is not listed, may have been deleted. Only the last deletions are remembered. */
    public boolean mayHaveDeleted(String name, UUID index) {
        return deleted.contains(index)
                || deleted.size() >= DELETIONS_REMEMBERED
                || deletedNames.filter(names -> names.mayInclude(name)).isPresent();
    }

    public ClusterState withDeletedName(IndexInfo index) {
        return with(next -> next.deletedNames =
                Optional.of(deletedNames.orElse(DeletedNames.NONE).with(index)));
    }

    /** The least epoch above all that any index has, or had when it was deleted. */
    public int firstUnusedEpoch() {
        int ofDeleted = deletedNames.map(DeletedNames::lastEpoch).orElse(-1);
        return indices.values().stream().mapToInt(IndexInfo::lastEpoch).reduce(ofDeleted, Math::max) + 1;
    }

    /** The least epoch in which a new index of this name has no term that a deleted one had. */
    public int firstEpochFor(String name) {
        return deletedNames
                .filter(names -> names.mayInclude(name))
                .map(names -> names.lastEpoch() + 1)
                .orElse(0);
    }

    /**
     * For deletions that go on by an operator's word that some nodes are gone. One that returns after all may have taken writes
     * since, and is no longer told that it may delete them.
     */
    public ClusterState withoutRecordOf(Predicate<Deletion> overridden) {
        List<UUID> kept = new ArrayList<>(deleted);
        deletions.values().stream().filter(overridden).map(Deletion::index).forEach(kept::remove);
        return with(next -> next.deleted = kept);
    }

    /** Without the index of this name, or its deletion. */
    public ClusterState withoutIndex(String name) {
        return withOnly(other -> !other.equals(name));
    }

    /** With only the indices whose names pass. */
    public ClusterState withOnly(Predicate<String> names) {
        Map<String, IndexInfo> changed = new TreeMap<>(indices);
        changed.keySet().removeIf(names.negate());
        Map<String, Deletion> pending = new TreeMap<>(deletions);
        pending.keySet().removeIf(names.negate());
        return with(next -> {
            next.indices = changed;
            next.deletions = pending;
        });
    }

    /** Makes the changes that are still current, and passes over the rest. */
    public ClusterState withChanges(List<GroupChange> changes) {
        Map<GroupInfo, GroupInfo> replacements = new HashMap<>();
        changes.forEach(change -> replacements.put(change.from(), change.to()));
        UnaryOperator<GroupInfo> replace = group -> replacements.getOrDefault(group, group);
        Map<String, IndexInfo> changed = new TreeMap<>(indices);
        changed.replaceAll((_, index) ->
                index.withGroups(index.groups().stream().map(replace).toList()));
        return with(next -> {
            next.indices = changed;
            next.metadata = replace.apply(metadata);
        });
    }
}
