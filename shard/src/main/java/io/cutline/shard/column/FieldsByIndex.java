package io.cutline.shard.column;

import io.cutline.core.data.Column;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** A cache's fields, and their {@linkplain SharedField#slot slots}. No call for one index costs by the fields of others. Thread-safe. */
final class FieldsByIndex {
    /** It changes only while its entry is being computed. */
    private record OfIndex(Map<Column, SharedField> fields, BitSet slots) {}

    private final Map<UUID, OfIndex> byIndex = new ConcurrentHashMap<>();

    /** Null if there is none. */
    SharedField find(UUID index, Column column) {
        OfIndex own = byIndex.get(index);
        return own == null ? null : own.fields.get(column);
    }

    /** @param create is given a free slot, unless the field is there already */
    SharedField add(UUID index, Column column, IntFunction<SharedField> create) {
        SharedField[] added = new SharedField[1];
        byIndex.compute(index, (_, known) -> {
            OfIndex own = known != null ? known : new OfIndex(new ConcurrentHashMap<>(), new BitSet());
            added[0] = own.fields.computeIfAbsent(column, _ -> create.apply(own.slots.nextClearBit(0)));
            own.slots.set(added[0].slot());
            return own;
        });
        return added[0];
    }

    void remove(UUID index, SharedField field) {
        byIndex.computeIfPresent(index, (_, own) -> {
            if (own.fields.remove(field.column(), field)) {
                own.slots.clear(field.slot());
            }
            return own.fields.isEmpty() ? null : own;
        });
    }

    Set<UUID> indices() {
        return byIndex.keySet();
    }

    Collection<SharedField> of(UUID index) {
        OfIndex own = byIndex.get(index);
        return own == null ? List.of() : own.fields.values();
    }

    Stream<SharedField> all() {
        return byIndex.values().stream().flatMap(own -> own.fields.values().stream());
    }

    long count() {
        return byIndex.values().stream().mapToLong(own -> own.fields.size()).sum();
    }

    void forEach(BiConsumer<UUID, SharedField> action) {
        byIndex.forEach((index, own) -> own.fields.values().forEach(field -> action.accept(index, field)));
    }
}
