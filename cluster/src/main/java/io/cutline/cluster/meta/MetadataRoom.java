package io.cutline.cluster.meta;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Measure;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.ReshapeChange;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Bounds what clients may add to the metadata, which every node holds whole. A leader asks before it logs a command, so no log
 * replays differently. What does not grow the metadata is always let in, however large that is. Thread-safe.
 */
final class MetadataRoom {
    /** A node that starts holds about three copies of the encoding. */
    private static final int HEAP_PER_BYTE = 16;

    /** For the objects of an alias, or of a field and its parser, at the same rate. Indices with equal mappings share most of those. */
    private static final long BYTES_PER_NAME = 128;

    private static final LoadingCache<Mapping, Measure> MEASURES =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(mapping -> Measure.of(Mapping.class, mapping)));

    private final long mostForIndices;

    /** Apart, so that whoever may create indices cannot keep an admin from changing rights. */
    private final long mostForAccess;

    /** Let in, and perhaps not applied yet. */
    private final Map<UUID, Command> pending = new LinkedHashMap<>();

    MetadataRoom(long heapBytes) {
        mostForIndices = heapBytes / HEAP_PER_BYTE;
        mostForAccess = mostForIndices / 8;
    }

    /** Empty if the request may be logged. It then counts until it is {@linkplain #settle settled}. */
    synchronized Optional<MetadataMachine.Refused> admit(UUID id, Command command, Supplier<ClusterState> applied) {
        if (!mayGrow(command) || pending.containsKey(id)) {
            return Optional.empty();
        }
        ClusterState before = applied.get();
        for (Command earlier : pending.values()) {
            before = tried(earlier, before);
        }
        ClusterState after = tried(command, before);
        if (ofIndices(after) > mostForIndices && ofIndices(after) > ofIndices(before)) {
            return refusal("the mappings and aliases of all indices", mostForIndices);
        }
        if (command instanceof Command.ChangeAccess && ofAccess(after) > Math.max(mostForAccess, ofAccess(before))) {
            return refusal("all users and roles", mostForAccess);
        }
        try {
            checkRoomForNewGroups(before, after);
        } catch (CutlineException e) {
            return Optional.of(new MetadataMachine.Refused(e.code(), e.getMessage()));
        }
        pending.put(id, command);
        return Optional.empty();
    }

    /** Their senders have checked too, but knew nothing of each other. */
    private static void checkRoomForNewGroups(ClusterState before, ClusterState after) {
        after.indices().values().stream()
                .filter(index -> before.index(index.name()).isEmpty())
                .forEach(index -> IndexRules.checkRoomForGroups(after.withoutIndex(index.name()), index));
    }

    synchronized void settle(UUID id) {
        pending.remove(id);
    }

    /** Views, templates, repositories and named cuts have bounds of their own. */
    private static boolean mayGrow(Command command) {
        return switch (command) {
            case Command.ChangeReshape(ReshapeChange change) -> change instanceof ReshapeChange.Begin;
            case Command.CreateIndex _,
                    Command.PutMapping _,
                    Command.OfferFields _,
                    Command.ChangeAliases _,
                    Command.ChangeAccess _ -> true;
            case Command.Together together -> together.steps().stream().anyMatch(MetadataRoom::mayGrow);
            default -> false;
        };
    }

    private static ClusterState tried(Command command, ClusterState state) {
        try {
            return command.applyTo(state);
        } catch (RuntimeException _) {
            // The log gives the reason, or the first outcome of a request that was sent again.
            return state;
        }
    }

    private static long ofIndices(ClusterState state) {
        Set<Measure> seen = new HashSet<>();
        long bytes = 0;
        for (IndexInfo index : state.indices().values()) {
            Mapping mapping = index.mapping();
            Measure measure = MEASURES.getUnchecked(mapping);
            bytes += measure.bytes();
            if (seen.add(measure)) {
                bytes += BYTES_PER_NAME
                        * (mapping.fields().size() + mapping.dynamic().size());
            }
            for (String alias : index.aliases().keySet()) {
                bytes += BYTES_PER_NAME + alias.length();
            }
        }
        return bytes;
    }

    private static long ofAccess(ClusterState state) {
        return Measure.of(
                        ClusterState.class,
                        ClusterState.EMPTY.withUsers(state.users()).withRoles(state.roles()))
                .bytes();
    }

    private static Optional<MetadataMachine.Refused> refusal(String what, long mostBytes) {
        return Optional.of(new MetadataMachine.Refused(
                ErrorCode.BAD_REQUEST,
                "%s may take %d bytes together: delete some, or give the nodes more heap".formatted(what, mostBytes)));
    }
}
