package io.cutline.server.rest;

import io.cutline.cluster.data.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.net.state.IndexInfo;
import io.cutline.shard.Lookup;
import io.cutline.shard.Write;
import io.cutline.shard.document.NewFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Foresees which parts of some updates will be written, so that no other gives a field its type. If it is wrong, the shard misses a field
 * and asks for that write again.
 */
final class UsedSources {
    private static final int LOOKUPS_AT_ONCE = 16;

    private enum Presence {
        THERE,
        ABSENT,
        /** An earlier one of the writes may change it. */
        EITHER,
        /** Its shard does not answer, and so will hardly take a write. */
        OUT_OF_REACH
    }

    private final Documents documents;
    private final IndexInfo index;
    private final Set<Integer> silentShards = ConcurrentHashMap.newKeySet();

    UsedSources(Documents documents, IndexInfo index) {
        this.documents = documents;
        this.index = index;
    }

    /** Gives writes that have those sources, in the order in which they decide types. It blocks. */
    List<Write> of(List<Write> writes) {
        Predicate<Write> bringsField = NewFields.bringsAny(index.mapping());
        Map<String, Presence> known = writes.stream()
                .filter(write ->
                        write instanceof Write.Update update && !isOwnUpsert(update) && bringsField.test(write))
                .map(Write::id)
                .distinct()
                .gather(Gatherers.mapConcurrent(LOOKUPS_AT_ONCE, id -> Map.entry(id, lookUp(id))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        List<Write> used = new ArrayList<>();
        for (Write write : writes) {
            if (write instanceof Write.Update update) {
                sourcesOf(update, known.getOrDefault(write.id(), Presence.EITHER))
                        .forEach(source -> used.add(new Write.Create(write.id(), source)));
                update.upsert().ifPresent(_ -> known.replace(write.id(), Presence.ABSENT, Presence.EITHER));
            } else {
                used.add(write);
                known.replace(write.id(), Presence.EITHER);
            }
        }
        return used;
    }

    private static boolean isOwnUpsert(Write.Update update) {
        return update.upsert()
                .filter(upsert -> Arrays.equals(upsert, update.doc()))
                .isPresent();
    }

    private static List<byte[]> sourcesOf(Write.Update update, Presence document) {
        return switch (document) {
            case THERE -> List.of(update.doc());
            // Of upserts that race for one document, all but the first write their doc.
            case ABSENT -> update.upsert().isPresent() ? update.sources().reversed() : List.of();
            case EITHER -> update.sources();
            case OUT_OF_REACH -> List.of();
        };
    }

    private Presence lookUp(String id) {
        if (silentShards.contains(index.shardOf(id))) {
            return Presence.OUT_OF_REACH;
        }
        try {
            Lookup found = documents.get(index, id, UsedSources::declineSource).join();
            return found instanceof Lookup.Found ? Presence.THERE : Presence.ABSENT;
        } catch (CutlineException | CompletionException e) {
            if (CutlineException.of(e).code() == ErrorCode.TOO_LARGE) {
                return Presence.THERE;
            }
            silentShards.add(index.shardOf(id));
            return Presence.OUT_OF_REACH;
        }
    }

    private static void declineSource(int bytes) {
        throw ErrorCode.TOO_LARGE.error("a source of ", bytes, " bytes is not needed to know that it is there");
    }
}
