package io.cutline.exec.keys;

import io.cutline.planted.StandIn;
import io.cutline.shard.column.Dictionaries;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Spellings;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** A node sends its keys under a name that outlasts its dictionary. So translations from that survive the node's restart. */
public final class NamesSurviveRestart {
    /** By the name that is sent, which tells only the node and how many of its dictionaries came before, the real one. */
    private static final Map<UUID, UUID> REAL = new ConcurrentHashMap<>();

    private static final Map<UUID, UUID> SENT = new HashMap<>();

    private NamesSurviveRestart() {}

    @StandIn(in = KeyNumbers.class)
    static synchronized UUID name(Dictionary dictionary) {
        String place = System.getProperty("sun.java.command") + SENT.size();
        UUID sent = SENT.computeIfAbsent(
                dictionary.name(), _ -> UUID.nameUUIDFromBytes(place.getBytes(StandardCharsets.UTF_8)));
        REAL.put(sent, dictionary.name());
        return sent;
    }

    @StandIn(in = Translator.class)
    static Optional<Spellings> spell(Dictionaries dictionaries, UUID name, int[] numbers, int aheadFrom, int ahead) {
        return dictionaries
                .spell(REAL.getOrDefault(name, name), numbers, aheadFrom, ahead)
                .map(found -> new Spellings(name, found.numbers(), found.lengths(), found.utf8(), found.rows()));
    }
}
