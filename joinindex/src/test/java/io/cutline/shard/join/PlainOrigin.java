package io.cutline.shard.join;

import io.cutline.core.data.Column;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.column.Coding;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Renumbering;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** An origin that keeps its numbers in plain lists, and gives them to any keys in any order. Thread-safe. */
public final class PlainOrigin implements NumberSource {
    /** One of a join's members, in the order of their places. */
    public record Member(Object key, int code) {}

    public record Drawn(IndexJoin join, List<Member> members) {
        public long tag(int place) {
            return join.givesPlaces() ? place : members.get(place).code();
        }

        /** The places of the members that have this key, the slow way. */
        public List<Integer> placesOf(Object key) {
            return IntStream.range(0, members.size())
                    .filter(place -> isSame(members.get(place).key(), key))
                    .boxed()
                    .toList();
        }
    }

    /** @param previousNumbers for the sorted numbers. Null in a first epoch */
    private record Epoch(NumberingName name, List<Object> keys, Extent previous, int[] previousNumbers) {}

    public final Origin origin;
    private final RandomGenerator random;

    /** By shard, the oldest first. */
    private final List<List<Epoch>> epochs = new ArrayList<>();

    private volatile boolean down;
    private volatile boolean deleted;
    private int numbersSpelled;

    public PlainOrigin(Column key, int shards, RandomGenerator random, Supplier<List<Object>> keysOfShard) {
        this.origin = new Origin(new UUID(random.nextLong(), random.nextLong()), shards, key);
        this.random = random;
        for (int shard = 0; shard < shards; shard++) {
            List<Object> keys = new ArrayList<>(keysOfShard.get());
            epochs.add(new ArrayList<>(List.of(new Epoch(nameOf(shard, 1, keys), keys, null, null))));
        }
    }

    public void delete() {
        deleted = true;
    }

    public static boolean isSame(Object one, Object other) {
        return one != null && other != null && Values.compare(one, other) == 0;
    }

    private NumberingName nameOf(int shard, long epoch, List<Object> keys) {
        return new NumberingName(origin.index(), shard, origin.key().name(), epoch, keys.size(), digest(keys));
    }

    private static byte[] bytesOf(Object key) {
        return switch (key) {
            case null -> new byte[0];
            case String text -> text.getBytes(StandardCharsets.UTF_8);
            default ->
                ByteBuffer.allocate(Long.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putLong(Coding.of(key))
                        .array();
        };
    }

    private static int lengthOf(Object key) {
        return key == null ? KeysByNumber.NULL : bytesOf(key).length;
    }

    private static long digest(List<Object> keys) {
        long digest = 0;
        for (Object key : keys) {
            digest = KeysByNumber.digestAfter(digest, bytesOf(key), 0, lengthOf(key));
        }
        return digest;
    }

    private Extent extent(Epoch epoch, int count) {
        Epoch newest = epochs.get(epoch.name().shard()).getLast();
        return new Extent(
                epoch.name(),
                count,
                digest(epoch.keys().subList(0, count)),
                Optional.of(newest.name()).filter(name -> !name.equals(epoch.name())));
    }

    /** Gives a key, which may be NULL, the next number of some shard in each of its epochs. */
    public synchronized void add(Object key) {
        epochs.get(random.nextInt(epochs.size())).forEach(epoch -> epoch.keys().add(key));
    }

    /** Starts an epoch with those of the numbers whose keys are kept, in a new order. The one before lives on beside it. */
    public synchronized void renumber(int shard, Predicate<Object> kept) {
        Epoch old = epochs.get(shard).getLast();
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, old.keys().size()).boxed().toList());
        order.removeIf(number -> !kept.test(old.keys().get(number)));
        Collections.shuffle(order, random);
        List<Object> keys = new ArrayList<>(order.stream().map(old.keys()::get).toList());
        Epoch next = new Epoch(
                nameOf(shard, old.name().epoch() + 1, keys),
                keys,
                extent(old, old.keys().size()),
                order.stream().mapToInt(number -> number).toArray());
        epochs.set(shard, new ArrayList<>(List.of(old, next)));
    }

    public synchronized void endOldEpochs() {
        epochs.forEach(some -> some.subList(0, some.size() - 1).clear());
    }

    /** Gives the numbers after the sorted ones to other keys, as a shard does that has lost writes. */
    public synchronized void loseWrites(int shard, Supplier<Object> others) {
        endOldEpochs();
        Epoch epoch = epochs.get(shard).getLast();
        epoch.keys().subList(epoch.name().sorted(), epoch.keys().size()).replaceAll(_ -> others.get());
    }

    public void setDown(boolean unreachable) {
        down = unreachable;
    }

    public synchronized int numbersSpelled() {
        return numbersSpelled;
    }

    /** Takes each number with about this chance, in stretches and alone, from any epoch of each shard. */
    public synchronized Drawn draw(int column, double chance, IndexJoin.Match match) {
        List<NumberSet> sets = new ArrayList<>();
        List<Member> members = new ArrayList<>();
        int[] codeBases = random.ints(epochs.size(), 0, 3).toArray();
        int stretch = 1 << random.nextInt(8);
        for (List<Epoch> ofShard : epochs) {
            Epoch epoch = ofShard.get(random.nextInt(ofShard.size()));
            IntStream.Builder numbers = IntStream.builder();
            IntStream.Builder codes = IntStream.builder();
            int end = epoch.name().sorted();
            for (int number = 0, code = 0; number < epoch.keys().size(); number++) {
                if (number == 0 || random.nextInt(stretch) == 0) {
                    code = random.nextDouble() < chance ? random.nextInt(5) : -1;
                }
                if (code >= 0) {
                    numbers.add(number);
                    codes.add(code);
                    members.add(new Member(epoch.keys().get(number), codeBases[sets.size()] + code));
                    end = Math.max(end, number + 1);
                }
            }
            sets.add(NumberSet.of(
                    extent(epoch, end), numbers.build().toArray(), codes.build().toArray()));
        }
        return new Drawn(new IndexJoin(column, origin, sets, codeBases, random.nextBoolean(), match), members);
    }

    /** What the numbers of an extent spell. Empty if that epoch is over, or the numbers have been given again. */
    public synchronized Optional<List<Object>> keysOf(Extent extent) {
        return find(extent.name())
                .<List<Object>>map(epoch -> new ArrayList<>(epoch.keys().subList(0, extent.count())))
                .filter(keys -> digest(keys) == extent.digest());
    }

    private Optional<Epoch> find(NumberingName name) {
        return epochs.get(name.shard()).stream()
                .filter(epoch -> epoch.name().equals(name))
                .findAny();
    }

    @Override
    public CompletableFuture<List<Optional<KeysByNumber>>> spell(List<Range> ranges) {
        return answer(ranges, (range, epoch) -> {
            List<Object> keys = epoch.keys()
                    .subList(range.from(), shortOf(range, epoch.keys().size()));
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            keys.forEach(key -> bytes.writeBytes(bytesOf(key)));
            numbersSpelled += keys.size();
            return new KeysByNumber(
                    range.name(),
                    range.from(),
                    keys.stream().mapToInt(PlainOrigin::lengthOf).toArray(),
                    bytes.toByteArray());
        });
    }

    @Override
    public CompletableFuture<List<Optional<Renumbering>>> renumbering(List<Range> ranges) {
        return answer(
                ranges,
                (range, epoch) -> epoch.previous() == null
                        ? null
                        : new Renumbering(
                                range.name(),
                                epoch.previous(),
                                range.from(),
                                Arrays.copyOfRange(
                                        epoch.previousNumbers(),
                                        range.from(),
                                        shortOf(range, epoch.name().sorted()))));
    }

    /** Answers stop short, so that most numberings take several. */
    private static int shortOf(Range range, int end) {
        return Math.min(Math.min(range.to(), end), range.from() + 50 + end / 3);
    }

    private synchronized <T> CompletableFuture<List<Optional<T>>> answer(
            List<Range> ranges, BiFunction<Range, Epoch, T> each) {
        return down
                ? CompletableFuture.failedFuture(new IOException("no replica answers"))
                : CompletableFuture.completedFuture(ranges.stream()
                        .map(range -> find(range.name()).map(epoch -> each.apply(range, epoch)))
                        .toList());
    }

    /** Answers for several origins. */
    public static NumberSource all(Collection<PlainOrigin> origins) {
        Function<List<Range>, PlainOrigin> owner = ranges -> origins.stream()
                .filter(one ->
                        one.origin.index().equals(ranges.getFirst().name().index()))
                .findAny()
                .orElseThrow();
        return new NumberSource() {
            @Override
            public boolean isDeleted(Origin origin) {
                return origins.stream().anyMatch(one -> one.deleted && one.origin.equals(origin));
            }

            @Override
            public CompletableFuture<List<Optional<KeysByNumber>>> spell(List<Range> ranges) {
                return owner.apply(ranges).spell(ranges);
            }

            @Override
            public CompletableFuture<List<Optional<Renumbering>>> renumbering(List<Range> ranges) {
                return owner.apply(ranges).renumbering(ranges);
            }
        };
    }
}
