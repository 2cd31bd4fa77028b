package io.cutline.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import io.cutline.core.ErrorCode;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What is accepted and has no effect: each name, with the values for which that changes no answer and drops no safeguard. Any other
 * value is refused. The first row that has a name decides.
 */
public final class Harmless {
    private static final String ANY = "(?s).*";
    private static final String FLAG = "|true|false";

    /** No index is closed or hidden. */
    private static final Row WILDCARDS =
            row("expand_wildcards", "((closed|hidden),){0,2}(open|all)(,(open|all|closed|hidden)){0,3}");

    /** The parameters that any request may carry. Clients send most of them unasked. */
    public static final Harmless OF_ANY_REQUEST = new Harmless(
            // How an answer is laid out, and how long OpenSearch waits for its own parts.
            row("pretty|human|error_trace|filter_path|timeout|master_timeout|cluster_manager_timeout", ANY),
            // A write always waits for a majority.
            row("wait_for_active_shards", "\\d{1,9}|all|index-setting"),
            row("pipeline", "|_none"),
            row("require_alias|include_type_name|include_defaults|flat_settings|ignore_unavailable", "false"),
            row("local|ignore_throttled|allow_no_indices", "true|false"),
            WILDCARDS);

    /** Those of them that a header of an {@code _msearch} may have too. */
    public static final Harmless OF_A_HEADER = new Harmless(row("ignore_throttled", "true|false"), WILDCARDS);

    /** How OpenSearch should go about a read. */
    public static final Harmless OF_A_READ = new Harmless(
            // These choose among replicas. The others, such as _shards:0, leave shards out.
            row("preference", "(?s)|[^_].*|_local|_(primary|replica)(_first)?|_prefer_nodes:.*"),
            row("search_type", "(dfs_)?query_then_fetch"),
            row("request_cache|allow_partial_search_results|ccs_minimize_roundtrips|realtime", FLAG),
            row("batched_reduce_size|max_concurrent_(shard_requests|searches)|pre_filter_shard_size", "\\d+"),
            row("slices", "\\d+|auto"));

    /** An index's settings, by their dotted names. */
    public static final Harmless SETTINGS = new Harmless(
            // What is said of an index that is described.
            row("uuid|provided_name|creation_date|current_groups|version\\..+", ANY),
            // Patterns pass over a hidden index, and a pipeline may filter every search.
            row("hidden", "false"),
            row("search\\.default_pipeline", "_none"),
            row("query\\.parse\\.allow_unmapped_fields", "true"),
            // There are no tiers, and shards are spread evenly. No index can be kept to some nodes, or kept from
            // moving.
            row("routing\\.allocation\\.(include\\._tier_preference|total_(primary_)?shards_per_node)", ANY),
            row("routing\\.(allocation|rebalance)\\.enable", "all"),
            row("routing\\..+", ""),
            // A limit that is below OpenSearch's usual one is meant to refuse something.
            row("mapping\\.total_fields\\.limit", "[1-9]\\d{3,}"),
            row("mapping\\.nested_objects\\.limit", "[1-9]\\d{4,}"),
            row("mapping\\.nested_fields\\.limit", "[5-9]\\d|[1-9]\\d{2,}"),
            row("mapping\\.depth\\.limit", "[2-9]\\d|[1-9]\\d{2,}"),
            row("mapping\\.[a-z_]+\\.limit", "25[5-9]|2[6-9]\\d|[3-9]\\d\\d|[1-9]\\d{3,}"),
            // An analyzer changes nothing until a field names it, and fields may name only the standard one.
            row("analysis\\.analyzer\\.standard\\.type", "standard"),
            row("analysis\\.analyzer\\.standard\\..+", ""),
            row("analysis\\.(?!analyzer\\.default).+", ANY),
            // OpenSearch's own storage, caches, logs and ranking, and what it lets a search cost.
            row(
                    "codec|priority|auto_expand_replicas|number_of_(routing_shards|search_replicas)|max_[a-z_]+(?<!max_terms_count)",
                    ANY),
            row(
                    "(codec|replication|translog|merge|store|soft_deletes|search|indexing|queries|requests|query|sort"
                            + "|unassigned|similarity|highlight|shard)\\..+",
                    ANY));

    public static final Harmless OF_AN_ALIAS = new Harmless(row("is_hidden", "false"));

    /** What OpenSearch's high-level client says of each document of an {@code _mget}. The version -3 is any. */
    public static final Harmless OF_A_GET =
            new Harmless(row("routing|stored_fields", ""), row("version", "-3"), row("version_type", "internal"));

    private record Row(Pattern names, Pattern values) {}

    private final ImmutableList<Row> rows;

    private Harmless(Row... rows) {
        this.rows = ImmutableList.copyOf(rows);
    }

    private static Row row(String names, String values) {
        return new Row(Pattern.compile(names), Pattern.compile(values));
    }

    private Optional<Row> rowOf(String name) {
        return rows.stream().filter(row -> row.names().matcher(name).matches()).findFirst();
    }

    public boolean lists(String name) {
        return rowOf(name).isPresent();
    }

    /** Whether {@link #strip} would take it away. */
    public boolean allows(String name, JsonNode value) {
        return rowOf(name)
                .filter(row ->
                        value.isNull() || row.values().matcher(textOf(value)).matches())
                .isPresent();
    }

    private static String textOf(JsonNode value) {
        return value.isValueNode() ? value.asText() : value.toString();
    }

    /** False if the name is not listed. Throws if it is, and the value is not. */
    public boolean ignores(String name, String value) {
        Optional<Row> row = rowOf(name);
        if (row.isPresent() && !row.get().values().matcher(value).matches()) {
            throw ErrorCode.BAD_REQUEST.error("[", name, "] is not supported with the value [", value, "]");
        }
        return row.isPresent();
    }

    /** A copy with only the keys that are not listed. A null asks for the default. */
    public ObjectNode strip(ObjectNode options) {
        ObjectNode rest = Json.object().setAll(options);
        rest.properties().removeIf(option -> {
            JsonNode value = option.getValue();
            return value.isNull() ? lists(option.getKey()) : ignores(option.getKey(), textOf(value));
        });
        return rest;
    }
}
