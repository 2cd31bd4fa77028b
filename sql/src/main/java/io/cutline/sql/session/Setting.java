package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.expr.value.Zones;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The settings that mean something here, or that drivers expect to find. */
enum Setting {
    /**
     * {@code latest} gains every write that was acknowledged before the query. It is off because each query then waits
     * for a new cut, and once for up to 3 s when another index loses a shard. Its usual cost was not measured. Turn it
     * on to read what was just written. See journal/cut.md.
     */
    FRESHNESS("cutline.freshness", "refresh", Syntax.oneOf("refresh", "latest")),
    MIN_CUT("cutline.min_cut", "0", Syntax::cutId),
    CUT("cutline.cut", "", AskedCut::canonical),
    /**
     * Gains one cut for all the panels of a dashboard, which without it disagreed in 12 of 12 reloads. It is off
     * because each statement then calls the metadata's voters, and reads a cut that may be a window old. Set it where
     * a tool sends each panel on a connection of its own. See journal/cut-keys.md.
     */
    CUT_KEY("cutline.cut_key", "", UnaryOperator.identity()),
    CUT_WINDOW("cutline.cut_window", "5s", Syntax::cutWindow),
    SIMILARITY_THRESHOLD("pg_trgm.similarity_threshold", "0.3", Syntax::fraction),
    MAX_STALENESS("cutline.max_staleness", "30s", Syntax::duration),
    MAX_QUEUE_WAIT("cutline.max_queue_wait", "2s", Syntax::duration),
    IDLE_CURSOR_TIMEOUT("cutline.idle_cursor_timeout", "10min", Syntax::duration),
    /** Accepted, and has no effect: no answer is kept. */
    CACHE("cutline.cache", "on", Syntax::bool),
    /**
     * Forcing a way gains time only where the planner chooses wrongly, which it did in none of the 13 cases measured.
     * It is off because neither always wins: with 2 million keys a filter took 1.5 s against 3.1 where few rows
     * matched, and 7.1 s against 4.1 where many did. Force one to test it, or where EXPLAIN ANALYZE shows a bad choice.
     * See journal/key-explosion.md.
     */
    DYNAMIC_FILTER_MODE("cutline.dynamic_filter_mode", "auto", Syntax.oneOf("auto", "exact", "filter")),
    /**
     * Gains an answer from a field that was mapped after values which do not fit it: they are NULL. It is off because sums and
     * deletions are then wrong without a word. Turn it on to list such documents, as a backup does. See journal/late-fields.md.
     */
    IGNORE_MALFORMED("cutline.ignore_malformed", "off", Syntax::bool),
    LAST_CUT("cutline.last_cut", "null", null),
    PROCESS_ID("cutline.backend_pid", "0", null),
    VERSION("cutline.version", "PostgreSQL 15.0 (Cutline)", null),
    STATEMENT_TIMEOUT("statement_timeout", "5min", Syntax::duration),
    DEFAULT_ISOLATION("default_transaction_isolation", "read committed", Syntax::isolation),
    TRANSACTION_ISOLATION("transaction_isolation", "read committed", Syntax::isolation),
    TRANSACTION_READ_ONLY("transaction_read_only", "off", Syntax::bool),
    SEARCH_PATH("search_path", "\"$user\", public", Syntax::searchPath),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", Syntax.supported("[123]", null)),
    SERVER_VERSION_NUM("server_version_num", "150000", null),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "255", null),
    MAX_INDEX_KEYS("max_index_keys", "32", null),
    JIT("jit", "off", Syntax::bool),
    LC_COLLATE("lc_collate", "C", null),
    LC_CTYPE("lc_ctype", "C.UTF-8", null),
    // What to_char writes for G, D and TM is the same in American English as in C. Its L is not.
    LC_NUMERIC("lc_numeric", "C", Syntax.locale("C|POSIX|en_US")),
    LC_TIME("lc_time", "C", Syntax.locale("C|POSIX|en_US")),
    LC_MONETARY("lc_monetary", "C", Syntax.locale("C|POSIX")),
    LC_MESSAGES("lc_messages", "C", Syntax.locale("C|POSIX|en_[A-Z]{2}")),
    // Nothing ends a session for these. Tools turn them off.
    IDLE_IN_TRANSACTION_TIMEOUT("idle_in_transaction_session_timeout", "0", Syntax::noTimeout),
    IDLE_SESSION_TIMEOUT("idle_session_timeout", "0", Syntax::noTimeout),

    // From here on they are reported to the client whenever they change.
    APPLICATION_NAME("application_name", "", UnaryOperator.identity()),
    CLIENT_ENCODING(
            "client_encoding", "UTF8", Syntax.supported("[\\W_]*(utf[\\W_]?8|unicode|sql[\\W_]?ascii)[\\W_]*", "UTF8")),
    DATE_STYLE("DateStyle", "ISO, MDY", Syntax.supported("(iso|mdy|us)(, *(iso|mdy|us))?", "ISO, MDY")),
    DEFAULT_READ_ONLY("default_transaction_read_only", "off", Syntax::bool),
    IN_HOT_STANDBY("in_hot_standby", "off", null),
    INTEGER_DATETIMES("integer_datetimes", "on", null),
    INTERVAL_STYLE("IntervalStyle", "postgres", Syntax.supported("postgres", "postgres")),
    IS_SUPERUSER("is_superuser", "off", null),
    SERVER_ENCODING("server_encoding", "UTF8", null),
    SERVER_VERSION("server_version", "15.0", null),
    SESSION_AUTHORIZATION("session_authorization", "cutline", null),
    STANDARD_STRINGS("standard_conforming_strings", "on", Syntax.supported("on|true", "on")),
    TIME_ZONE("TimeZone", "UTC", value -> Zones.ofSetting(value).name());

    private static final Map<String, Setting> BY_KEY =
            Arrays.stream(values()).collect(Collectors.toMap(setting -> setting.key, setting -> setting));

    final String spelling;
    /** The name in lower case. */
    final String key;

    final String initial;
    /** Gives a value's canonical form. Null for a setting that cannot be changed. */
    @SuppressWarnings("ImmutableEnumChecker")
    private final UnaryOperator<String> syntax;

    Setting(String spelling, String initial, UnaryOperator<String> syntax) {
        this.spelling = spelling;
        this.key = spelling.toLowerCase(Locale.ROOT);
        this.initial = initial;
        this.syntax = syntax;
    }

    static Optional<Setting> named(String name) {
        return Optional.ofNullable(BY_KEY.get(name.toLowerCase(Locale.ROOT)));
    }

    static String spelling(String name) {
        return named(name).map(setting -> setting.spelling).orElse(name);
    }

    /** Whether a value of it lasts only as long as a transaction. */
    static boolean isOfTransaction(String name) {
        return name.toLowerCase(Locale.ROOT).startsWith("transaction_");
    }

    boolean isReported() {
        return compareTo(APPLICATION_NAME) >= 0;
    }

    String canonical(String value) {
        if (syntax == null) {
            throw ErrorCode.FIXED_SETTING.error("parameter \"", spelling, "\" cannot be changed");
        }
        try {
            return syntax.apply(value);
        } catch (CutlineException e) {
            throw e.code().error("invalid value for parameter \"", spelling, "\": \"", value, "\": ", e.getMessage());
        }
    }
}
