package io.cutline.exec.task;

import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.exec.keys.KeyField;
import io.cutline.exec.keys.KeyNumbers;
import io.cutline.exec.keys.Translator;
import io.cutline.exec.operator.JoinTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** One scan's {@link KeyList}s as a node holds them, to use or to pass on. Thread-safe. */
public final class KeyLists {
    public static final KeyLists NONE = new KeyLists(List.of(), Map.of());

    /** As {@link Packed#isLarge}. It goes by the count, which is the same in every form. */
    private static final int MANY_KEYS = 1 << 17;

    /** The number, and this node's code for it. */
    private static final long BYTES_PER_NUMBER = 2 * Integer.BYTES;

    private static final long BYTES_PER_STRING = 52;

    private final List<KeyList> asReceived;
    private final Map<Integer, Vector> byTable;
    private List<KeyList> spelled;

    private KeyLists(List<KeyList> asReceived, Map<Integer, Vector> byTable) {
        this.asReceived = asReceived;
        this.byTable = byTable;
    }

    /** @param byTable each of which {@link KeyNumbers#canNumber} */
    public static KeyLists of(Map<Integer, Vector> byTable, IntFunction<KeyField> fields) {
        List<KeyList> lists = new ArrayList<>();
        byTable.forEach((table, keys) -> lists.add(new KeyList.Numbered(
                table, fields.apply(table), keys.size(), Packed.encoded(KeyNumbers.CODEC, KeyNumbers.of(keys)))));
        return new KeyLists(lists, byTable);
    }

    /**
     * Empty if the node that they came from must send them again, as text. It starts on the caller's thread.
     *
     * @param memory is charged before any is decoded, and is left so
     */
    public static CompletableFuture<Optional<KeyLists>> receive(
            List<KeyList> lists, String from, Translator translator, MemoryAccount memory) {
        if (lists.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of(NONE));
        }
        memory.add(lists.stream().mapToLong(KeyLists::bytesToDecode).sum());
        Map<Integer, CompletableFuture<Optional<Vector>>> arriving = new TreeMap<>();
        for (KeyList list : lists) {
            arriving.put(
                    list.table(),
                    list instanceof KeyList.Numbered numbered
                            ? translator.translate(list.keys().unpack(KeyNumbers.class), numbered.field(), from)
                            : CompletableFuture.completedFuture(
                                    Optional.of(list.keys().unpack(Vector.class))));
        }
        return CompletableFuture.allOf(arriving.values().toArray(CompletableFuture[]::new))
                .thenApply(_ -> {
                    Map<Integer, Vector> byTable = new TreeMap<>();
                    arriving.forEach((table, keys) -> keys.resultNow().ifPresent(found -> byTable.put(table, found)));
                    return byTable.size() == lists.size()
                            ? Optional.of(new KeyLists(lists, byTable))
                            : Optional.empty();
                });
    }

    /** A list that stays on its node is never encoded, and its sender is charged for it. */
    private static long bytesToDecode(KeyList list) {
        long encoded = list.keys().encodedSize();
        long perKey = list instanceof KeyList.Numbered ? BYTES_PER_NUMBER : BYTES_PER_STRING;
        return encoded == 0 ? 0 : 2 * encoded + perKey * list.count();
    }

    public static long bytesOf(List<KeyList> lists) {
        return lists.stream().mapToLong(list -> list.keys().encodedSize()).sum();
    }

    /** For another node. */
    public List<KeyList> toSend() {
        return asReceived;
    }

    /** For another node that could not translate those. */
    public synchronized List<KeyList> toSendAsText() {
        if (spelled == null) {
            spelled = each(keys -> Packed.encoded(Vector.CODEC, keys));
        }
        return spelled;
    }

    /** For this node's own worker. */
    public List<KeyList> toKeepHere() {
        return each(keys -> Packed.staying(keys, 0));
    }

    private List<KeyList> each(Function<Vector, Packed> pack) {
        List<KeyList> lists = new ArrayList<>();
        byTable.forEach((table, keys) -> lists.add(new KeyList.Spelled(table, keys.size(), pack.apply(keys))));
        return lists;
    }

    /** The fragment, with these in the tables that came without them. */
    Fragment complete(Fragment fragment) {
        Map<Integer, JoinTable> tables = new TreeMap<>(fragment.tables());
        byTable.forEach(
                (table, keys) -> tables.put(table, tables.get(table).withKeyColumn(keys, fragment.probesByKey(table))));
        return fragment.withTables(tables);
    }

    public boolean isLarge() {
        return byTable.values().stream().mapToLong(Vector::size).sum() > MANY_KEYS;
    }

    public long sizeInBytes() {
        return bytesOf(asReceived)
                + byTable.values().stream().mapToLong(Vector::sizeInBytes).sum();
    }
}
