package io.cutline.shard.column;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The part of a {@link ColumnCache}'s heap that its dictionaries share. Thread-safe. */
final class DictionaryRoom {
    /** Less than one part in this many of the room is next to nothing. */
    private static final int SHORT_SHARE = 256;

    private final long budgetBytes;
    private final AtomicLong freeBytes;
    private final FieldsByIndex fields;
    private final LongSupplier tick;
    private volatile long withheldBytes;

    DictionaryRoom(long budgetBytes, FieldsByIndex fields, LongSupplier tick) {
        this.budgetBytes = budgetBytes;
        this.fields = fields;
        this.tick = tick;
        freeBytes = new AtomicLong(budgetBytes);
    }

    Dictionary newDictionary() {
        return new Dictionary(freeBytes);
    }

    long usedBytes() {
        return Math.max(0, budgetBytes - withheldBytes - freeBytes.get());
    }

    /** Keeps so much from them, up to half of the room, in place of what it kept before. For one thread. */
    void withhold(long wantedBytes) {
        long bytes = Math.clamp(wantedBytes, 0, budgetBytes / 2);
        freeBytes.addAndGet(withheldBytes - bytes);
        withheldBytes = bytes;
    }

    boolean isOverdrawn() {
        return freeBytes.get() < 0;
    }

    boolean isShort() {
        return freeBytes.get() < budgetBytes / SHORT_SHARE;
    }

    /** Those of join indices' keys share all but an eighth of the room, whatever other dictionaries hold. */
    void entitle() {
        long since = tick.getAsLong() - ColumnCache.TICKS_BETWEEN_SWEEPS;
        Map<Boolean, List<Dictionary>> learnt = fields.all()
                .filter(field -> field.dictionary() != null)
                .collect(Collectors.partitioningBy(
                        field -> field.keysLearntSince(since) > 0,
                        Collectors.mapping(SharedField::dictionary, Collectors.toList())));
        long left = budgetBytes / 8 * 7
                - learnt.get(true).stream().mapToLong(Dictionary::bytes).sum();
        learnt.get(true).forEach(dictionary -> dictionary.entitleTo(dictionary.bytes() + left));
        learnt.get(false).forEach(dictionary -> dictionary.entitleTo(0));
    }

    /** The one of some fields whose dictionary is largest. Empty if all theirs are small. */
    Optional<SharedField> largest(Predicate<SharedField> among) {
        return fields.all()
                .filter(field ->
                        field.dictionary() != null && field.dictionary().bytes() > budgetBytes / SHORT_SHARE)
                .filter(among)
                .max(Comparator.comparingLong(field -> field.dictionary().bytes()));
    }
}
