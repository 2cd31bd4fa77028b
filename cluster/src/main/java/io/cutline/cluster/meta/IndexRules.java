package io.cutline.cluster.meta;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What an index may be called, and how large it may be. */
public final class IndexRules {
    private static final int MAX_NAME_BYTES = 255;
    /** Each shard costs heap, file handles and memory maps, even when empty. */
    private static final int MAX_SHARDS_PER_NODE = 3000;

    private static final String FORBIDDEN = "\\/*?\"<>| ,#:";

    private IndexRules() {}

    /** Elasticsearch's rules, and no control characters. */
    public static void checkName(String name) {
        require(name, !name.isEmpty(), "must not be empty");
        require(
                name,
                name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES,
                "must not be longer than " + MAX_NAME_BYTES + " bytes");
        require(name, name.equals(name.toLowerCase(Locale.ROOT)), "must be lowercase");
        require(name, "_-+".indexOf(name.charAt(0)) < 0, "must not start with '_', '-' or '+'");
        require(name, !name.equals(".") && !name.equals(".."), "must not be '.' or '..'");
        require(
                name,
                name.chars().noneMatch(c -> FORBIDDEN.indexOf(c) >= 0 || Character.isISOControl(c)),
                "must not contain a control character or any of [" + FORBIDDEN + "]");
    }

    private static void require(String name, boolean holds, String rule) {
        if (!holds) {
            throw ErrorCode.BAD_INDEX_NAME.error("Invalid index name [", name, "], ", rule);
        }
    }

    public static void checkFields(Mapping mapping) {
        Map<String, Integer> subFields = new HashMap<>();
        for (Mapping.Field field : mapping.fields()) {
            if (field.has(FieldOption.SUB_FIELD)
                    && subFields.merge(field.path(), 1, Integer::sum) > Mapping.MAX_SUB_FIELDS) {
                throw ErrorCode.BAD_REQUEST.error(
                        "field [", field.path(), "] may have ", Mapping.MAX_SUB_FIELDS, " sub-fields");
            }
        }
        if (Math.max(mapping.fields().size(), mapping.dynamic().size()) > Mapping.MAX_FIELDS) {
            throw ErrorCode.BAD_REQUEST.error(
                    "an index may have ",
                    Mapping.MAX_FIELDS,
                    " fields, not ",
                    Math.max(mapping.fields().size(), mapping.dynamic().size()));
        }
    }

    /** A follower gains its holder's fields beside its own sub-fields. Replayed entries of wire level 9 must not be refused for that. */
    static void checkFieldsOfFollower(IndexInfo holder, ClusterState state) {
        if (holder.reshape().flatMap(reshape -> reshape.terms().changedFields()).isPresent()) {
            try {
                checkFields(Followers.upToDate(holder, state).mapping());
            } catch (CutlineException e) {
                throw e.code().error(e.getMessage(), ", counting those that only the hidden index of its reshape has");
            }
        }
    }

    /** For replicas that are yet to be placed, and will be spread evenly. */
    static void checkRoomForAllReplicas(ClusterState state) {
        long nodes = state.nodes().values().stream()
                .filter(node -> node.traits().holdsData())
                .count();
        long shards = state.indices().values().stream()
                .map(IndexInfo::settings)
                .mapToLong(settings -> settings.shards() * Math.min(nodes, settings.replicas() + 1L))
                .sum();
        if (shards > nodes * MAX_SHARDS_PER_NODE) {
            throw ErrorCode.BAD_REQUEST.error(
                    "each node would hold ", shards / nodes, " shards, and the most is ", MAX_SHARDS_PER_NODE);
        }
    }

    /**
     * For an index that {@code state} has yet to hold. This is checked before the command is logged, since replicas of different
     * builds must agree on every command that is.
     */
    public static void checkRoomForGroups(ClusterState state, IndexInfo index) {
        Map<String, Long> held = Stream.concat(state.dataGroups(), index.groups().stream())
                .flatMap(group -> group.planned().stream())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
        index.groups().stream().flatMap(group -> group.planned().stream()).forEach(node -> {
            NodeTraits traits = Optional.ofNullable(state.nodes().get(node))
                    .map(NodeInfo::traits)
                    .orElse(NodeTraits.DEFAULT);
            if (!traits.canRun(held.get(node))) {
                throw tooManyGroups("node [" + node + "]", held.get(node), traits.mostGroups());
            }
        });
    }

    /** The same, for an index that is to have so many replicas. They will be spread evenly. */
    public static void checkRoomForGroups(ClusterState state, String index, int replicas) {
        List<NodeTraits> nodes = state.nodes().values().stream()
                .map(NodeInfo::traits)
                .filter(NodeTraits::holdsData)
                .toList();
        long groups = state.indices().values().stream()
                .mapToLong(each -> each.groups().size()
                        * Math.min(
                                nodes.size(),
                                1L
                                        + (each.name().equals(index)
                                                ? replicas
                                                : each.settings().replicas())))
                .sum();
        long room = nodes.stream().mapToLong(NodeTraits::mostGroups).sum();
        boolean grows = replicas > state.requireIndex(index).settings().replicas();
        if (grows && groups > room && nodes.stream().noneMatch(node -> node.canRun(groups))) {
            throw tooManyGroups("the nodes together", groups, room);
        }
    }

    private static CutlineException tooManyGroups(String who, long groups, long most) {
        return ErrorCode.BAD_REQUEST.error(
                who,
                " would hold ",
                groups,
                " groups, and can run ",
                most,
                ": choose a smaller number_of_groups, add nodes, or give them more cores, heap, threads, memory maps and open files");
    }

    /** {@code state} already holds {@code index}. */
    static void checkRoom(ClusterState state, IndexInfo index) {
        Map<String, Integer> shards = new HashMap<>();
        state.dataGroups()
                .forEach(
                        group -> group.planned().forEach(node -> shards.merge(node, group.shardCount(), Integer::sum)));
        index.groups().stream().flatMap(group -> group.planned().stream()).forEach(node -> {
            if (shards.get(node) > MAX_SHARDS_PER_NODE) {
                throw ErrorCode.BAD_REQUEST.error(
                        "node [",
                        node,
                        "] would hold ",
                        shards.get(node),
                        " shards, and the most is ",
                        MAX_SHARDS_PER_NODE);
            }
        });
    }
}
