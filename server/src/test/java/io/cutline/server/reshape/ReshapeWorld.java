package io.cutline.server.reshape;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.Succession;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.ReshapeChange;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.ChangePage;
import io.cutline.shard.feed.FeedPosition;
import io.cutline.shard.feed.RowDigest;
import io.cutline.shard.feed.Seal;
import io.cutline.shard.feed.ShardStanding;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Real drivers, changes of the metadata and seals, over shards that are lists. Inside any call of a driver the world goes on: clients write
 * by any state that there ever was, other drivers take over, and the metadata may be lost. Any message may be lost, late or repeated.
 */
final class ReshapeWorld implements ReshapeHost {
    private static final String NAME = "orders";
    private static final int IDS = 12;
    private static final String MISFIT = "misfit";

    enum Bug {
        NONE,
        A_TIMER_UNSEALS,
        A_LATE_VOID_LIFTS_THE_NEXT_SEAL,
        A_SEAL_IS_TAKEN_AFTER_ITS_VOID,
        AN_ATTEMPT_TRUSTS_THE_NUMBERS_OF_THE_LAST,
        A_LOSS_OF_METADATA_UNSEALS_UNASKED,
        A_LATE_COPY_IS_APPLIED
    }

    private final class Shard {
        final List<Change> log = new ArrayList<>();
        Seal seal = Seal.NONE;

        /** The newest change to each document, as of that number. */
        Map<String, Change> at(long seqNo) {
            Map<String, Change> newest = new HashMap<>();
            log.subList(0, (int) seqNo + 1).forEach(change -> newest.put(change.id(), change));
            return newest;
        }

        ShardStanding standing() {
            long documents = at(log.size() - 1).values().stream()
                    .filter(change -> change.source().isPresent())
                    .count();
            return new ShardStanding(log.size() - 1, 0, documents, seal);
        }

        String describe(String id) {
            return textOf(at(log.size() - 1).get(id));
        }

        void obey(Write.SetSeal order) {
            boolean ignoresTurns = order.closed()
                    ? bug == Bug.A_SEAL_IS_TAKEN_AFTER_ITS_VOID
                    : bug == Bug.A_LATE_VOID_LIFTS_THE_NEXT_SEAL;
            seal = ignoresTurns
                    ? new Seal(
                            order.index(),
                            Math.max(seal.turn(), order.turn()),
                            order.closed(),
                            seal.page(),
                            seal.after(order).openedIn())
                    : seal.after(order);
        }

        WriteResult take(Write.Copy copy, boolean isStrict) {
            try {
                seal = seal.after(bug == Bug.A_LATE_COPY_IS_APPLIED ? copy.unfenced() : copy);
            } catch (CutlineException refused) {
                return new WriteResult.Failed(refused.code(), refused.getMessage());
            }
            Change change = new Change(copy.id(), log.size(), copy.version(), copy.source());
            if (isStrict && textOf(change).endsWith(MISFIT)) {
                return new WriteResult.Failed(ErrorCode.BAD_DOCUMENT, "it does not fit");
            }
            log.add(change);
            return new WriteResult.Unchanged(new Version(change.seqNo(), 1, change.version()));
        }
    }

    private final Random random;
    private final Bug bug;
    private final boolean mayLoseMetadata;
    private final IndexInfo original;
    private final Map<UUID, List<Shard>> shards = new HashMap<>();

    /** As the clients were told. */
    private final Map<String, Change> acknowledged = new HashMap<>();

    private final List<ClusterState> everyState = new ArrayList<>();
    private final List<Runnable> inFlight = new ArrayList<>();
    private final Deque<ReshapeDriver> idle = new ArrayDeque<>();
    private final Map<UUID, List<ShardStanding>> lastUnderSeal = new HashMap<>();
    private ClusterState state;
    private long nanos;
    private int depth;
    private boolean isCalm;
    private boolean hasLostMetadata;
    private int switches;

    ReshapeWorld(long seed, Bug bug) {
        random = new Random(seed);
        this.bug = bug;
        mayLoseMetadata = random.nextInt(3) == 0;
        original = newIndex();
        state = new ClusterState(
                1, Map.of("n", new NodeInfo("n", "", "", "", "", true, false)), Map.of(NAME, original));
        everyState.add(state);
        IntStream.range(0, IDS).forEach(_ -> writeAsClient());
        everyState.clear();
        apply(new ReshapeChange.Begin(newIndex(), new Reshape.Terms(original.uuid(), Long.MAX_VALUE, 10_000), true));
        idle.add(new ReshapeDriver(this, NAME));
    }

    private IndexInfo newIndex() {
        int count = 1 + random.nextInt(3);
        UUID uuid = new UUID(random.nextLong(), 1);
        shards.put(uuid, Stream.generate(Shard::new).limit(count).toList());
        GroupInfo group = new GroupInfo(uuid, 0, count, List.of("n"), List.of("n"));
        return new IndexInfo(NAME, uuid, 0, true, new IndexSettings(count, 0, 1), Mapping.EMPTY, List.of(group));
    }

    /** Gives the number of switches. */
    int run() {
        for (int i = 0; i < 150; i++) {
            stepDriver();
        }
        isCalm = true;
        settle();
        List.copyOf(acknowledged.values()).stream()
                .filter(change -> textOf(change).endsWith(MISFIT))
                .forEach(change -> write(holder(), change.id(), Optional.empty()));
        settle();
        Collections.shuffle(inFlight, random);
        while (!inFlight.isEmpty()) {
            inFlight.removeLast().run();
        }
        Reshape last = holder().reshape().orElseThrow();
        assertThat(shards.get(holder().uuid()))
                .as("the holder takes writes in the end")
                .noneMatch(shard -> shard.seal.isClosed());
        requireAllWritesIn(holder());
        if (!hasLostMetadata) {
            assertThat(last.wanted()).as("%s", last).isEqualTo(holder().uuid());
            settle();
            requireAllWritesIn(Followers.of(holder(), state).orElseThrow());
        }
        return switches;
    }

    /** The metadata forgets a switch, and the deletion of the former index, which answers no more. Gives whether the name gets over that. */
    boolean recoversWithoutTheHolder() {
        isCalm = true;
        ClusterState before = state;
        List.copyOf(acknowledged.keySet()).forEach(id -> write(holder(), id, Optional.of("fits")));
        settle();
        write(holder(), "later", Optional.of("fits"));
        state = before.withVersion(state.version() + 1000)
                .withHistory(before.history().afterLoss(before.version(), before.version(), List.of()));
        shards.remove(original.uuid());
        settle();
        return !holder().uuid().equals(original.uuid());
    }

    private void settle() {
        ReshapeDriver driver = new ReshapeDriver(this, NAME);
        for (int i = 0; i < 60; i++) {
            nanos += Duration.ofSeconds(2).toNanos();
            driver.step();
        }
    }

    private void requireAllWritesIn(IndexInfo index) {
        acknowledged.forEach((id, change) -> assertThat(
                        shards.get(index.uuid()).get(index.shardOf(id)).describe(id))
                .as("%s in %s", id, index.name())
                .isEqualTo(textOf(change)));
    }

    private static String textOf(Change change) {
        return change == null
                ? ""
                : change.version()
                        + change.source()
                                .map(source -> " " + new String(source, UTF_8))
                                .orElse("");
    }

    private IndexInfo holder() {
        return state.requireIndex(NAME);
    }

    private <T> T anyOf(List<T> all) {
        return random.nextBoolean() ? all.getLast() : all.get(random.nextInt(all.size()));
    }

    private void goOn() {
        nanos += Duration.ofMillis(20).toNanos();
        while (!isCalm && random.nextInt(5) < 3) {
            int dice = random.nextInt(100);
            if (dice < 55) {
                writeAsClient();
            } else if (dice < 85 && !inFlight.isEmpty()) {
                inFlight.remove(random.nextInt(inFlight.size())).run();
            } else if (dice >= 85 && dice < 93) {
                reopenAsWriter();
            } else if (dice >= 93
                    && dice < 98
                    && holder().reshape().orElseThrow().stage() == Reshape.Stage.KEEPING) {
                quietly(() ->
                        apply(new ReshapeChange.Want(NAME, !holder().uuid().equals(original.uuid()))));
            } else if (dice == 98 && depth < 3) {
                takeOver();
            } else if (dice == 99 && mayLoseMetadata && switches > 0 && random.nextInt(4) == 0) {
                loseMetadata();
            }
        }
    }

    private void takeOver() {
        idle.push(new ReshapeDriver(this, NAME));
        for (int steps = random.nextInt(12); steps > 0; steps--) {
            stepDriver();
        }
        idle.pop();
    }

    private void stepDriver() {
        depth++;
        Duration rest = idle.element().step().orElseThrow();
        nanos += 20 * rest.toNanos();
        depth--;
    }

    private void loseMetadata() {
        hasLostMetadata = true;
        ClusterState earlier = everyState.get(random.nextInt(everyState.size())).withVersion(state.version() + 1000);
        state = bug == Bug.A_LOSS_OF_METADATA_UNSEALS_UNASKED
                ? earlier
                : earlier.withHistory(earlier.history().afterLoss(earlier.version(), earlier.version(), List.of()));
    }

    private void writeAsClient() {
        int dice = random.nextInt(200);
        Optional<String> source =
                dice < 40 ? Optional.empty() : Optional.of(dice == 40 ? MISFIT : "v" + random.nextInt());
        write(anyOf(everyState).requireIndex(NAME), "d" + random.nextInt(IDS), source);
    }

    /** Whichever shard takes a write must have had the last one. Only the original takes a misfit. */
    private void write(IndexInfo index, String id, Optional<String> source) {
        Shard shard = shards.get(index.uuid()).get(index.shardOf(id));
        if (!shard.seal.isClosed() && (index.uuid().equals(original.uuid()) || !source.equals(Optional.of(MISFIT)))) {
            Change last = acknowledged.get(id);
            assertThat(shard.describe(id)).as("%s in an open shard", id).isEqualTo(textOf(last));
            shard.log.add(new Change(
                    id,
                    shard.log.size(),
                    last == null ? 1 : last.version() + 1,
                    source.map(text -> text.getBytes(UTF_8))));
            acknowledged.put(id, shard.log.getLast());
        }
    }

    private void reopenAsWriter() {
        IndexInfo seen = anyOf(everyState).requireIndex(NAME);
        var order = new Write.SetSeal(seen.uuid(), seen.tenureSoFar().openTurn(), false);
        // With that bug these would only bring the same failure sooner.
        if (bug != Bug.A_LATE_VOID_LIFTS_THE_NEXT_SEAL) {
            shards.get(seen.uuid()).forEach(shard -> inFlight.add(() -> shard.obey(order)));
        }
    }

    private long apply(ReshapeChange change) {
        ClusterState next = Succession.next(state, new Command.ChangeReshape(change), 0);
        switches += next.requireIndex(NAME).uuid().equals(holder().uuid()) ? 0 : 1;
        state = next;
        everyState.add(next);
        return next.version();
    }

    private static void quietly(Runnable refusable) {
        try {
            refusable.run();
        } catch (CutlineException _) {
            // It came too late.
        }
    }

    /** Delivers each message now, later or both. Fails unless all were delivered now. */
    private void send(List<Runnable> messages) {
        boolean fails = false;
        for (Runnable message : messages) {
            goOn();
            int dice = isCalm ? 99 : random.nextInt(100);
            if (dice >= 2) {
                message.run();
            }
            if (dice >= 1 && dice < 20) {
                inFlight.add(() -> quietly(message));
            }
            fails |= dice < 3;
        }
        goOn();
        if (fails) {
            throw ErrorCode.UNAVAILABLE.error("no answer");
        }
    }

    @Override
    public ClusterState state() {
        return state;
    }

    @Override
    public ClusterState sync() {
        ClusterState newest = state;
        goOn();
        return newest;
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        List<Shard> sealed = shards.get(holder().uuid());
        if (bug == Bug.A_TIMER_UNSEALS) {
            inFlight.add(() -> sealed.forEach(shard ->
                    shard.seal = new Seal(shard.seal.index(), shard.seal.turn(), false, 0, shard.seal.openedIn())));
        } else if (!isCalm) {
            inFlight.add(task);
        }
    }

    @Override
    public long change(ReshapeChange change) {
        long[] version = {0};
        boolean[] isTaken = {false};
        send(List.of(() -> {
            // The metadata takes a request once.
            if (!isTaken[0]) {
                isTaken[0] = true;
                version[0] = apply(change);
            }
        }));
        return version[0];
    }

    @Override
    public void setSeal(IndexInfo index, long turn, boolean closed) {
        if (!shards.containsKey(index.uuid())) {
            throw ErrorCode.UNAVAILABLE.error("no leader");
        }
        var order = new Write.SetSeal(index.uuid(), turn, closed);
        send(shards.get(index.uuid()).stream()
                .<Runnable>map(shard -> () -> shard.obey(order))
                .toList());
    }

    @Override
    public List<ShardStanding> survey(IndexInfo index) {
        List<ShardStanding> found = new ArrayList<>();
        for (Shard shard : shards.get(index.uuid())) {
            goOn();
            found.add(shard.standing());
        }
        boolean isSealedHolder = !Followers.isHidden(index.name())
                && found.stream().allMatch(each -> each.seal().isClosed());
        List<ShardStanding> earlier = isSealedHolder ? lastUnderSeal.put(index.uuid(), List.copyOf(found)) : null;
        if (bug == Bug.AN_ATTEMPT_TRUSTS_THE_NUMBERS_OF_THE_LAST && earlier != null) {
            return IntStream.range(0, found.size())
                    .mapToObj(shard -> new ShardStanding(
                            earlier.get(shard).seqNo(),
                            0,
                            found.get(shard).documents(),
                            found.get(shard).seal()))
                    .toList();
        }
        return found;
    }

    @Override
    public List<ChangePage.Read> read(IndexInfo index, List<FeedPosition> from, long[] seqNos, boolean holdsDeletes) {
        List<ChangePage.Read> pages = new ArrayList<>();
        for (int number = 0; number < seqNos.length; number++) {
            goOn();
            Shard shard = shards.get(index.uuid()).get(number);
            long after = from.get(number).afterSeqNo();
            long through = isCalm || random.nextInt(8) > 0
                    ? seqNos[number]
                    : Math.min(seqNos[number], after + random.nextInt(3));
            Map<String, Change> live = shard.at(seqNos[number]);
            List<Change> changes = shard.log.stream()
                    .filter(change -> change.seqNo() > after && change.seqNo() <= through)
                    .filter(change ->
                            change.source().isEmpty() || live.get(change.id()).seqNo() == change.seqNo())
                    .toList();
            pages.add(new ChangePage.Read(
                    changes, new FeedPosition(through, from.get(number).firstSeqNo(), 0), 0));
        }
        return pages;
    }

    @Override
    public Optional<String> describeDrift(IndexInfo index, int shard, Change change) {
        return Optional.empty();
    }

    @Override
    public Mapping guessingFields() {
        return Mapping.EMPTY;
    }

    @Override
    public List<WriteResult> write(IndexInfo index, List<Write> writes) {
        WriteResult[] results = new WriteResult[writes.size()];
        boolean isStrict = !index.uuid().equals(original.uuid());
        send(IntStream.range(0, index.settings().shards())
                .<Runnable>mapToObj(shard -> () -> IntStream.range(0, writes.size())
                        .filter(place -> index.shardOf(writes.get(place).id()) == shard)
                        .forEach(place -> results[place] =
                                shards.get(index.uuid()).get(shard).take((Write.Copy) writes.get(place), isStrict)))
                .toList());
        return List.of(results);
    }

    @Override
    public void releaseDeletes(IndexInfo index) {}

    @Override
    public void atHeldNumbers(IndexInfo index, Consumer<long[]> work) {
        work.accept(shards.get(index.uuid()).stream()
                .mapToLong(shard -> shard.log.size() - 1)
                .toArray());
    }

    @Override
    public RowDigest digest(IndexInfo index, long[] seqNos) {
        goOn();
        return IntStream.range(0, seqNos.length)
                .mapToObj(shard -> RowDigest.of(List.copyOf(
                        shards.get(index.uuid()).get(shard).at(seqNos[shard]).values())))
                .reduce(RowDigest.NONE, RowDigest::plus);
    }

    @Override
    public CompletableFuture<Void> warm(IndexInfo follower, long documents) {
        return CompletableFuture.completedFuture(null);
    }
}
