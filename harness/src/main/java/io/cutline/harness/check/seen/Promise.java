package io.cutline.harness.check.seen;

/** What Cutline promises its clients. docs/promises.md has the full wording, and how each is judged. */
public enum Promise {
    EXACT("1 Exact"),
    NEVER_TORN("2 Never torn"),
    NEVER_BACKWARDS("3 Never backwards"),
    FRESH("4 Fresh"),
    DURABLE("5 Durable"),
    AVAILABLE("6 Available"),
    NO_STALE_VOICE("7 No stale voice"),
    INDEPENDENT_SHARDS("8 Independent shards"),
    NO_COLLAPSE("9 No collapse"),
    AT_MOST_ONCE("Applied at most once"),
    REFUSED_IS_NOT_APPLIED("4xx is not applied"),
    CONDITIONS("Conditional writes"),
    RISING_NUMBERS("Numbers rise"),
    REAL_TIME_GET("GET is real-time"),
    TRUE_AGE("age_ms is true"),
    MAX_STALENESS("max_staleness"),
    LATEST("latest"),
    MIN_CUT("min_cut"),
    WAIT_FOR("refresh=wait_for"),
    REPEATABLE_READ("REPEATABLE READ"),
    NAMED_CUTS("Named cuts"),
    SNAPSHOTS("Snapshots"),
    RESHAPES("Reshapes"),
    LOST_SHARD_IS_NAMED("A lost shard is named"),
    SCHEMA("Indices and mappings"),
    TOOLS("Tools move data whole"),
    RECOVERS("Recovers by itself");

    private final String title;

    Promise(String title) {
        this.title = title;
    }

    public String title() {
        return title;
    }
}
