package io.cutline.cluster.meta;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.core.data.DynamicTemplate;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.Author;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.Fences;
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.History;
import io.cutline.metadata.Holder;
import io.cutline.metadata.Incarnation;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexTemplate;
import io.cutline.metadata.LastServed;
import io.cutline.metadata.NamedCut;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Repository;
import io.cutline.metadata.ReshapeChange;
import io.cutline.metadata.SavedViews;
import io.cutline.metadata.TableName;
import io.cutline.metadata.ViewChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** A change to the metadata. Every voter applies it alike, so choices such as placement are made before it is logged. */
public sealed interface Command {
    /** The state afterwards. A refusal is thrown, and changes nothing. */
    ClusterState applyTo(ClusterState state);

    /** Records the voters of a new cluster, or in an earlier build's log those that were forced. Versions go on from above {@code lastVersion}. */
    @Tag(0)
    record SetVoters(GroupInfo group, long lastVersion) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.withVersion(Math.max(state.version(), lastVersion)).withVoters(group);
        }
    }

    /**
     * Adds nodes, or updates their addresses and whether they are up.
     *
     * @param withLeases false in stored entries of format 4
     */
    @Tag(1)
    record SeeNodes(List<NodeInfo> seen, @Added(tag = 3) boolean withLeases) implements Command {
        public SeeNodes(List<NodeInfo> seen) {
            this(seen, true);
        }

        @Override
        public ClusterState applyTo(ClusterState state) {
            Map<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
            seen.forEach(node -> nodes.merge(node.name(), node, (old, _) -> node.withDraining(old.draining())));
            return withLeases ? state.withNodesAndLeases(nodes) : state.withNodes(nodes);
        }
    }

    @Tag(2)
    record Drain(String node, boolean draining) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            Map<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
            nodes.put(node, requireNode(state, node).withDraining(draining));
            return state.withNodes(nodes);
        }
    }

    @Tag(3)
    record ForgetNode(String node) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            if (requireNode(state, node).up()) {
                throw ErrorCode.BAD_REQUEST.error("node [", node, "] is up: stop it first");
            }
            if (state.groups().anyMatch(group -> group.hosts().contains(node))) {
                throw ErrorCode.BAD_REQUEST.error("node [", node, "] still holds replicas: drain it first");
            }
            Map<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
            nodes.remove(node);
            return state.withNodes(nodes)
                    .withoutRecordOf(deletion -> deletion.groups().stream().anyMatch(group -> group.isOn(node)));
        }
    }

    /** @param hasOwnEpoch whether it follows every other index, and not only a deleted one of its name. False below wire level 10 */
    @Tag(4)
    record CreateIndex(
            IndexInfo index, @Since(10) @Added(tag = 0) boolean hasOwnEpoch) implements Command {
        public CreateIndex(IndexInfo index) {
            this(index, false);
        }

        @Override
        public ClusterState applyTo(ClusterState state) {
            state.requireNoDeletion(index.name());
            if (state.index(index.name()).isPresent()) {
                throw ErrorCode.INDEX_EXISTS.error("index [", index.name(), "] already exists");
            }
            ClusterState next = state.withIndex(
                    index.notBeforeEpoch(hasOwnEpoch ? state.firstUnusedEpoch() : state.firstEpochFor(index.name())));
            IndexRules.checkName(index.name());
            IndexRules.checkFields(index.mapping());
            IndexRules.checkRoom(next, index);
            Aliases.check(next, index);
            TableName.requireDistinct(next, Set.of(index.name()));
            return Aliases.noteChanged(next, index.aliases().keySet());
        }
    }

    /**
     * Begins a deletion, unless one is under way.
     *
     * @param meant the only index that it may delete. Empty below wire level 8
     * @param notesName false below wire level 10, whose states cannot hold it
     */
    @Tag(5)
    record DeleteIndex(
            String index,
            @Since(8) @Added(tag = 0) Optional<UUID> meant,
            @Since(10) @Added(tag = 1) boolean notesName) implements Command {
        public DeleteIndex(String index, Optional<UUID> meant) {
            this(index, meant, WireLevel.allows(10));
        }

        public DeleteIndex(String index) {
            this(index, Optional.empty());
        }

        @Override
        public ClusterState applyTo(ClusterState state) {
            if (meant.isPresent()) {
                state.requireNoOtherIndex(index, meant);
            }
            state.index(index).ifPresent(doomed -> NamedCut.requireNoneOf(doomed, state));
            if (state.deletions().containsKey(index)) {
                return state;
            }
            IndexInfo doomed = state.requireIndex(index);
            ClusterState next = ReshapeChange.withoutFollower(state, doomed)
                    .withoutIndex(index)
                    .withDeletion(index, Deletion.of(doomed));
            return Aliases.noteChanged(
                    notesName ? next.withDeletedName(doomed) : next,
                    doomed.aliases().keySet());
        }
    }

    /**
     * @param groupsRevision the highest {@link Mapping#revision} that the index's groups hold
     * @param mayAddIgnoreMalformed false in earlier logs, whose replay must refuse that as its first run did
     */
    @Tag(6)
    record PutMapping(
            String index,
            List<Mapping.Field> fields,
            @Added(tag = 1) Map<String, Mapping.Dynamic> dynamic,
            @Added(tag = 2) String meta,
            @Added(tag = 0) int groupsRevision,
            @Added(tag = 3) Map<String, Boolean> alwaysDynamic,
            @Added(tag = 4) Optional<List<DynamicTemplate>> templates,
            @Since(9) @Added(tag = 5) boolean mayAddIgnoreMalformed)
            implements Command {
        public PutMapping(String index, Mapping added, int groupsRevision) {
            this(
                    index,
                    added.fields(),
                    added.dynamic(),
                    added.meta(),
                    groupsRevision,
                    added.alwaysDynamic(),
                    added.templates(),
                    WireLevel.allows(9));
        }

        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            // Merging takes quadratic time, so a request that is too large by itself is refused first.
            IndexRules.checkFields(new Mapping(fields));
            Mapping mapping = revisedPast(groupsRevision, old.mapping())
                    .ignoringMalformedAs(mayAddIgnoreMalformed ? fields : List.of())
                    .with(new Mapping(fields, dynamic, meta, 0, 0, alwaysDynamic, templates));
            IndexRules.checkFields(mapping);
            IndexRules.checkFieldsOfFollower(old.withMapping(mapping), state);
            return TableName.requireDistinct(state.withIndex(old.withMapping(mapping)), Set.of(index));
        }
    }

    @Tag(7)
    record ChangeGroups(List<GroupChange> changes) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.withChanges(changes);
        }
    }

    /**
     * Changes groups in a way that may lose writes, all or none, and starts the index's next epoch.
     *
     * @param absent the nodes whose replicas are given up because they are down
     * @param freeze the one whose leases were waited out, if any replica is given up. While it stands the groups have acknowledged
     *     nothing, so this entry is harmless however late it is applied
     * @param leastEpoch if above 0, the next epoch is at least this and follows every other index's. It is 0 below wire level 10
     */
    @Tag(8)
    record AcceptLoss(
            String index,
            List<GroupChange> changes,
            @Added(tag = 0) List<String> absent,
            @Added(tag = 3) Optional<UUID> freeze,
            @Since(10) @Added(tag = 4) int leastEpoch)
            implements Command {
        public AcceptLoss(String index, List<GroupChange> changes, List<String> absent) {
            this(index, changes, absent, Optional.empty(), 0);
        }

        AcceptLoss notBeforeEpoch(int least) {
            return new AcceptLoss(index, changes, absent, freeze, least);
        }

        public AcceptLoss under(Fences.Freeze standing) {
            return new AcceptLoss(index, changes, absent, Optional.of(standing.id()), leastEpoch);
        }

        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireAnyIndex(index);
            if (!changes.stream().map(GroupChange::from).allMatch(old.groups()::contains)) {
                throw ErrorCode.VERSION_CONFLICT.error(
                        "the groups of index [", index, "] changed meanwhile: look again");
            }
            if (absent.stream().anyMatch(state::isUp)) {
                throw ErrorCode.VERSION_CONFLICT.error("one of nodes ", absent, " has returned meanwhile: look again");
            }
            if (freeze.filter(id -> !state.fences().hasFreeze(id)).isPresent()
                    || old.groups().stream()
                            .anyMatch(group -> LastServed.byLeasedPredecessor(state, group)
                                    && (freeze.isEmpty() || !state.fences().isFrozen(group.id())))) {
                throw ErrorCode.VERSION_CONFLICT.error(
                        "index [", index, "] may have taken writes meanwhile: look again");
            }
            // A loss of metadata may have forgotten epochs, which nodes still have cuts and views of.
            int epoch = Math.max(
                    old.tenureSoFar().lastEpoch() + 1, Era.of(state.version()).number());
            if (leastEpoch > 0) {
                epoch = Math.max(epoch, Math.max(leastEpoch, state.firstUnusedEpoch()));
            }
            return state.withIndex(ReshapeChange.afterAcceptedLoss(old.inEpoch(epoch), state))
                    .withChanges(changes)
                    .withFences(state.fences().thawed(each -> each.index().equals(index)));
        }
    }

    /** Stops an index that has lost writes, unless that epoch is over. */
    @Tag(60)
    record NoteLoss(UUID index, int epoch) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.indices().values().stream()
                    .filter(known -> known.uuid().equals(index) && known.epoch() == epoch)
                    .findAny()
                    .map(known -> state.withIndex(known.withLostWrites()))
                    .orElse(state);
        }
    }

    /** A {@link ChangeAccess} of one user, as logs of format 4 hold it. */
    @Tag(9)
    record PutUser(
            String name,
            Optional<String> verifier,
            Optional<Rights> rights,
            @Added(tag = 0) Optional<Author> by) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            var change =
                    new AccessChange.PutUser(name, AccessChange.Expect.ANYTHING, verifier, rights, Optional.empty());
            return new ChangeAccess(List.of(change), by).applyTo(state);
        }
    }

    /** Likewise. */
    @Tag(10)
    record DeleteUser(String name, @Added(tag = 0) Optional<Author> by) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return new ChangeAccess(List.of(new AccessChange.DeleteUser(name)), by).applyTo(state);
        }
    }

    /** Never sent. Stored logs of format 4 may have it, and every voter must come to the same state from them. */
    @Tag(11)
    record MarkForced(UUID index) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return nameOfDeleted(state, index)
                    .map(name -> state.withDeletion(
                                    name, state.deletions().get(name).asForced())
                            .withoutRecordOf(Deletion::forced))
                    .orElse(state);
        }
    }

    /** Frees the name of the index with this uuid. */
    @Tag(12)
    record FinishDeletion(UUID index) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return nameOfDeleted(state, index).map(state::withoutIndex).orElse(state);
        }
    }

    @Tag(13)
    record SetReplicas(String index, int replicas, boolean forced) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            IndexInfo changed = old.withSettings(old.settings().withReplicas(replicas));
            if (changed.settings().voters() < old.settings().voters() && !forced) {
                throw ErrorCode.BAD_REQUEST.error(
                        "with number_of_replicas below 2, the loss of one node stops the writes to index [",
                        index,
                        "] or loses its data. To accept that, add ?force=true");
            }
            ClusterState next = Followers.of(old, state)
                    .map(follower -> state.withIndex(
                            follower.withSettings(follower.settings().withReplicas(replicas))))
                    .orElse(state)
                    .withIndex(changed);
            if (replicas > old.settings().replicas()) {
                IndexRules.checkRoomForAllReplicas(next);
            }
            return next;
        }
    }

    /** Adds the fields that a writer has found, but for those whose name another has taken first, or that there is no room for. */
    @Tag(20)
    record OfferFields(String index, List<Mapping.Field> fields) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            Mapping mapping = old.mapping();
            for (Mapping.Field field : fields) {
                if (!field.has(FieldOption.SUB_FIELD)
                        && mapping.dynamicAt(field.name()) == Mapping.Dynamic.TRUE
                        && mapping.isFree(field)) {
                    List<Mapping.Field> withSubFields = fields.stream()
                            .filter(each -> each.path().equals(field.name()))
                            .toList();
                    boolean fits = mapping.fields().size() + withSubFields.size() <= Mapping.MAX_FIELDS;
                    mapping = fits ? mapping.with(withSubFields) : mapping;
                }
            }
            return state.withIndex(old.withMapping(mapping));
        }
    }

    /** @param groupsRevision as for {@link PutMapping} */
    @Tag(21)
    record KeepDeletes(String index, long millis, int groupsRevision) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            return state.withIndex(
                    old.withMapping(revisedPast(groupsRevision, old.mapping()).keepingDeletes(millis)));
        }
    }

    /** Takes back what a group's mapping has and the metadata has forgotten, by the rule by which groups merge mappings. */
    @Since(8)
    @Tag(28)
    record RecallMapping(String index, UUID meant, Mapping held) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            state.requireNoOtherIndex(index, Optional.of(meant));
            IndexInfo old = state.requireIndex(index);
            Mapping mapping = old.mapping().including(held);
            IndexRules.checkFields(mapping);
            return TableName.requireDistinct(state.withIndex(old.withMapping(mapping)), Set.of(index));
        }
    }

    /** See {@link Mapping#inNextImportRound}. */
    @Since(8)
    @Tag(27)
    record BeginImportRound(String index, int first, int groupsRevision) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            return state.withIndex(
                    old.withMapping(revisedPast(groupsRevision, old.mapping()).inNextImportRound(first)));
        }
    }

    /** Makes all the changes or none. */
    @Tag(22)
    record ChangeAliases(List<AliasChange> changes) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return Aliases.change(state, changes);
        }
    }

    @Tag(23)
    record PutTemplate(IndexTemplate template, boolean onlyIfNew) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            if (onlyIfNew
                    && state.templates().stream().anyMatch(old -> old.isNamed(template.name(), template.legacy()))) {
                throw ErrorCode.BAD_REQUEST.error("index template [", template.name(), "] already exists");
            }
            return state.withTemplates(template.addTo(state.templates()));
        }
    }

    @Tag(24)
    record DeleteTemplate(String name, boolean legacy) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            List<IndexTemplate> left = new ArrayList<>(state.templates());
            if (!left.removeIf(template -> template.isNamed(name, legacy))) {
                throw ErrorCode.TEMPLATE_NOT_FOUND.error("no such template [", name, "]");
            }
            return state.withTemplates(left);
        }
    }

    /** Makes all the changes or none. */
    @Tag(25)
    record ChangeViews(List<ViewChange> changes) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return SavedViews.change(state, changes);
        }
    }

    /** Makes all the changes or none. All but one's own password needs an admin. */
    @Tag(30)
    record ChangeAccess(List<AccessChange> changes, Optional<Author> by) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            by.map(author -> author.in(state))
                    .filter(caller -> !changes.stream().allMatch(change -> change.setsOnlyPasswordOf(caller.name())))
                    .ifPresent(caller -> caller.require(Right.ADMIN, Rights.EVERY_INDEX));
            ClusterState next = state;
            for (AccessChange change : changes) {
                next = change.applyTo(next);
            }
            return next;
        }
    }

    /** Groups keep the higher revision, and a loss of metadata can have left them with one that it has forgotten. */
    private static Mapping revisedPast(int groupsRevision, Mapping own) {
        return groupsRevision <= own.revision() ? own : own.skippingTo(groupsRevision + 1);
    }

    /** The leader has waited out the last leases of these processes, so no later leader needs to. */
    @Tag(40)
    record EndLeases(List<Fences.Lapsing> lapsed) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.withFences(state.fences().without(lapsed));
        }
    }

    /** The first entry of a loss that gives up replicas. It loses nothing, and is refused whenever that loss would be. */
    @Tag(41)
    record Freeze(Fences.Freeze freeze, AcceptLoss planned) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            ClusterState frozen = state.withFences(state.fences().with(freeze));
            planned.under(freeze).applyTo(frozen);
            return frozen;
        }
    }

    /** Calls off the loss for which a freeze was made. */
    @Tag(42)
    record Thaw(UUID freeze) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.withFences(state.fences().thawed(each -> each.id().equals(freeze)));
        }
    }

    /** Records an accepted loss of the metadata, and the voters that are left. */
    @Tag(50)
    record BeginHistory(LossPlan plan, List<String> survivors) implements Command {
        /** The state to go on from. The survivors' logs may have got further than any node had stored. */
        ClusterState baseGiven(ClusterState logged) {
            return logged.history().id() == plan.history()
                            || logged.ancestry().isBetterThan(plan.newest().ancestry())
                    ? logged
                    : plan.newest();
        }

        @Override
        public ClusterState applyTo(ClusterState base) {
            if (base.history().id() == plan.history()) {
                return base;
            }
            long version = Math.max(base.version(), plan.era().start());
            return base.afterLossOfMetadata()
                    .withVersion(version)
                    .withVoters(base.metadata().rescuedOn(survivors, plan.era().number()))
                    .withHistory(base.history().afterLoss(plan.history(), version + 1, plan.present()));
        }
    }

    /** Halts the metadata until an override, if it lacks a state that this node has stored. */
    @Tag(51)
    record Testify(String node, History.Point stored) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.ancestry().contains(stored)
                    ? state
                    : state.withHistory(state.history().witnessedBy(node));
        }
    }

    /** Records how far a node's only replicas had got when it stopped, unless another has taken its name. */
    @Tag(52)
    record NoteStops(List<LastServed> notes) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            notes.forEach(note -> requireListed(state, note.holder()));
            Stream<LastServed> added = notes.stream()
                    .filter(note ->
                            LastServed.in(state, note.group(), note.node()).isEmpty());
            return state.withLastServed(
                    Stream.concat(state.lastServed().stream(), added).toList());
        }
    }

    /** Withdraws a note, for the process at this address, whose replica it vouches for. */
    @Tag(53)
    record Resume(
            LastServed note,
            String address,
            @Since(8) @Added(tag = 0) Optional<Incarnation> incarnation) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            requireListed(state, new Holder(note.node(), address, incarnation));
            if (!LastServed.in(state, note.group(), note.node()).orElse(note).equals(note)) {
                throw ErrorCode.VERSION_CONFLICT.error("group ", note.group(), " has been served meanwhile");
            }
            return state.withLastServed(state.lastServed().stream()
                    .filter(other -> !other.equals(note))
                    .toList());
        }
    }

    @Tag(80)
    record PutRepository(Repository repository) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return repository.addTo(state);
        }
    }

    @Tag(81)
    record DeleteRepository(String name) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return Repository.named(name, state).removeFrom(state);
        }
    }

    /** Makes all the changes or none. */
    @Tag(82)
    record Together(List<Command> steps) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            ClusterState next = state;
            for (Command step : steps) {
                next = step.applyTo(next);
            }
            return next;
        }
    }

    /** Changes nothing. It keeps the steps that it is {@link Together} with from another index of that name. */
    @Since(8)
    @Tag(26)
    record RequireIndex(String name, UUID meant) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            state.requireNoOtherIndex(name, Optional.of(meant));
            return state;
        }
    }

    /** Changes nothing. It keeps the steps that it is {@link Together} with from names that an index or an alias has. */
    @Since(8)
    @Tag(84)
    record RequireUnused(List<String> names) implements Command {
        public boolean holdsIn(ClusterState state) {
            return names.stream().allMatch(name -> state.named(name).isEmpty());
        }

        @Override
        public ClusterState applyTo(ClusterState state) {
            if (!holdsIn(state)) {
                throw ErrorCode.VERSION_CONFLICT.error("one of the names ", names, " has just been taken");
            }
            return state;
        }
    }

    /** Gives up the restore of an index, unless that has opened. */
    @Tag(83)
    record FailRestore(UUID index, String reason) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.withEachIndex(each -> each.restoring()
                    .filter(_ -> each.uuid().equals(index))
                    .map(source -> each.restoredFrom(source.failed(reason)))
                    .orElse(each));
        }
    }

    @Tag(90)
    record ChangeCuts(CutChange change) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return change.applyTo(state);
        }
    }

    @Since(9)
    @Tag(62)
    record ChangeReshape(ReshapeChange change) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            ClusterState next = change.applyTo(state);
            if (change instanceof ReshapeChange.Begin begin) {
                IndexRules.checkFields(begin.follower().mapping());
                IndexRules.checkFieldsOfFollower(
                        next.requireIndex(begin.follower().name()), next);
                IndexRules.checkRoom(next, begin.follower());
            } else if (change instanceof ReshapeChange.Switch step) {
                IndexRules.checkFieldsOfFollower(state.requireIndex(step.index()), state);
            }
            return next;
        }
    }

    private static void requireListed(ClusterState state, Holder process) {
        if (!Holder.of(requireNode(state, process.node())).isInPlaceOf(process)) {
            throw ErrorCode.VERSION_CONFLICT.error(
                    "node [", process.node(), "] is not that process at ", process.transport());
        }
    }

    private static Optional<String> nameOfDeleted(ClusterState state, UUID index) {
        return state.deletions().keySet().stream()
                .filter(name -> state.deletions().get(name).index().equals(index))
                .findFirst();
    }

    private static NodeInfo requireNode(ClusterState state, String node) {
        return Optional.ofNullable(state.nodes().get(node))
                .orElseThrow(() -> ErrorCode.BAD_REQUEST.error("no such node [", node, "]"));
    }
}
