package io.cutline.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.ReplicaFolder.Mark;
import io.cutline.cluster.recovery.ReplicaDecision.Delete;
import io.cutline.cluster.recovery.ReplicaDecision.Disposal;
import io.cutline.cluster.recovery.ReplicaDecision.Finish;
import io.cutline.cluster.recovery.ReplicaDecision.Open;
import io.cutline.cluster.recovery.ReplicaDecision.Place;
import io.cutline.cluster.recovery.ReplicaDecision.Progress;
import io.cutline.cluster.recovery.ReplicaDecision.Question;
import io.cutline.cluster.recovery.ReplicaDecision.Step;
import io.cutline.cluster.recovery.ReplicaLife.Closed;
import io.cutline.cluster.recovery.ReplicaLife.Dropped;
import io.cutline.cluster.recovery.ReplicaLife.Leftover;
import io.cutline.cluster.recovery.ReplicaLife.Origin;
import io.cutline.cluster.recovery.ReplicaLife.Standing;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Learners;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every combination of disk, assignment and peers' answers, against one rule: nothing is deleted without proof that another copy contains it. */
class ReplicaLifeTest {
    private static final String SELF = "a";
    private static final UUID ID = new UUID(0, 1);
    private static final OptionalInt EPOCH = OptionalInt.of(1);
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final List<String> ALONE = List.of(SELF);
    private static final GroupInfo STEADY = new GroupInfo(ID, 0, 1, ALL, ALL);
    private static final List<Boolean> EITHER = List.of(false, true);

    private static final List<GroupInfo> GROUPS = List.of(
            STEADY,
            STEADY.settledOn(ALONE),
            STEADY.movingTo(ALONE),
            STEADY.settledOn(ALONE).movingTo(ALL),
            STEADY.settledOn(List.of("b")).movingTo(ALONE).movingTo(List.of("b")),
            STEADY.rescuedOn(List.of("a", "b")),
            STEADY.rescuedOn(List.of("b")).movingTo(ALL),
            STEADY.salvagedOn(SELF),
            GroupInfo.unstarted(ID, 0, 1, ALL),
            GroupInfo.unstarted(ID, 0, 1, List.of("b")).withLearners(new Learners(List.of(), ALONE)));

    private static final Set<Set<Mark>> MARKS = Sets.powerSet(Sets.newLinkedHashSet(List.of(
            Mark.WHOLE, Mark.ALONE, Mark.GOING_ALONE, Mark.AHEAD, Mark.DIVERGED, Mark.aheadIn(1), Mark.begunAfter(1))));

    @TempDir
    Path root;

    private int folders;

    @Test
    void aDroppedReplicaIsDeletedOnlyWithProof() {
        List<Leftover> leftovers = Lists.cartesianProduct(EITHER, EITHER, EITHER, EITHER, EITHER, EITHER).stream()
                .map(is -> new Leftover(is.get(0), is.get(1), is.get(2), is.get(3), is.get(4), is.get(5)))
                .toList();
        Set<ReplicaDecision.Proof> proofs = new HashSet<>();
        for (List<Leftover> pair : Lists.cartesianProduct(leftovers, leftovers)) {
            for (Standing group : Standing.values()) {
                for (List<Boolean> is : Lists.cartesianProduct(EITHER, EITHER)) {
                    Dropped life = new Dropped(pair.get(0), pair.get(1), group, is.get(0), is.get(1));
                    explore(life, Progress.NONE, (end, progress) -> {
                        List<Disposal> disposals = ((Finish) end).disposals();
                        check(
                                Lists.transform(disposals, Disposal::place).equals(List.of(Place.ASIDE, Place.FILES)),
                                life);
                        for (Disposal disposal : disposals) {
                            if (disposal instanceof Delete delete) {
                                check(holds(delete, life, progress), List.of(delete, life, progress));
                                proofs.add(delete.proof());
                            }
                        }
                    });
                }
            }
        }
        assertThat(proofs).hasSize(3);
    }

    private static boolean holds(Delete delete, Dropped life, Progress progress) {
        Leftover left = delete.place() == Place.FILES ? life.files() : life.aside();
        boolean isKnownToTheMetadata = !life.damaged() && !left.mayBeForgotten();
        return switch (delete.proof()) {
            case A_PEER_CONTAINS_THEM -> isKnownToTheMetadata && progress.affirms(containmentOf(delete.place()));
            case NEVER_COUNTED -> !left.whole() && (!left.holdsWrites() || life.group() == Standing.LISTED);
            case GIVEN_UP -> {
                boolean wasReplaced = life.group() == Standing.GONE
                        && isKnownToTheMetadata
                        && (life.wasAssigned()
                                || left.isStamped()
                                || !life.files().hadLeader());
                boolean mayBeTakenBack = life.group() == Standing.GONE && left.whole() && left.hadLeader();
                yield (left.isDeleted() || wasReplaced) && delete.lingers() == mayBeTakenBack;
            }
            case SUCCEEDED -> false;
        };
    }

    @Test
    void whatWasSetAsideIsDeletedOnlyWithProof() {
        for (List<Boolean> is : Lists.cartesianProduct(EITHER, EITHER)) {
            var life = new ReplicaLife.CaughtUp(is.get(0), is.get(1));
            explore(life, Progress.NONE, (end, progress) -> {
                boolean isProved = !life.asideIsWhole()
                        || life.isOfMetadata()
                        || progress.affirms(Question.A_PEER_CONTAINS_THE_ASIDE);
                assertThat(((Finish) end).disposals())
                        .singleElement()
                        .matches(disposal ->
                                disposal.place() == Place.ASIDE && (disposal instanceof Delete) == isProved);
            });
        }
    }

    @Test
    void aWantedReplicaIsNeverDeletedAndOpensOnlyOnFilesThatMayServe() {
        Set<Step> taken = new HashSet<>();
        everyClosedReplica()
                .forEach(life -> explore(life, Progress.NONE, (end, progress) -> {
                    check(!(end instanceof Finish), life);
                    taken.addAll(progress.done());
                    if (end instanceof Open(List<Step> steps)) {
                        taken.addAll(steps);
                        checkOpening(life, steps, progress);
                    } else if (end instanceof ReplicaDecision.First(Step salvage)) {
                        taken.add(salvage);
                    }
                }));
        assertThat(Sets.complementOf(taken, Step.class)).containsExactly(Step.NOTE_LEAVING);
    }

    private static void checkOpening(Closed life, List<Step> steps, Progress progress) {
        List<Object> story = List.of(life, steps, progress);
        GroupInfo group = life.disk().marked().group();
        Set<Mark> marks = life.disk().marked().marks();
        boolean hasStarted = group.started() || life.disk().isStamped();
        boolean isGivenUp = group.rescue().number() > 0
                && !group.rescue().survivors().contains(SELF)
                && !marks.contains(Mark.begunAfter(1));
        boolean wouldLeadAlone = marks.contains(Mark.ALONE) && !group.members().equals(ALONE);
        boolean isStale = life.disk().exists() && (isGivenUp || wouldLeadAlone || marks.contains(Mark.AHEAD));
        boolean isKept = steps.contains(Step.KEEP_AS_FORGOTTEN) || steps.contains(Step.KEEP_AS_OUTGROWN);

        // Stale files are moved out of the way. If they were whole, they go where nothing deletes them, unless a peer
        // has all.
        check(!isStale || isKept || steps.contains(Step.SET_ASIDE), story);
        check(
                !(isStale && marks.contains(Mark.WHOLE)) || isKept || progress.affirms(containmentOf(Place.FILES)),
                story);
        // No peer contains what differs from it, and the log that it misread does not fill its successor.
        boolean hasDiverged = life.disk().exists() && marks.contains(Mark.DIVERGED);
        check(!hasDiverged || (isKept && steps.contains(Step.ASK_FOR_A_SNAPSHOT) == hasStarted), story);
        // No started group's replica is begun afresh without peers to learn from, and a blank never passes for whole.
        check(steps.isEmpty() || !hasStarted || progress.affirms(Question.PEERS_HAVE_EVERY_WRITE), story);
        check(!hasStarted || !(steps.contains(Step.MARK_WHOLE) || steps.contains(Step.SOW)), story);
        check(!progress.affirms(Question.IS_IN_DOUBT) || progress.affirms(Question.A_PEER_LEADS), story);
        // Writes that the group has lost wait for an operator.
        check(!marks.contains(Mark.aheadIn(1)) || isGivenUp, story);
    }

    @Test
    void aCrashAfterAnyStepOfAnOpeningLosesNoWholeFilesAndTheNextStartGoesOn() throws IOException {
        Map<List<Object>, IORunnable> cases = new LinkedHashMap<>();
        everyClosedReplica()
                .filter(life -> life.origin() == Origin.NONE)
                .forEach(life -> explore(life, Progress.NONE, (end, _) -> {
                    if (end instanceof Open(List<Step> steps) && !steps.isEmpty()) {
                        ReplicaLife.Marked marked = life.disk().marked();
                        cases.putIfAbsent(
                                List.of(
                                        steps,
                                        marked.group().started(),
                                        marked.predatesRescue(),
                                        marked.marks().contains(Mark.WHOLE)),
                                () -> crashWhileOpening(life, steps));
                    }
                }));
        assertThat(cases).hasSizeGreaterThan(10);
        for (IORunnable each : cases.values()) {
            each.run();
        }
    }

    private void crashWhileOpening(Closed life, List<Step> steps) throws IOException {
        GroupInfo group = life.disk().marked().group();
        for (int before = 1; before <= steps.size(); before++) {
            Path data = root.resolve("n" + folders++);
            try (DataFolder disk = DataFolder.open(data, SELF)) {
                ReplicaFiles files = new ReplicaFiles(ID, SELF, disk.replica(ID), disk.deleted());
                fill(files.at(Place.ASIDE), Set.of(Mark.WHOLE), "older");
                if (life.disk().exists()) {
                    fill(files.folder(), life.disk().marked().marks(), "newer");
                }
                for (Step step : steps.subList(0, before)) {
                    files.take(step, Optional.of(group));
                }

                Supplier<ReplicaLife> restarted = () -> new Closed(
                        files.disk(group, EPOCH),
                        ReplicaCondition.found(files.folder().has(Mark.WHOLE)),
                        EPOCH,
                        Origin.NONE);
                for (Step step : ((Open) decide(restarted.get(), Question.PEERS_HAVE_EVERY_WRITE)).steps()) {
                    files.take(step, Optional.of(group));
                }
                assertThat(decide(restarted.get())).as("%s", life).isEqualTo(new Open(List.of()));
                assertThat(files.folder().has(Mark.WHOLE)).as("%s", life).isEqualTo(!group.started());
                finish(files, files.caughtUp(group), ClusterState.EMPTY, Integer.MAX_VALUE);
                assertThat(copiesIn(data)).as("%s", life).contains("older");
                if (life.disk().marked().marks().contains(Mark.WHOLE)) {
                    assertThat(copiesIn(data)).as("%s", life).contains("newer");
                }
            }
        }
    }

    /** Whichever mark sends the files away. The next start is by metadata that has forgotten that the group had started. */
    @Test
    void aCrashAfterAnyStepOfARebuildForgetsNeitherTheStartNorADifference() throws IOException {
        GroupInfo forgotten = GroupInfo.unstarted(ID, 0, 1, STEADY.members());
        for (Set<Mark> marks : List.of(Set.of(Mark.AHEAD), Set.of(Mark.WHOLE, Mark.DIVERGED))) {
            for (int before = 1; before <= 4; before++) {
                try (DataFolder disk = DataFolder.open(root.resolve("n" + folders++), SELF)) {
                    ReplicaFiles files = new ReplicaFiles(ID, SELF, disk.replica(ID), disk.deleted());
                    fill(files.folder(), marks, "old");
                    files.listing().note(listing(STEADY));

                    open(files, STEADY, before);
                    open(files, forgotten, Integer.MAX_VALUE);

                    assertThat(files.folder().has(Mark.WHOLE))
                            .as("%s, %d", marks, before)
                            .isFalse();
                    assertThat(files.folder().has(Mark.REPLACES_DIVERGED))
                            .as("%s, %d", marks, before)
                            .isEqualTo(marks.contains(Mark.DIVERGED));
                }
            }
        }
    }

    private static void open(ReplicaFiles files, GroupInfo group, int mostSteps) throws IOException {
        var life = new Closed(
                files.disk(group, EPOCH), ReplicaCondition.found(files.folder().has(Mark.WHOLE)), EPOCH, Origin.NONE);
        List<Step> steps = ((Open) decide(life, Question.PEERS_HAVE_EVERY_WRITE)).steps();
        for (Step step : steps.subList(0, Math.min(mostSteps, steps.size()))) {
            files.take(step, Optional.of(group));
        }
    }

    @Test
    void aCrashAfterAnyStepOfADropLosesNothingThatNoPeerHas() throws IOException {
        GroupInfo elsewhere = STEADY.settledOn(List.of("b", "c", "d"));
        for (ClusterState state :
                List.of(listing(elsewhere), listing(elsewhere.rescuedOn(List.of("b"))), ClusterState.EMPTY)) {
            for (int before = 0; before <= 2; before++) {
                Path data = root.resolve("n" + folders++);
                try (DataFolder disk = DataFolder.open(data, SELF)) {
                    ReplicaFiles files = new ReplicaFiles(ID, SELF, disk.replica(ID), disk.deleted());
                    for (Place place : Place.values()) {
                        fill(files.at(place), Set.of(Mark.WHOLE), place.name());
                        new Listing(ID, SELF, files.at(place)).note(listing(STEADY));
                    }
                    finish(files, files.dropped(state, false, true), state, before);
                    finish(files, files.dropped(state, false, false), state, Integer.MAX_VALUE);
                    assertThat(disk.groups()).isEmpty();
                    assertThat(copiesIn(data.resolve("forgotten"))).containsExactlyInAnyOrder("FILES", "ASIDE");
                }
            }
        }
    }

    /** A link to itself stands in for a disk that fails the look-up. */
    @Test
    void aMarkThatCannotBeLookedUpIsNoEvidenceOfABlank() throws IOException {
        try (DataFolder disk = DataFolder.open(root, SELF)) {
            ReplicaFiles files = new ReplicaFiles(ID, SELF, disk.replica(ID), disk.deleted());
            for (Place place : Place.values()) {
                fill(files.at(place), Set.of(), place.name());
                Path mark = files.at(place).path().resolve(Mark.WHOLE.name());
                Files.createSymbolicLink(mark, mark);
            }
            ClusterState state = listing(STEADY.settledOn(List.of("b")));
            finish(files, files.caughtUp(STEADY), state, Integer.MAX_VALUE);
            finish(files, files.dropped(state, false, true), state, Integer.MAX_VALUE);
            assertThat(copiesIn(root)).containsExactlyInAnyOrder("FILES", "ASIDE");
        }
    }

    private static ClusterState listing(GroupInfo group) {
        return ClusterState.EMPTY
                .withIndex(new IndexInfo("i", ID, 0, true, new IndexSettings(1, 2, 1), Mapping.EMPTY, List.of(group)))
                .withVersion(1);
    }

    private static void fill(ReplicaFolder folder, Set<Mark> marks, String name) throws IOException {
        folder.create();
        Files.writeString(folder.path().resolve("copy"), name);
        for (Mark mark : marks) {
            Files.createFile(folder.path().resolve(mark.name()));
        }
    }

    private static List<String> copiesIn(Path folder) throws IOException {
        List<String> names = new ArrayList<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path copy : files.filter(file -> file.endsWith("copy")).toList()) {
                names.add(Files.readString(copy));
            }
        }
        return names;
    }

    /** Carries out so many disposals at most, beside peers that contain nothing. */
    private static void finish(ReplicaFiles files, ReplicaLife life, ClusterState state, int most) throws IOException {
        for (Disposal disposal :
                ((Finish) decide(life)).disposals().stream().limit(most).toList()) {
            files.carryOut(disposal, state);
        }
    }

    /** The last decision, if only these questions are answered with yes. */
    private static ReplicaDecision decide(ReplicaLife life, Question... affirmed) {
        List<ReplicaDecision> ends = new ArrayList<>();
        explore(life, Progress.NONE, (end, progress) -> {
            if (progress.answers().keySet().stream()
                    .allMatch(asked ->
                            progress.affirms(asked) == List.of(affirmed).contains(asked))) {
                ends.add(end);
            }
        });
        return ends.getFirst();
    }

    private static Stream<Closed> everyClosedReplica() {
        return GROUPS.stream()
                .flatMap(group -> MARKS.stream().map(marks -> new ReplicaLife.Marked(SELF, group, marks)))
                .flatMap(marked -> Stream.of(Origin.values())
                        .flatMap(origin -> IntStream.range(0, 32)
                                .mapToObj(bits -> new Closed(
                                        new ReplicaLife.Disk(
                                                (bits & 1) > 0, marked, (bits & 2) > 0, (bits & 4) > 0, false),
                                        ReplicaCondition.found((bits & 8) > 0).withDamage((bits & 16) > 0),
                                        EPOCH,
                                        origin))))
                .filter(life -> life.disk().exists()
                        || (life.disk().marked().marks().isEmpty()
                                && !life.disk().isStamped()));
    }

    /** Follows both answers to every question. A salvage ends the story, since it leaves another disk, which is among the combinations too. */
    private static void explore(ReplicaLife life, Progress progress, BiConsumer<ReplicaDecision, Progress> ending) {
        ReplicaDecision decision = life.decide(progress);
        switch (decision) {
            case ReplicaDecision.Ask(Question question) ->
                EITHER.forEach(answer -> explore(life, progress.with(question, answer), ending));
            case ReplicaDecision.First(Step step)
            when step == Step.DECLARE_OUTDATED && life instanceof Closed closed ->
                explore(
                        new Closed(closed.disk(), closed.condition().outdated(), closed.epoch(), closed.origin()),
                        progress.after(step),
                        ending);
            case ReplicaDecision.First(Step step)
            when step != Step.SALVAGE && step != Step.SALVAGE_METADATA -> explore(life, progress.after(step), ending);
            default -> ending.accept(decision, progress);
        }
    }

    private static Question containmentOf(Place place) {
        return place == Place.FILES ? Question.A_PEER_CONTAINS_THE_FILES : Question.A_PEER_CONTAINS_THE_ASIDE;
    }

    private static void check(boolean rule, Object story) {
        if (!rule) {
            throw new AssertionError("a rule is broken by " + story);
        }
    }
}
