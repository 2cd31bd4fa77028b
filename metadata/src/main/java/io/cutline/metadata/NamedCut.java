package io.cutline.metadata;

import com.google.common.collect.Maps;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A cut that is kept until it is deleted. The metadata only lists it. What keeps its rows is a pin in the log of each of its groups.
 *
 * @param pin new each time that the name is used
 * @param cutId 0 while it is being made, as are the other numbers
 * @param takenMillis a wall clock from before its instant
 * @param firstAgeMillis it was no older than this when it was first listed
 * @param everyIndex the aliases of each index of that time, in the cut or not. Empty if that was not kept
 */
public record NamedCut(
        String name,
        UUID pin,
        Status status,
        long cutId,
        long metadataVersion,
        long takenMillis,
        List<Covered> indices,
        @Since(8) @Added(tag = 0, skippable = true) Map<String, List<String>> everyIndex,
        @Since(8) @Added(tag = 1, skippable = true) long firstAgeMillis) {
    /** Digits alone are the id of a cut. */
    private static final Pattern NAME = Pattern.compile("(?![0-9]+$)[a-z0-9][a-z0-9_.-]{0,127}");

    public NamedCut(
            String name,
            UUID pin,
            Status status,
            long cutId,
            long metadataVersion,
            long takenMillis,
            List<Covered> indices) {
        this(name, pin, status, cutId, metadataVersion, takenMillis, indices, Map.of(), 0);
    }

    public enum Status {
        @Tag(0)
        MAKING,
        @Tag(1)
        READY,
        @Tag(2)
        DELETING
    }

    /**
     * One index, as it was at the cut.
     *
     * @param fields how many it had. Later ones follow those in its mapping
     * @param aliases those that stood for no index outside the cut
     * @param dynamic its mapping's, as is {@code alwaysDynamic}. They tell a search whether a document may have a field beyond those
     */
    public record Covered(
            String name,
            UUID uuid,
            int epoch,
            int fields,
            List<String> aliases,
            List<Long> seqNos,
            @Added(tag = 0) Map<String, Mapping.Dynamic> dynamic,
            @Added(tag = 1) Map<String, Boolean> alwaysDynamic) {
        public Covered(IndexInfo index, List<String> aliases) {
            this(
                    index.name(),
                    index.uuid(),
                    index.epoch(),
                    index.mapping().fields().size(),
                    aliases,
                    List.of(),
                    index.mapping().dynamic(),
                    index.mapping().alwaysDynamic());
        }

        public Covered at(List<Long> numbers) {
            return new Covered(name, uuid, epoch, fields, aliases, numbers, dynamic, alwaysDynamic);
        }

        public Covered withoutAliases() {
            return new Covered(name, uuid, epoch, fields, List.of(), seqNos, dynamic, alwaysDynamic);
        }

        /** Empty if a loss of the metadata has forgotten it. */
        public Optional<IndexInfo> in(ClusterState state) {
            return state.index(name, uuid);
        }
    }

    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    public static String checkName(String text) {
        if (!isName(text)) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a cut's name has up to 128 of a to z, 0 to 9, '_', '.' and '-', begins with a letter or a digit, ",
                    "and is not all digits");
        }
        return text;
    }

    /** In any status. */
    public static Optional<NamedCut> called(String name, ClusterState state) {
        return state.namedCuts().stream().filter(cut -> cut.name.equals(name)).findFirst();
    }

    /** In any status. */
    public static Optional<NamedCut> withPin(UUID pin, ClusterState state) {
        return state.namedCuts().stream().filter(cut -> cut.pin.equals(pin)).findFirst();
    }

    public static Optional<NamedCut> readyAs(String name, ClusterState state) {
        return called(name, state).filter(NamedCut::isReady);
    }

    public static RuntimeException notFound(String name) {
        return ErrorCode.CUT_NOT_FOUND.error("no cut is named [", name, "]");
    }

    /** Throws if some cut needs the index. */
    public static void requireNoneOf(IndexInfo index, ClusterState state) {
        List<String> names = state.namedCuts().stream()
                .filter(cut ->
                        cut.status != Status.DELETING && cut.covered(index).isPresent())
                .map(NamedCut::name)
                .toList();
        if (!names.isEmpty()) {
            throw ErrorCode.INDEX_IN_CUT.error(
                    "index [", index.name(), "] is in the named cuts ", names, ": delete those first");
        }
    }

    public boolean isReady() {
        return status == Status.READY;
    }

    public boolean isReadyIn(ClusterState state) {
        return withPin(pin, state).filter(NamedCut::isReady).isPresent();
    }

    public NamedCut with(Status other) {
        return new NamedCut(name, pin, other, cutId, metadataVersion, takenMillis, indices, everyIndex, firstAgeMillis);
    }

    public NamedCut withEveryIndex(Map<String, List<String>> all) {
        return new NamedCut(name, pin, status, cutId, metadataVersion, takenMillis, indices, all, firstAgeMillis);
    }

    public NamedCut withFirstAge(long millis) {
        return new NamedCut(name, pin, status, cutId, metadataVersion, takenMillis, indices, everyIndex, millis);
    }

    /** It knows of no index but those. */
    public NamedCut withIndices(List<Covered> others) {
        return new NamedCut(name, pin, status, cutId, metadataVersion, takenMillis, others);
    }

    /** For one whose name was given to another while the metadata had forgotten it. */
    NamedCut renamed() {
        String other = name.substring(0, Math.min(name.length(), 90)) + "-" + pin;
        return new NamedCut(other, pin, status, cutId, metadataVersion, takenMillis, indices);
    }

    public Optional<Covered> covered(IndexInfo index) {
        return indices.stream().filter(each -> each.uuid.equals(index.uuid())).findFirst();
    }

    /** Its indices, as that state has them. */
    public List<IndexInfo> indicesIn(ClusterState state) {
        return indices.stream().flatMap(each -> each.in(state).stream()).toList();
    }

    /** The state as a query at this cut sees it: with the aliases and the fields of then, so that a statement keeps its meaning. */
    public ClusterState laidOver(ClusterState present) {
        ClusterState now = Followers.withNamesBack(
                present, (_, follower) -> covered(follower).isPresent() ? OptionalLong.of(0) : OptionalLong.empty());
        Set<String> taken =
                indices.stream().flatMap(each -> each.aliases.stream()).collect(Collectors.toSet());
        return now.withViews(Maps.filterKeys(now.views(), view -> !taken.contains(view)))
                .withOnly(index -> !taken.contains(index))
                .withEachIndex(index -> {
                    Optional<Covered> then = covered(index);
                    Map<String, AliasWrites> aliases = new HashMap<>(then.isPresent() ? Map.of() : index.aliases());
                    aliases.keySet().removeAll(taken);
                    then.ifPresent(own -> own.aliases.forEach(alias -> aliases.put(alias, AliasWrites.NEVER)));
                    IndexInfo named = index.tenure()
                            .filter(_ -> then.isPresent())
                            .map(tenure -> index.with(tenure.since(0)))
                            .orElse(index);
                    return named.withAliases(aliases, 0)
                            .withMapping(
                                    then.map(own -> index.mapping().asItWas(own.fields, own.dynamic, own.alwaysDynamic))
                                            .orElse(index.mapping()));
                });
    }
}
