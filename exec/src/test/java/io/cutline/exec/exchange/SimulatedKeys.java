package io.cutline.exec.exchange;

import io.cutline.core.data.Batch;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Origins;
import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.settings.NodeSettings;
import io.cutline.core.wire.Codec;
import io.cutline.exec.keys.KeyField;
import io.cutline.exec.keys.KeyNumbers;
import io.cutline.exec.keys.Translator;
import io.cutline.exec.task.KeyList;
import io.cutline.exec.task.KeyLists;
import io.cutline.exec.task.NumberedRows;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.shard.column.ColumnCache;
import io.cutline.simulation.SimNode;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Gives {@link SimulatedScans} keys, with real dictionaries and translators. Each row comes with its text as a number of its worker's,
 * and the text that one scan gives is the list of keys of the next. It notes every key that arrives as the wrong text.
 */
final class SimulatedKeys {
    private static final KeyField BUILD = new KeyField(new UUID(0, 1), new Column("key", Type.TEXT));
    private static final KeyField PROBE = new KeyField(new UUID(0, 2), BUILD.column());
    static final NumberedRows.Wanted WANTED = new NumberedRows.Wanted(1, PROBE);

    final List<String> mistakes = new ArrayList<>();
    int listsAsNumbers;
    int listsAsText;
    int pagesAsNumbers;

    /** A planted bug: a worker's dictionary has the same name after a restart, so translations from the old one survive. */
    boolean namesSurvive;

    private final RandomGenerator random;
    private final boolean drops;
    private final Map<String, ColumnCache> caches = new HashMap<>();
    private final Map<String, UUID> firstNames = new HashMap<>();
    private final Map<UUID, List<Object>> sent = new HashMap<>();
    private final List<MeterRegistry> meters = new ArrayList<>();
    private Optional<Vector> lastRead = Optional.empty();

    /** @param drops whether nodes drop dictionaries and translations at random */
    SimulatedKeys(RandomGenerator random, boolean drops) {
        this.random = random;
        this.drops = drops;
    }

    /** A node that starts has forgotten everything. */
    Translator start(SimNode node) {
        ColumnCache cache = new ColumnCache(MemoryPool.of(NodeSettings.inForce()));
        caches.put(node.self(), cache);
        Translator translator =
                new Translator(node, node, cache, node, Optional.of(random).filter(_ -> drops));
        translator.serve();
        MeterRegistry own = new SimpleMeterRegistry();
        meters.add(own);
        translator.report(own);
        node.repeat(Duration.ofMillis(100), cache::advance);
        return translator;
    }

    /** A counter's sum over the nodes. */
    double count(String name) {
        return meters.stream()
                .mapToDouble(own -> own.get(name).functionCounter().count())
                .sum();
    }

    KeyLists listFor(UUID scan) {
        lastRead.ifPresent(keys -> sent.put(scan, textsOf(keys)));
        return lastRead.map(keys -> KeyLists.of(Map.of(0, keys), _ -> PROBE)).orElse(KeyLists.NONE);
    }

    /** Says whether the worker could read the request's keys. */
    CompletableFuture<Boolean> receive(ScanRequest request, String from, Translator translator) {
        return KeyLists.receive(request.keys(), from, translator, Memory.ofNode(Long.MAX_VALUE))
                .thenApply(lists -> {
                    for (KeyList list : lists.map(KeyLists::toKeepHere).orElse(List.of())) {
                        boolean numbered = request.keys().getFirst() instanceof KeyList.Numbered;
                        listsAsNumbers += numbered ? 1 : 0;
                        listsAsText += numbered || from.equals(translator.self()) ? 0 : 1;
                        if (!textsOf(list.keys().unpack(Vector.class)).equals(sent.get(request.scan()))) {
                            mistakes.add(translator.self() + " read other keys than were sent");
                        }
                    }
                    return lists.isPresent();
                });
    }

    /** The page, with a column of keys after its rows. */
    ScanReply withKeys(String node, ScanRequest request, ScanReply.Page page) {
        Batch rows = page.rows().unpack(ScanReply.Rows.class).batches().getFirst();
        var dictionary = caches.get(node).of(BUILD.index(), BUILD.column());
        int[] codes = new int[rows.rows()];
        Arrays.setAll(
                codes, row -> keyOf(rows, row) instanceof String key ? dictionary.intern(key) : TextDictionary.NONE);
        Vector keys = KeyNumbers.originatingHere(new ObjectVector(new CodedText(dictionary, codes)));
        UUID firstName = firstNames.computeIfAbsent(node, _ -> dictionary.name());
        if (namesSurvive) {
            keys = new ObjectVector(new CodedText(dictionary, codes, Optional.of(Origins.of(firstName, codes))));
        }
        List<Batch> keyed = List.of(new Batch(rows.rows(), List.of(rows.column(0), keys)));
        Optional<NumberedRows> numbered = request.numbering()
                .flatMap(wanted -> NumberedRows.of(keyed, wanted, true, Memory.ofNode(Long.MAX_VALUE)));
        pagesAsNumbers += numbered.isPresent() ? 1 : 0;
        Packed packed = numbered.map(some -> Packed.encoded(Codec.of(NumberedRows.class), some))
                .orElseGet(() -> Packed.encoded(Codec.of(ScanReply.Rows.class), new ScanReply.Rows(keyed)));
        return new ScanReply.Page(
                packed, numbered.isPresent(), page.remaining(), page.refusals(), page.overflowed(), page.work());
    }

    void read(Batch rows) {
        for (int row = 0; row < rows.rows(); row++) {
            if (!Objects.equals(rows.column(1).get(row), keyOf(rows, row))) {
                mistakes.add("row " + rows.column(0).get(row) + " came with the key "
                        + rows.column(1).get(row));
            }
        }
        if (KeyNumbers.canNumber(rows.column(1))) {
            lastRead = Optional.of(rows.column(1));
        }
    }

    /** Some rows have none, some share one, and each has the same hash code as another. */
    private static Object keyOf(Batch rows, int row) {
        long number = (Long) rows.column(0).get(row) % 120;
        return number % 17 == 0 ? null : (number % 2 == 0 ? "Aa" : "BB") + number / 2;
    }

    private static List<Object> textsOf(Vector keys) {
        return IntStream.range(0, keys.size()).mapToObj(keys::get).toList();
    }
}
