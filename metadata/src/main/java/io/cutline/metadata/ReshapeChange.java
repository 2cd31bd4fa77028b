package io.cutline.metadata;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.Reshape.Progress;
import io.cutline.metadata.Reshape.Stage;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One step in the life of a {@link Reshape}. Those of its driver name their turn, and are refused in any other. */
@Since(9)
public sealed interface ReshapeChange {
    /** Each is driven by the metadata's leader, which holds a page of changes for it. */
    int MOST_AT_ONCE = 8;

    /** The state afterwards. A refusal is thrown. */
    ClusterState applyTo(ClusterState state);

    /**
     * Lists an empty follower.
     *
     * @param follower under the holder's name. It is given its own, and a later epoch if its line has had that one, and whatever the
     *     holder has gained since it was planned
     * @param hasOwnEpoch whether it follows every other index, and not only its line. False below wire level 10
     */
    @Since(9)
    @Tag(0)
    record Begin(
            IndexInfo follower,
            Reshape.Terms terms,
            boolean switches,
            @Since(10) @Added(tag = 0) boolean hasOwnEpoch) implements ReshapeChange {
        public Begin(IndexInfo follower, Reshape.Terms terms, boolean switches) {
            this(follower, terms, switches, WireLevel.allows(10));
        }

        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo holder = holderIn(state, follower.name(), terms.original());
            String hidden = Followers.otherName(holder.name());
            state.requireNoDeletion(hidden);
            if (holder.reshape().isPresent()) {
                throw ErrorCode.VERSION_CONFLICT.error(
                        "index [",
                        holder.name(),
                        "] has a reshape already. To end that: DELETE /",
                        holder.name(),
                        "/_reshape");
            } else if (state.followers().size() >= MOST_AT_ONCE) {
                throw ErrorCode.BAD_REQUEST.error("a cluster may have ", MOST_AT_ONCE, " reshapes at once");
            }
            requireReplaceable(holder, follower, terms, state);
            IndexInfo listed =
                    terms.changedFields().isPresent() ? FollowerDefinition.of(holder, follower, terms) : follower;
            Tenure tenure = holder.tenureSoFar();
            int epoch = Math.max(hasOwnEpoch ? state.firstUnusedEpoch() : tenure.lastEpoch() + 1, follower.epoch());
            Reshape begun = new Reshape(
                    terms,
                    nextTurn(state),
                    state.history().id(),
                    switches ? follower.uuid() : holder.uuid(),
                    Stage.COPYING,
                    Progress.NONE);
            return with(state, holder.with(tenure.reaching(epoch)), begun)
                    .withIndex(listed.named(hidden)
                            .inEpoch(epoch)
                            .with(new Tenure(tenure.line(), Tenure.NEVER, 0, epoch, Optional.empty())));
        }
    }

    /** Begins a turn, which deposes any other driver and gives up any attempt at a switch. */
    @Since(9)
    @Tag(1)
    record Claim(String index, long turn) implements ReshapeChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo holder = state.requireIndex(index);
            Reshape old = inTurn(holder, turn);
            long next = nextTurn(state);
            if (old.isInDoubt(state)) {
                long history = state.history().id();
                return with(
                        state,
                        holder,
                        new Reshape(old.terms(), next, history, holder.uuid(), Stage.RECOVERING, old.progress()));
            }
            return old.stage() == Stage.SEALING
                    ? with(state, reopened(holder, next), old.inTurn(next).at(Stage.READY, old.progress()))
                    : with(state, holder, old.inTurn(next));
        }
    }

    /**
     * Records progress, and gives the follower the holder's new fields. To go on to SEALING begins a turn. A reshape that has stopped keeps
     * its reason, by which {@link Discard} goes.
     */
    @Since(9)
    @Tag(2)
    record Advance(String index, long turn, Stage from, Stage to, Progress progress) implements ReshapeChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo holder = state.requireIndex(index);
            Reshape old = atStage(state, holder, turn, from);
            require(from != Stage.STOPPED, holder);
            require(from != Stage.SEALING && (to != Stage.SEALING || from == Stage.READY), holder);
            return with(state, holder, old.at(to, progress).inTurn(to == Stage.SEALING ? nextTurn(state) : turn))
                    .withIndex(Followers.upToDate(holder, state));
        }
    }

    /**
     * Moves the name. The holder must have been sealed in this turn, and the follower must have all that it had then.
     *
     * @param wayBack from where the former holder is to follow
     */
    @Since(9)
    @Tag(3)
    record Switch(String index, long turn, Progress wayBack) implements ReshapeChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo holder = state.requireIndex(index);
            Reshape old = atStage(state, holder, turn, Stage.SEALING);
            IndexInfo follower = Followers.upToDate(holder, state);
            require(old.wanted().equals(follower.uuid()), holder);
            requireReplaceable(holder, follower, old.terms(), state);
            return switched(state, holder, old.at(Stage.KEEPING, wayBack));
        }
    }

    /** Ends the doubt after a loss of metadata. Both must have been sealed in this turn, unless the holder is gone. */
    @Since(9)
    @Tag(4)
    record Recover(String index, long turn, boolean followerWasOpenLast) implements ReshapeChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo holder = state.requireIndex(index);
            Reshape old = inTurn(holder, turn);
            require(
                    old.stage() == Stage.RECOVERING
                            && old.history() == state.history().id(),
                    holder);
            Reshape stopped = old.stopped(old.hasAcceptedLoss() ? LOSS_ACCEPTED : "the metadata was lost");
            return followerWasOpenLast
                    ? switched(state, holder, stopped)
                    : with(state, reopened(holder, nextTurn(state)), stopped.inTurn(nextTurn(state)));
        }
    }

    /** Asks for the name to be the original's, or the other's. */
    @Since(9)
    @Tag(5)
    record Want(String index, boolean original) implements ReshapeChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo holder = state.requireIndex(index);
            Reshape old = holder.reshape().orElseThrow(() -> none(index));
            if (old.stage() == Stage.STOPPED || old.isInDoubt(state)) {
                throw ErrorCode.VERSION_CONFLICT.error(
                        "the reshape of index [",
                        index,
                        "] has stopped: ",
                        old.progress().problem());
            }
            boolean stays = original == holder.uuid().equals(old.terms().original());
            UUID wanted =
                    stays ? holder.uuid() : Followers.upToDate(holder, state).uuid();
            Stage stage = !stays && old.stage() == Stage.KEEPING ? Stage.COPYING : old.stage();
            return with(
                    state, holder, new Reshape(old.terms(), old.turn(), old.history(), wanted, stage, old.progress()));
        }
    }

    /**
     * Deletes the follower, and so ends the reshape. Unless it is forced, each of the holder's groups must just have answered.
     *
     * @param keptIn present if its time is up: the turn in which it must still be KEEPING
     * @param forced goes on although the follower may have writes that the holder lacks, or has been forgotten
     */
    @Since(9)
    @Tag(6)
    record Discard(String index, UUID holder, Optional<Long> keptIn, boolean forced) implements ReshapeChange {
        @Override
        public ClusterState applyTo(ClusterState state) {
            IndexInfo kept = holderIn(state, index, holder);
            keptIn.ifPresent(turn -> atStage(state, kept, turn, Stage.KEEPING));
            if (!forced) {
                Reshape old = kept.reshape().orElseThrow(() -> none(index));
                if (old.needsForceToDiscard(kept, state)) {
                    throw ErrorCode.VERSION_CONFLICT.error(
                            "the hidden copy of index [",
                            index,
                            "] may have writes that it has lost. To delete that anyway, add ?force=true");
                }
            }
            IndexInfo alone =
                    kept.with(kept.tenureSoFar().openIn(nextTurn(state)).with(Optional.empty()));
            return withoutFollower(state.withIndex(alone), alone);
        }
    }

    String LOSS_ACCEPTED = "a loss of writes was accepted";

    /** Begins the deletion of an index's follower, if it has one. */
    static ClusterState withoutFollower(ClusterState state, IndexInfo holder) {
        return Followers.of(holder, state)
                .map(follower -> {
                    NamedCut.requireNoneOf(follower, state);
                    return state.withoutIndex(follower.name()).withDeletion(follower.name(), Deletion.of(follower));
                })
                .orElse(state);
    }

    /** An accepted loss voids the index's numbers, and may have taken the entry that lifted its seal. */
    static IndexInfo afterAcceptedLoss(IndexInfo index, ClusterState state) {
        long turn = nextTurn(state);
        return index.tenure()
                .map(tenure -> index.with(tenure.reaching(index.epoch())
                        .openIn(turn)
                        .with(tenure.reshape().map(old -> old.inTurn(turn).stopped(LOSS_ACCEPTED)))))
                .orElse(index);
    }

    /** Throws unless the follower could take the holder's place, once it has its documents. */
    static void requireReplaceable(IndexInfo holder, IndexInfo follower, Reshape.Terms terms, ClusterState state) {
        holder.requireWhole();
        if (!holder.open()) {
            throw holder.notOpen();
        } else if (holder.lostWrites() || follower.lostWrites()) {
            throw ErrorCode.UNAVAILABLE.error((holder.lostWrites() ? holder : follower).describeLoss());
        } else if (holder.mapping().keepDeletesMillis() == Mapping.WHILE_IMPORTED.toMillis()) {
            throw ErrorCode.VERSION_CONFLICT.error("index [", holder.name(), "] is being imported");
        }
        requireNoViewInTheWay(holder, follower, terms, state, _ -> false);
    }

    /** @param mayName whether whoever gets the refusal may know of the view of that name */
    static void requireNoViewInTheWay(
            IndexInfo holder, IndexInfo follower, Reshape.Terms terms, ClusterState state, Predicate<String> mayName) {
        List<String> changed =
                terms.changedFields().map(Reshape.ChangedFields::names).orElse(List.of());
        List<Mapping.Field> dropped = holder.mapping().fields().stream()
                .filter(field -> changed.contains(field.name())
                        && follower.mapping().field(field.name()).isEmpty())
                .toList();
        for (SavedView view : state.views().values()) {
            view.sources().stream()
                    .filter(source -> !source.isView()
                            && SavedViews.indicesNamed(state, source.name()).contains(holder))
                    .flatMap(source -> needsOf(source, follower.mapping(), dropped, state))
                    .findFirst()
                    .ifPresent(need -> {
                        throw ErrorCode.DEPENDENT_OBJECTS.error(
                                mayName.test(view.name()) ? "view \"" + view.name() + '"' : "a view",
                                " needs ",
                                need,
                                ". Drop it first, and create it again afterwards");
                    });
        }
    }

    /** What a view sees of one table, and would see no more by this mapping. */
    private static Stream<String> needsOf(
            SavedView.Source source, Mapping mapping, List<Mapping.Field> dropped, ClusterState state) {
        List<String> nesting = TableName.resolve(source.name(), state).nesting();
        Stream<String> retyped = new Table(mapping, nesting)
                .fields().stream()
                        .filter(field -> source.columns().stream()
                                .anyMatch(column ->
                                        column.name().equals(field.nameInTable()) && column.type() != field.sqlType()))
                        .map(field -> "the type of field [" + field.name() + "]");
        Stream<String> gone = dropped.stream()
                .filter(field -> field.nesting().equals(nesting)
                        && source.columns().stream()
                                .anyMatch(column -> column.name().equals(field.nameInTable())))
                .map(field -> "field [" + field.name() + "], which the reshape would drop");
        return Stream.concat(retyped, gone);
    }

    static RuntimeException none(String index) {
        return ErrorCode.QUERY_NOT_FOUND.error("index [", index, "] has no reshape");
    }

    private static long nextTurn(ClusterState state) {
        return state.version() + 1;
    }

    private static IndexInfo holderIn(ClusterState state, String name, UUID meant) {
        IndexInfo holder = state.requireIndex(name);
        require(holder.uuid().equals(meant), holder);
        return holder;
    }

    private static Reshape inTurn(IndexInfo holder, long turn) {
        require(holder.reshape().filter(now -> now.turn() == turn).isPresent(), holder);
        return holder.reshape().orElseThrow();
    }

    private static Reshape atStage(ClusterState state, IndexInfo holder, long turn, Stage stage) {
        Reshape reshape = inTurn(holder, turn);
        require(reshape.stage() == stage && !reshape.isInDoubt(state), holder);
        return reshape;
    }

    private static void require(boolean holds, IndexInfo holder) {
        if (!holds) {
            throw ErrorCode.VERSION_CONFLICT.error(
                    "index [", holder.name(), "] or its reshape has changed meanwhile: look again");
        }
    }

    private static IndexInfo reopened(IndexInfo holder, long turn) {
        return holder.with(holder.tenureSoFar().openIn(turn));
    }

    private static ClusterState with(ClusterState state, IndexInfo holder, Reshape reshape) {
        return state.withIndex(holder.with(holder.tenureSoFar().with(Optional.of(reshape))));
    }

    private static ClusterState switched(ClusterState state, IndexInfo holder, Reshape next) {
        long turn = nextTurn(state);
        Tenure old = holder.tenureSoFar();
        IndexInfo follower = Followers.upToDate(holder, state);
        Reshape moved = new Reshape(next.terms(), turn, next.history(), follower.uuid(), next.stage(), next.progress());
        return Followers.traded(
                state,
                holder.with(old.with(Optional.empty())),
                follower.with(
                        old.reaching(follower.epoch()).since(turn).openIn(turn).with(Optional.of(moved))));
    }
}
