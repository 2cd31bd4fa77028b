package io.cutline.core.cpu;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunQueueTest {
    private static final int CORES = 4;

    private final RunQueue<Task> queue = new RunQueue<>(CORES, 0);
    private long nowNanos;

    private List<Task> add(Priority priority, long usedMillis, int count) {
        List<Task> tasks = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Task task = new Task(priority);
            task.charge(usedMillis * 1_000_000);
            queue.add(task, task, nowNanos);
            tasks.add(task);
        }
        return tasks;
    }

    private List<RunQueue.Claim<Task>> grant() {
        List<RunQueue.Claim<Task>> granted = new ArrayList<>();
        for (var next = queue.next(nowNanos); next.isPresent(); next = queue.next(nowNanos)) {
            granted.add(next.get());
        }
        return granted;
    }

    @Test
    void aNewRequestWaitsBehindOtherNewRequestsButNotBehindHeavyOnes() {
        add(Priority.HEAVY, 0, 10);
        assertThat(grant()).hasSize(CORES);
        List<Task> light = add(Priority.NORMAL, 0, CORES + 1);
        List<RunQueue.Claim<Task>> granted = grant();
        assertThat(granted).map(RunQueue.Claim::thread).isEqualTo(light.subList(0, CORES));
        assertThat(queue.idleCores()).isZero();

        nowNanos += 1000;
        assertThat(queue.delay(Team.NOBODY, nowNanos)).isEqualTo(new QueueDelay(1000, 1000));
        queue.release(granted.getFirst(), nowNanos);
        assertThat(grant()).map(RunQueue.Claim::thread).containsExactly(light.getLast());
    }

    @Test
    void heavyWorkThatWaitsBehindABurstIsNoSignOfLoad() {
        add(Priority.NORMAL, 0, 1);
        nowNanos += 1000;
        queue.release(grant().getFirst(), nowNanos + 1000);
        nowNanos += 1_000_000;
        add(Priority.HEAVY, 0, CORES + 1);
        grant();
        nowNanos += 10_000_000;
        assertThat(queue.delay(Team.NOBODY, nowNanos)).isEqualTo(QueueDelay.NONE);
        nowNanos += 40_000_000;
        assertThat(queue.delay(Team.NOBODY, nowNanos).heavyNanos()).isEqualTo(50_000_000);
    }

    @Test
    void manyTeamsWithLightWorkDoNotStarveAnothersHeavyWork() {
        int teams = 14;
        RunQueue<Task> oneCore = new RunQueue<>(1, 0);
        for (int number = 0; number < teams; number++) {
            Task task = new Task(Priority.HEAVY, Team.Kind.USER.named("user " + number, 1));
            oneCore.add(task, task, nowNanos);
        }
        Team analyst = Team.Kind.USER.named("user 0", 1);
        int slices = 1400;
        int heavySlices = 0;
        for (int slice = 0; slice < slices; slice++) {
            RunQueue.Claim<Task> claim = oneCore.next(nowNanos).orElseThrow();
            nowNanos += RunQueue.SLICE_NANOS;
            oneCore.release(claim, nowNanos);
            boolean isHeavy = claim.thread().team().equals(analyst);
            heavySlices += isHeavy ? 1 : 0;
            Task next = isHeavy
                    ? claim.thread()
                    : new Task(Priority.NORMAL, claim.thread().team());
            oneCore.add(next, next, nowNanos);
        }
        assertThat(heavySlices).isGreaterThan(slices / teams / 2);
    }

    @Test
    void threadsThatReachNoCheckpointStopHoldingUpLightOnes() {
        add(Priority.NORMAL, 0, CORES);
        grant();
        nowNanos += 1_000_000_000;
        add(Priority.NORMAL, 0, 100);
        assertThat(grant()).hasSize(CORES);
        nowNanos += 1_000_000_000;
        assertThat(grant()).as("threads beyond the most").isEmpty();
    }

    @Test
    void inAFloodOfLightWorkEveryLevelMovesAndTheLeastUsedMovesMost() {
        Map<String, Integer> slices = new HashMap<>();
        Map<String, Long> usedMillis = Map.of("young", 50L, "old", 60_000L);
        Map<Task, String> names = new HashMap<>();
        Runnable refill = () -> {
            names.put(add(Priority.BACKGROUND, 0, 1).getFirst(), "background");
            usedMillis.forEach(
                    (name, used) -> names.put(add(Priority.NORMAL, used, 1).getFirst(), name));
            add(Priority.NORMAL, 0, 2 * CORES).forEach(task -> names.put(task, "light"));
        };
        for (int slice = 0; slice < 200; slice++) {
            refill.run();
            List<RunQueue.Claim<Task>> granted = grant();
            nowNanos += RunQueue.SLICE_NANOS;
            for (RunQueue.Claim<Task> claim : granted) {
                slices.merge(names.get(claim.thread()), 1, Integer::sum);
                queue.release(claim, nowNanos);
            }
        }
        assertThat(slices.get("light")).isEqualTo(200 * CORES);
        assertThat(slices.get("young")).isBetween(140, 160);
        assertThat(slices.get("old")).isBetween(30, 50);
        assertThat(slices.get("background")).isBetween(9, 10);
    }

    private Task add(Team team, Priority priority) {
        Task task = new Task(priority, team);
        queue.add(task, task, nowNanos);
        return task;
    }

    @Test
    void heavyWorkOfATeamWithinItsShareWaitsForNoSliceOfAnother() {
        Team busy = Team.Kind.USER.named("busy", 1);
        for (int i = 0; i < 3 * CORES; i++) {
            add(busy, Priority.HEAVY);
        }
        for (int slice = 0; slice < 100; slice++) {
            List<RunQueue.Claim<Task>> granted = grant();
            nowNanos += RunQueue.SLICE_NANOS;
            for (RunQueue.Claim<Task> claim : granted) {
                queue.release(claim, nowNanos);
                queue.add(claim.thread(), claim.thread(), nowNanos);
            }
        }
        assertThat(grant()).hasSize(CORES);

        Team other = Team.Kind.USER.named("other", 1);
        Task report = add(other, Priority.HEAVY);
        assertThat(grant()).map(RunQueue.Claim::thread).containsExactly(report);
        assertThat(queue.delay(other, nowNanos)).isEqualTo(QueueDelay.NONE);
        assertThat(queue.delay(busy, nowNanos).heavyNanos()).isPositive();
    }
}
