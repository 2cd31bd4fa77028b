package io.cutline.view;

import io.cutline.core.CutlineException;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.Task;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.Scheduler;
import io.cutline.cut.Cut;
import io.cutline.exec.Execution;
import io.cutline.exec.coordinator.QueryEngine;
import io.cutline.exec.task.Fragment;
import io.cutline.net.state.IndexInfo;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BinaryOperator;

/** The answers that this node keeps, and the changefeeds that they follow. Thread-safe. */
final class ViewOwner {
    private static final int MOST_ENTRIES = 4096;

    /** Up to this, the number of entries bounds what their keys and plans take. More is charged. */
    private static final int MOST_UNCHARGED_BYTES = 4 << 10;

    /** A node that becomes the owner of many queries at once builds their views a few at a time, as they are asked again. */
    private static final int MOST_BUILDS = 2;

    /** Long enough for a dashboard that refreshes every minute. Shards keep their old rows for as long. */
    private static final Duration KEPT_UNUSED = Duration.ofSeconds(90);

    /** The share of the memory that is for changefeeds. */
    private static final int CHANGEFEED_SHARE = 4;

    final QueryEngine engine;
    final Scheduler clock;
    final ViewSettings settings;
    final Memory memory;
    final Semaphore builds;
    private final Memory changefeedMemory;
    private final Map<ByteBuffer, ViewEntry> entries = new ConcurrentHashMap<>();
    private final Map<Followed, Changefeed> changefeeds = new ConcurrentHashMap<>();

    /** One of an index's tables. */
    private record Followed(Fragment.Target index, List<String> nesting) {}

    private final Map<Execution.Reuse, Counter> answers = new EnumMap<>(Execution.Reuse.class);

    ViewOwner(QueryEngine engine, Scheduler clock, ViewSettings settings, MeterRegistry meters) {
        this.engine = engine;
        this.clock = clock;
        this.settings = settings;
        builds = new Semaphore(settings.eager() ? Integer.MAX_VALUE : MOST_BUILDS);
        memory = Memory.of(settings.pool()).part();
        changefeedMemory = Memory.of(settings.pool()).part();
        settings.pool().addRevoker(this::revoke);
        for (Execution.Reuse how : Execution.Reuse.values()) {
            answers.put(how, meters.counter("cutline.view.answers", "how", how.toString()));
        }
    }

    /** Unless views are eager, the reply comes within the asker's patience. */
    CompletableFuture<ViewRequest.Reply> answer(ViewRequest repeat) {
        CompletableFuture<ViewRequest.Reply> reply = new CompletableFuture<>();
        reply.thenAccept(this::count);
        Transit transit = new Transit(settings);
        if (!transit.tryCover(new BoundQuery(repeat.query()).bytesInTransit())) {
            reply.complete(new ViewRequest.Declined(Transit.NO_ROOM));
            return reply;
        }
        if (!settings.eager()) {
            Scheduler.Timer limit = clock.schedule(
                    repeat.patience(),
                    () -> reply.complete(new ViewRequest.Declined("patching its answer takes too long to wait for")));
            reply.whenComplete((_, _) -> limit.cancel());
        }
        engine.cpu().start(new Task(Priority.NORMAL), () -> answer(repeat, reply, transit));
        return reply;
    }

    private void answer(ViewRequest repeat, CompletableFuture<ViewRequest.Reply> reply, Transit transit) {
        try (transit) {
            ByteBuffer key = new BoundQuery(repeat.query()).key();
            reply.complete(Optional.ofNullable(entries.get(key))
                    .or(() -> admit(key, repeat))
                    .map(entry -> entry.answer(repeat, reply))
                    .orElse(new ViewRequest.Declined("it keeps too many answers")));
        } catch (RuntimeException | Error e) {
            reply.completeExceptionally(CutlineException.of(e));
        }
    }

    /** The charge comes first, since it may drop other entries. */
    private Optional<ViewEntry> admit(ByteBuffer key, ViewRequest repeat) {
        long size = key.capacity() + new BoundQuery(repeat.query()).decodedBytes();
        long bytes = size > MOST_UNCHARGED_BYTES ? size : 0;
        Memory charge = memory.part();
        if (entries.size() >= MOST_ENTRIES || (bytes > 0 && !(hasRoomFor((double) bytes) && charge.tryKeep(bytes)))) {
            return Optional.empty();
        }
        ViewEntry entry = new ViewEntry(this, repeat.query(), charge);
        ViewEntry earlier = entries.putIfAbsent(key, entry);
        if (earlier != null) {
            charge.close();
            return Optional.of(earlier);
        }
        return Optional.of(entry);
    }

    private void count(ViewRequest.Reply reply) {
        answers.get(reply instanceof ViewRequest.Answered rows ? rows.stats().reuse() : Execution.Reuse.NONE)
                .increment();
    }

    Changefeed changefeed(IndexInfo index, List<String> nesting) {
        return changefeeds.computeIfAbsent(
                new Followed(new Fragment.Target(index), nesting),
                _ -> new Changefeed(clock, this::hasRoomForChangefeeds));
    }

    /** What is left is for patching the answers that there are, and for their growth. */
    boolean hasRoomFor(double bytes) {
        long allowance = settings.pool().allowanceBytes();
        return memory.used() + bytes < 0.85 * (double) (allowance - changefeedShare(allowance));
    }

    private boolean hasRoomForChangefeeds() {
        long bytes = changefeedBytes();
        return changefeedMemory.tryKeep(bytes)
                && bytes < changefeedShare(settings.pool().allowanceBytes());
    }

    private static long changefeedShare(long bytes) {
        return bytes / CHANGEFEED_SHARE;
    }

    /** Drops views that are not being worked on, and then the changes that only they needed. */
    private void revoke(long bytes) {
        long goal = settings.pool().usedBytes() - bytes;
        entries.values()
                .removeIf(entry -> settings.pool().usedBytes() > goal
                        && entry.holdsMemory()
                        && entry.closeIfUnusedFor(Duration.ZERO));
        if (settings.pool().usedBytes() > goal) {
            sweep();
        }
    }

    private long changefeedBytes() {
        return changefeeds.values().stream().mapToLong(Changefeed::sizeInBytes).sum();
    }

    /** Drops what is no longer used, and gives the oldest numbers since which an index's changes may yet have to be fetched. */
    Map<UUID, Cut.Numbers> sweep() {
        entries.values().removeIf(entry -> entry.closeIfUnusedFor(KEPT_UNUSED));
        Map<Fragment.Target, List<Numbers>> followers = new HashMap<>();
        for (ViewEntry entry : entries.values()) {
            entry.numbers()
                    .forEach((index, numbers) -> followers
                            .computeIfAbsent(index, _ -> new ArrayList<>())
                            .add(numbers));
        }
        Map<Fragment.Target, Numbers> oldest = new HashMap<>();
        changefeeds.forEach((table, changefeed) -> changefeed
                .trimFor(followers.getOrDefault(table.index(), List.of()))
                .ifPresent(numbers -> oldest.merge(
                        table.index(), numbers, BinaryOperator.minBy(Comparator.comparingLong(Numbers::writes)))));
        Map<UUID, Cut.Numbers> needed = new HashMap<>();
        oldest.forEach((index, numbers) -> needed.put(index.index(), new Cut.Numbers(index.epoch(), numbers.seqNos())));
        changefeeds
                .entrySet()
                .removeIf(
                        changefeed -> !followers.containsKey(changefeed.getKey().index())
                                && changefeed.getValue().askers() == 0);
        changefeedMemory.tryKeep(changefeedBytes());
        return needed;
    }
}
