package io.cutline.cluster.meta;

import io.cutline.cluster.placement.SplitPlanner;
import io.cutline.cluster.state.AccessChange;
import io.cutline.cluster.state.AliasChange;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.Deletion;
import io.cutline.cluster.state.GroupChange;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Tag;
import io.cutline.core.wire.WireLevel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** A change to the metadata. Every voter applies it alike, so choices such as placement are made before it is logged. */
public sealed interface Command {
    /** The state afterwards. A refusal is thrown, and changes nothing. */
    ClusterState applyTo(ClusterState state);

    /** Records the voters of a new cluster, or those that an operator forced. Versions go on from above {@code lastVersion}. */
    @Tag(0)
    record SetVoters(GroupInfo group, long lastVersion) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return new ClusterState(
                    Math.max(state.version(), lastVersion),
                    state.nodes(),
                    state.indices(),
                    group,
                    state.users(),
                    state.deletions(),
                    state.roles(),
                    state.level());
        }
    }

    /** Adds nodes, or updates their addresses and whether they are up. */
    @Tag(1)
    record SeeNodes(List<NodeInfo> seen) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            Map<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
            seen.forEach(node -> nodes.merge(node.name(), node, (old, _) -> node.withDraining(old.draining())));
            return state.withNodes(nodes);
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
            return state.withNodes(nodes);
        }
    }

    @Tag(4)
    record CreateIndex(IndexInfo index) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            state.requireNoDeletion(index.name());
            if (state.index(index.name()).isPresent()) {
                throw ErrorCode.INDEX_EXISTS.error("index [", index.name(), "] already exists");
            }
            if (!state.named(index.name()).isEmpty()) {
                throw ErrorCode.BAD_INDEX_NAME.error(
                        "Invalid index name [", index.name(), "], already exists as alias");
            }
            ClusterState next = state.withIndex(index);
            IndexRules.checkAliases(next, index);
            IndexRules.checkName(index.name());
            IndexRules.checkFields(index.mapping());
            IndexRules.checkRoom(next, index);
            return next;
        }
    }

    /** Begins a deletion, unless one is under way. */
    @Tag(5)
    record DeleteIndex(String index) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.deletions().containsKey(index)
                    ? state
                    : state.withoutIndex(index).withDeletion(index, Deletion.of(state.requireIndex(index)));
        }
    }

    @Tag(6)
    record PutMapping(
            String index,
            List<Mapping.Field> fields,
            @Added(tag = 1) Map<String, Mapping.Dynamic> dynamic,
            @Added(tag = 2) String meta)
            implements Command {
        public PutMapping(String index, Mapping added) {
            this(index, added.fields(), added.dynamic(), added.meta());
        }

        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            // Merging takes quadratic time, so a request that is too large by itself is refused first.
            IndexRules.checkFields(new Mapping(fields));
            Mapping mapping = old.mapping().with(new Mapping(fields, dynamic, meta, 0, 0));
            IndexRules.checkFields(mapping);
            return state.withIndex(old.withMapping(mapping));
        }
    }

    @Tag(7)
    record ChangeGroups(List<GroupChange> changes) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.withChanges(changes);
        }
    }

    /** Changes groups in a way that may lose writes, all or none, and starts the index's next epoch. */
    @Tag(8)
    record AcceptLoss(String index, List<GroupChange> changes) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            if (!changes.stream().map(GroupChange::from).allMatch(old.groups()::contains)) {
                throw ErrorCode.VERSION_CONFLICT.error(
                        "the groups of index [", index, "] changed meanwhile: look again");
            }
            return state.withIndex(old.inNextEpoch()).withChanges(changes);
        }
    }

    /** What {@link ChangeAccess} can do to one user, as builds without roles know it. */
    @Tag(9)
    record PutUser(String name, Optional<String> verifier, Optional<Rights> rights) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return new AccessChange.PutUser(name, AccessChange.Expect.ANYTHING, verifier, rights, Optional.empty())
                    .applyTo(state);
        }
    }

    /** Likewise. */
    @Tag(10)
    record DeleteUser(String name) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return new AccessChange.DeleteUser(name).applyTo(state);
        }
    }

    /** Makes all the changes or none. */
    @Tag(value = 30, since = 1)
    record ChangeAccess(List<AccessChange> changes) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            ClusterState next = state;
            for (AccessChange change : changes) {
                next = change.applyTo(next);
            }
            return next;
        }

        /** The same in a command that builds without roles know, if there is one. */
        public Optional<Command> inOlderForm() {
            return switch (changes.size() == 1 ? changes.getFirst() : null) {
                case AccessChange.PutUser(var name, var expect, var verifier, var rights, var roles)
                when expect == AccessChange.Expect.ANYTHING
                        && roles.isEmpty()
                        && !rights.orElse(Rights.NONE).byPattern().containsValue(Right.MONITOR) ->
                    Optional.of(new PutUser(name, verifier, rights));
                case AccessChange.DeleteUser(String name) -> Optional.of(new DeleteUser(name));
                case null, default -> Optional.empty();
            };
        }
    }

    /** Lets the deletion of the index with this uuid finish although its groups are not fenced. */
    @Tag(11)
    record ForceDeletion(UUID index) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return nameOfDeleted(state, index)
                    .map(name ->
                            state.withDeletion(name, state.deletions().get(name).asForced()))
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
            ClusterState next = state.withIndex(changed);
            if (replicas > old.settings().replicas()) {
                IndexRules.checkRoomForAllReplicas(next);
            }
            return next;
        }
    }

    @Tag(14)
    record SetGroups(String index, int groups) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            IndexInfo changed = old.withSettings(old.settings().withGroups(groups));
            old.requireNoMerge(groups);
            return state.withIndex(changed);
        }
    }

    /** Records where a group is to split, unless it has changed, or other splits have come first and left no room. */
    @Tag(15)
    record BeginSplit(GroupInfo group, List<Integer> shards) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.indexOf(group)
                    .filter(index -> SplitPlanner.hasRoom(state, index, group, shards.size() + 1))
                    .map(_ -> state.withChanges(List.of(new GroupChange(group, group.splittingAt(shards)))))
                    .orElse(state);
        }
    }

    /** Puts a sealed group's children in its place, unless it has changed. No node opens a child before this. */
    @Tag(16)
    record FinishSplit(GroupInfo parent, List<GroupInfo> children) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.indexOf(parent)
                    .map(index -> state.withIndex(index.withGroups(index.groups().stream()
                            .flatMap(group -> group.equals(parent) ? children.stream() : Stream.of(group))
                            .toList())))
                    .orElse(state);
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

    @Tag(21)
    record KeepDeletes(String index, long millis) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo old = state.requireIndex(index);
            return state.withIndex(old.withMapping(old.mapping().keepingDeletes(millis)));
        }
    }

    /** Makes all the changes or none. */
    @Tag(22)
    record ChangeAliases(List<AliasChange> changes) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            ClusterState next = state;
            for (AliasChange change : changes) {
                next = next.withIndex(change.applyTo(next.requireIndex(change.index())));
            }
            for (String index :
                    changes.stream().map(AliasChange::index).distinct().toList()) {
                IndexRules.checkAliases(next, next.requireIndex(index));
            }
            return next;
        }
    }

    /** Says that every node knows this {@link WireLevel}. From then on no build of a lower one can follow the metadata. */
    @Tag(value = 31, since = 1)
    record RaiseLevel(int level) implements Command {
        @Override
        public ClusterState applyTo(ClusterState state) {
            return state.withLevel(Math.max(level, state.level()));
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
