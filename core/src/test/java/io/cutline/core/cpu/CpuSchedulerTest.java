package io.cutline.core.cpu;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CpuSchedulerTest {
    private final CpuScheduler cpu = new CpuScheduler(1);

    private CompletableFuture<Void> start(Priority priority, Runnable work) {
        return CompletableFuture.runAsync(work, cpu.executor(priority));
    }

    @Test
    void whatStopsAThreadStopsThoseThatItStartsForItsOwnTaskAndNoOthers() {
        CompletableFuture<CompletableFuture<Void>> own = new CompletableFuture<>();
        CompletableFuture<CompletableFuture<Void>> other = new CompletableFuture<>();
        Runnable stop = () -> {
            throw new IllegalStateException("stopped");
        };
        start(
                        Priority.NORMAL,
                        () -> Effort.under(stop, () -> {
                            Task task = CpuScheduler.currentTask().orElseThrow();
                            own.complete(CompletableFuture.runAsync(Effort::check, work -> cpu.start(task, work)));
                            other.complete(start(Priority.NORMAL, Effort::check));
                        }))
                .join();
        assertThatThrownBy(own.join()::join).hasMessageContaining("stopped");
        other.join().join();
    }

    @Test
    void tasksThatWaitHoldNoCoreAndNoPlatformThread() throws InterruptedException {
        CompletableFuture<Void> reader = new CompletableFuture<>();
        CountDownLatch begun = new CountDownLatch(900);
        List<CompletableFuture<Void>> idle = Stream.generate(() -> start(Priority.HEAVY, () -> {
                    assertThat(Thread.currentThread().isVirtual()).isTrue();
                    begun.countDown();
                    CpuScheduler.await(reader);
                }))
                .limit(900)
                .toList();
        begun.await();
        start(Priority.BACKGROUND, () -> assertThat(cpu.runnable()).isZero()).join();
        reader.complete(null);
        idle.forEach(CompletableFuture::join);
    }

    @Test
    void endlessTasksShareTheCoreAndLetEveryOtherPriorityFinish() {
        AtomicBoolean stop = new AtomicBoolean();
        AtomicInteger computing = new AtomicInteger();
        List<CompletableFuture<Void>> endless = Stream.generate(() -> start(Priority.HEAVY, () -> {
                    while (!stop.get()) {
                        assertThat(computing.incrementAndGet()).isEqualTo(1);
                        computing.decrementAndGet();
                        CpuScheduler.checkpoint();
                    }
                }))
                .limit(8)
                .toList();
        try {
            Stream.of(Priority.values())
                    .forEach(priority -> start(priority, () -> {}).join());
        } finally {
            stop.set(true);
        }
        endless.forEach(CompletableFuture::join);
    }

    @Test
    void forEachSpreadsOverIdleCoresAndEndsAllItsWorkBeforeItFails() {
        CountDownLatch together = new CountDownLatch(3);
        AtomicInteger ended = new AtomicInteger();
        Runnable work = () -> CpuScheduler.forEach(3, item -> {
            together.countDown();
            Uninterruptibles.awaitUninterruptibly(together);
            ended.incrementAndGet();
            throw new IllegalStateException();
        });
        assertThat(CompletableFuture.runAsync(work, new CpuScheduler(3).executor(Priority.NORMAL))
                        .handle((_, error) -> ended.get() == 3 ? error : null)
                        .join())
                .hasCauseInstanceOf(IllegalStateException.class);
    }

    @Test
    void forEachTakesACoreThatFallsIdleOnceItHasBegun() {
        Executor tasks = new CpuScheduler(2).executor(Priority.NORMAL);
        CountDownLatch begun = new CountDownLatch(1);
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        CountDownLatch helped = new CountDownLatch(2);
        tasks.execute(() -> Uninterruptibles.awaitUninterruptibly(begun));
        Runnable work = () -> CpuScheduler.forEach(30_000, _ -> {
            begun.countDown();
            if (threads.add(Thread.currentThread())) {
                helped.countDown();
            }
            boolean _ = Uninterruptibles.awaitUninterruptibly(helped, Duration.ofMillis(1));
        });

        CompletableFuture.runAsync(work, tasks).join();

        assertThat(threads).hasSizeGreaterThan(1);
    }

    @Test
    void aTaskThatFailsGivesItsCoreBack() {
        CompletableFuture<Void> failed = CompletableFuture.failedFuture(new IllegalStateException());
        assertThat(start(Priority.HEAVY, () -> CpuScheduler.waiting(failed::join))
                        .handle((_, error) -> error)
                        .join())
                .hasCauseInstanceOf(IllegalStateException.class);
        start(Priority.HEAVY, () -> {}).join();
    }

    @Test
    void tasksThatWaitForALongLockLeaveTheCoresToOthers() {
        CpuScheduler one = new CpuScheduler(1);
        ReentrantLock held = new ReentrantLock();
        Runnable waiter = () -> {
            CpuScheduler.lock(held);
            held.unlock();
        };
        List<CompletableFuture<Void>> waiters = new ArrayList<>();
        held.lock();
        try {
            for (int i = 0; i <= RunQueue.mostRunning(1); i++) {
                waiters.add(CompletableFuture.runAsync(waiter, one.executor(Priority.NORMAL)));
            }
            assertThat(CompletableFuture.runAsync(() -> {}, one.executor(Priority.NORMAL)))
                    .succeedsWithin(Duration.ofMinutes(1));
            assertThat(waiters).noneMatch(CompletableFuture::isDone);
        } finally {
            held.unlock();
        }
        waiters.forEach(CompletableFuture::join);
    }
}
