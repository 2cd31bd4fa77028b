package io.cutline.cluster.recovery;

import io.cutline.cluster.disk.ReplicaFolder.Mark;
import io.cutline.cluster.recovery.ReplicaDecision.Ask;
import io.cutline.cluster.recovery.ReplicaDecision.Delete;
import io.cutline.cluster.recovery.ReplicaDecision.Disposal;
import io.cutline.cluster.recovery.ReplicaDecision.Finish;
import io.cutline.cluster.recovery.ReplicaDecision.First;
import io.cutline.cluster.recovery.ReplicaDecision.Keep;
import io.cutline.cluster.recovery.ReplicaDecision.Open;
import io.cutline.cluster.recovery.ReplicaDecision.Place;
import io.cutline.cluster.recovery.ReplicaDecision.Progress;
import io.cutline.cluster.recovery.ReplicaDecision.Proof;
import io.cutline.cluster.recovery.ReplicaDecision.Question;
import io.cutline.cluster.recovery.ReplicaDecision.Reason;
import io.cutline.cluster.recovery.ReplicaDecision.Step;
import io.cutline.cluster.recovery.ReplicaDecision.Wait;
import io.cutline.metadata.GroupInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Every decision in a replica's life, as a pure function of its disk, its assignment and what its peers have said. One rule binds them all: files are
 * deleted only with a {@link Proof}. See journal/what-deletes-data.md.
 *
 * <p>A replica is in one of three situations: {@link Closed} and wanted, {@link CaughtUp}, or {@link Dropped}.
 */
sealed interface ReplicaLife {
    ReplicaDecision decide(Progress progress);

    /** The marks on a replica's folder, and its group as the metadata has it. */
    record Marked(String self, GroupInfo group, Set<Mark> marks) {
        /** Whether an open replica has to close, and be decided about again. */
        boolean mustClose(boolean logIsAlone) {
            return predatesRescue() || awaitsSalvage() || (logIsAlone && isOutgrown());
        }

        boolean isOnlyVoter() {
            return group.members().equals(List.of(self));
        }

        boolean isGoingAlone() {
            return group.target().equals(List.of(self)) && !isOnlyVoter();
        }

        boolean predatesRescue() {
            GroupInfo.Rescue rescue = group.rescue();
            return rescue.number() > 0 && !rescue.survivors().contains(self) && !wasBegunAfterRescue();
        }

        private boolean wasBegunAfterRescue() {
            return marks.contains(Mark.begunAfter(group.rescue().number()));
        }

        private boolean awaitsSalvage() {
            return group.rescue().salvaged() && isOnlyVoter() && !wasBegunAfterRescue();
        }

        /** Whether the files are from a time when they were the only replica, and so would lead without asking anybody. */
        private boolean isOutgrown() {
            // If its move was given up, it may be the only voter still, and must hand the group back.
            boolean mayBeAlone = isGoingAlone() || group.abandoned().contains(self);
            return !isOnlyVoter() && (marks.contains(Mark.ALONE) || (marks.contains(Mark.GOING_ALONE) && !mayBeAlone));
        }
    }

    /**
     * A replica's folder.
     *
     * @param isStamped metadata has once said that its group had started, to these files or to earlier ones
     * @param hasLeft the group has once gone on without a replica that it had given to this node
     * @param followsDiverged an earlier replica here differed from the group, and this one has yet to be marked as its successor
     */
    record Disk(boolean exists, Marked marked, boolean isStamped, boolean hasLeft, boolean followsDiverged) {}

    /** What a replica is to be made from, besides its own files and its peers. */
    enum Origin {
        NONE,
        SNAPSHOT,
        /** An override has found no intact replica of the metadata. */
        LOSS_PLAN
    }

    /** @param epoch that of its index. The metadata has none */
    record Closed(Disk disk, ReplicaCondition condition, OptionalInt epoch, Origin origin) implements ReplicaLife {
        @Override
        public ReplicaDecision decide(Progress progress) {
            return obeyOverrides(progress).or(() -> settleDoubt(progress)).orElseGet(() -> prepare(progress));
        }

        private Marked marked() {
            return disk.marked();
        }

        private Optional<ReplicaDecision> obeyOverrides(Progress progress) {
            if (origin == Origin.LOSS_PLAN) {
                return Optional.of(
                        marked().isOnlyVoter() ? new First(Step.SALVAGE_METADATA) : new Wait(Reason.NOT_YET_REFOUNDED));
            }
            if (marked().awaitsSalvage()) {
                return Optional.of(new First(Step.SALVAGE));
            }
            // The only copy of writes that the group has lost stays as it is, until that loss is accepted.
            if (epoch.stream().mapToObj(Mark::aheadIn).anyMatch(marked().marks()::contains)
                    && !marked().predatesRescue()) {
                return once(Step.REPORT_LOSS, progress).or(() -> Optional.of(new Wait(Reason.AHEAD_OF_ITS_GROUP)));
            }
            return Optional.empty();
        }

        /** A replica that a peer leads is not the only one, whatever the metadata thinks it may be. */
        private Optional<ReplicaDecision> settleDoubt(Progress progress) {
            if (progress.lacks(Question.IS_IN_DOUBT)) {
                return Optional.of(new Ask(Question.IS_IN_DOUBT));
            }
            if (!progress.affirms(Question.IS_IN_DOUBT)) {
                return once(Step.WITHDRAW_NOTE, progress).filter(_ -> condition.whole());
            }
            if (condition.whole() && progress.lacks(Question.A_PEER_LEADS)) {
                return Optional.of(new Ask(Question.A_PEER_LEADS));
            }
            return progress.affirms(Question.A_PEER_LEADS) ? Optional.empty() : Optional.of(new Wait(Reason.IN_DOUBT));
        }

        private ReplicaDecision prepare(Progress progress) {
            if (isOutdated() && !progress.done().contains(Step.DECLARE_OUTDATED)) {
                return new First(Step.DECLARE_OUTDATED);
            }
            // Only a group that has started is moved. A peer that was away meanwhile has a blank, which passes for
            // intact.
            if (!marked().group().started() && !condition.whole() && disk.hasLeft()) {
                return new Wait(Reason.FORGOTTEN_MOVE);
            }
            boolean mayOpen = disk.exists() && !isOutdated();
            if (mayOpen && !condition.damaged() && (condition.whole() || hasStarted())) {
                return new Open(
                        !condition.whole() && disk.followsDiverged() ? List.of(Step.ASK_FOR_A_SNAPSHOT) : List.of());
            }
            // An empty replica of a started group needs peers to learn from.
            if (hasStarted() && progress.lacks(Question.PEERS_HAVE_EVERY_WRITE)) {
                return new Ask(Question.PEERS_HAVE_EVERY_WRITE);
            }
            if (hasStarted() && !progress.affirms(Question.PEERS_HAVE_EVERY_WRITE)) {
                // Damaged files are tried again, in case an operator has put them right.
                return mayOpen ? new Open(List.of()) : new Wait(Reason.NO_SOURCE);
            }
            return rebuild(progress);
        }

        private boolean isOutdated() {
            return disk.exists()
                    && (marked().isOutgrown()
                            || marked().predatesRescue()
                            || marked().marks().contains(Mark.AHEAD)
                            || hasDiverged());
        }

        private boolean hasDiverged() {
            return disk.exists() && marked().marks().contains(Mark.DIVERGED);
        }

        /** Metadata that has gone back may have forgotten the start. */
        private boolean hasStarted() {
            return marked().group().started() || disk.isStamped();
        }

        private ReplicaDecision rebuild(Progress progress) {
            List<Step> steps = new ArrayList<>();
            boolean mayBeTheOnlyCopy = isOutdated() && marked().marks().contains(Mark.WHOLE);
            if (disk.exists() && marked().isOutgrown()) {
                steps.add(Step.KEEP_AS_OUTGROWN);
            } else if (hasDiverged()) {
                // A peer that has all its entries has made something else of them.
                steps.add(Step.KEEP_AS_FORGOTTEN);
            } else if (mayBeTheOnlyCopy && !condition.damaged() && progress.lacks(Question.A_PEER_CONTAINS_THE_FILES)) {
                return new Ask(Question.A_PEER_CONTAINS_THE_FILES);
            } else if (mayBeTheOnlyCopy && !progress.affirms(Question.A_PEER_CONTAINS_THE_FILES)) {
                steps.add(Step.KEEP_AS_FORGOTTEN);
            } else if (isOutdated() || (disk.exists() && condition.damaged())) {
                steps.add(Step.SET_ASIDE);
            }
            steps.addAll(beginning());
            if ((hasDiverged() || disk.followsDiverged()) && hasStarted()) {
                steps.add(Step.ASK_FOR_A_SNAPSHOT);
            }
            return new Open(steps);
        }

        /** Of a restored index, a voter begins with the snapshot's documents, and a learner as a blank. */
        private List<Step> beginning() {
            if (hasStarted()) {
                return List.of(Step.MAKE_BLANK, Step.MARK_BEGUN_AFTER_RESCUE);
            }
            if (origin == Origin.SNAPSHOT) {
                return List.of(marked().group().members().contains(marked().self()) ? Step.SOW : Step.MAKE_BLANK);
            }
            return List.of(Step.MAKE_BLANK, Step.MARK_BEGUN_AFTER_RESCUE, Step.MARK_WHOLE);
        }
    }

    /** An open replica has caught up with its group, which may itself have lost what the files that were set aside hold. */
    record CaughtUp(boolean isOfMetadata, boolean asideIsWhole) implements ReplicaLife {
        @Override
        public ReplicaDecision decide(Progress progress) {
            if (!asideIsWhole || isOfMetadata) {
                Proof proof = asideIsWhole ? Proof.SUCCEEDED : Proof.NEVER_COUNTED;
                return new Finish(List.of(new Delete(Place.ASIDE, proof, false)));
            }
            return progress.lacks(Question.A_PEER_CONTAINS_THE_ASIDE)
                    ? new Ask(Question.A_PEER_CONTAINS_THE_ASIDE)
                    : new Finish(List.of(unlessContained(Place.ASIDE, progress)));
        }
    }

    /** What the metadata that has dropped a replica says of its group. */
    enum Standing {
        LISTED,
        /** An operator has made it go on without this replica. */
        RESCUED,
        GONE
    }

    /**
     * One of a dropped replica's two folders.
     *
     * @param holdsWrites of one that is not whole, whether its log or its checkpoint may have a write
     * @param isDeleted the metadata remembers deleting its index
     * @param mayBeForgotten the metadata is not known to descend from one that listed it
     */
    record Leftover(
            boolean whole,
            boolean holdsWrites,
            boolean hadLeader,
            boolean isStamped,
            boolean isDeleted,
            boolean mayBeForgotten) {}

    /** @param wasAssigned whether this process has ever been told to keep it, and has not merely found it on disk */
    record Dropped(Leftover files, Leftover aside, Standing group, boolean damaged, boolean wasAssigned)
            implements ReplicaLife {
        @Override
        public ReplicaDecision decide(Progress progress) {
            if (!files.isDeleted() && !progress.done().contains(Step.NOTE_LEAVING)) {
                return new First(Step.NOTE_LEAVING);
            }
            List<Disposal> disposals = new ArrayList<>();
            for (Place place : List.of(Place.ASIDE, Place.FILES)) {
                Optional<Disposal> known = withoutAsking(place, place == Place.FILES ? files : aside);
                if (known.isEmpty() && progress.lacks(containmentOf(place))) {
                    return new Ask(containmentOf(place));
                }
                disposals.add(known.orElseGet(() -> unlessContained(place, progress)));
            }
            return new Finish(disposals);
        }

        private Optional<Disposal> withoutAsking(Place place, Leftover left) {
            boolean lingers = group == Standing.GONE && left.whole() && left.hadLeader();
            if (left.isDeleted()) {
                return Optional.of(new Delete(place, Proof.GIVEN_UP, lingers));
            }
            // A newcomer may have caught up just before the replicas that it learnt from were lost.
            if (!left.whole() && (group == Standing.LISTED || !left.holdsWrites())) {
                return Optional.of(new Delete(place, Proof.NEVER_COUNTED, false));
            }
            // An older build left no stamp. So what is found on disk without one may be of any group that had a leader.
            boolean isOfUnknownPast = group == Standing.GONE && !wasAssigned && !left.isStamped() && files.hadLeader();
            if (damaged || left.mayBeForgotten() || isOfUnknownPast) {
                return Optional.of(new Keep(place));
            }
            return group == Standing.GONE ? Optional.of(new Delete(place, Proof.GIVEN_UP, lingers)) : Optional.empty();
        }
    }

    private static Optional<ReplicaDecision> once(Step step, Progress progress) {
        return progress.done().contains(step) ? Optional.empty() : Optional.of(new First(step));
    }

    private static Question containmentOf(Place place) {
        return place == Place.FILES ? Question.A_PEER_CONTAINS_THE_FILES : Question.A_PEER_CONTAINS_THE_ASIDE;
    }

    private static Disposal unlessContained(Place place, Progress progress) {
        return progress.affirms(containmentOf(place))
                ? new Delete(place, Proof.A_PEER_CONTAINS_THEM, false)
                : new Keep(place);
    }
}
