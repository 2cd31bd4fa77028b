package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Limit;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import io.cutline.sql.CutReport;
import io.cutline.sql.Resource;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One session's settings. As in PostgreSQL, a rollback undoes SET, and the end of a transaction undoes SET LOCAL. */
final class Settings {
    private static final int MAX_SETTINGS = 1_000;
    private static final int BYTES_PER_ENTRY = 128;
    private static final int BYTES_PER_SHARED_ENTRY = 32;
    private static final Pattern OPTION = Pattern.compile("(?:-c\\s*|--)([^=\\s]+)=((?:\\\\.|\\S)*+)\\s*+");

    /** An application's own settings, which are only kept. */
    private static final Pattern CUSTOM = Pattern.compile("(?!cutline\\.).+\\..+");

    /** PostgreSQL's settings of which no value could change an outcome here. One with any other value must be a {@link Setting}. */
    private static final Pattern INERT = Pattern.compile(
            String.join(
                    "|",
                    // They choose among plans that give the same answer.
                    "enable_.+|jit_.+|geqo.*|.+_cost|.*work_mem|.+_collapse_limit|max_parallel_.+",
                    "effective_cache_size|plan_cache_mode|synchronize_seqscans",
                    // They are about the server's log, notices, and sockets whose client has gone.
                    "log_.+|client_min_messages|escape_string_warning|tcp_user_timeout",
                    // They are about what there is none of: locks, bytea, XML, policies, functions and unsynced
                    // commits.
                    "lock_timeout|deadlock_timeout|bytea_output|xmloption|row_security|check_function_bodies|synchronous_commit"));

    /** The names that PostgreSQL 15 has. To use one is no mistake of the client's. */
    private static final Set<String> OF_POSTGRES =
            Set.of(Resource.text(Settings.class, "postgres-settings.txt").split("\\s+"));

    /** What a rollback returns to. */
    record Saved(Map<String, String> session, Map<String, String> local) {}

    /** Each by key, and each overriding the one before it. */
    private final Map<String, String> startup = new HashMap<>();

    private final Map<String, String> session = new HashMap<>();
    private final Map<String, String> local = new HashMap<>();

    /** As in PostgreSQL, an application's own setting is empty once it has been reset or rolled back, and no longer unknown. */
    private final Set<String> ownNames = new HashSet<>();

    private long ownNameBytes;

    /** Random, so that a session is known by it on every node. */
    private final int processId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);

    private Map<String, String> reported;
    private Zone zone = Zone.UTC;

    /** The times that were read since a setting was last set, by their text. */
    private final Map<String, Long> durations = new HashMap<>(4);

    private Optional<CutReport> lastCut = Optional.empty();

    private final Caller caller;

    Settings(Map<String, String> sent) {
        this(sent, Caller.UNRESTRICTED);
    }

    Settings(Map<String, String> sent, Caller caller) {
        this.caller = caller;
        setOptions(sent.getOrDefault("options", "").strip());
        sent.forEach((name, value) -> {
            switch (name.toLowerCase(Locale.ROOT)) {
                // Only the name in lower case has been proved.
                case "user" -> session.put(Setting.SESSION_AUTHORIZATION.key, sent.getOrDefault("user", value));
                case "options", "database" -> {}
                case "replication" -> {
                    if (value.equals("database") || Syntax.bool(value).equals("on")) {
                        throw ErrorCode.UNSUPPORTED.error("a connection for replication is not supported");
                    }
                }
                default -> set(name, value, false);
            }
        });
        startup.putAll(session);
        session.clear();
    }

    Settings copy() {
        Settings copy = new Settings(Map.of(), caller);
        copy.startup.putAll(startup);
        copy.ownNames.addAll(ownNames);
        copy.restore(save());
        return copy;
    }

    /** The server's other switches, such as {@code -e} for dates with the day first, are refused. */
    private void setOptions(String options) {
        Matcher option = OPTION.matcher(options);
        for (int at = 0; at < options.length(); at = option.end()) {
            if (!option.region(at, options.length()).lookingAt()) {
                throw ErrorCode.UNSUPPORTED.error(
                        "the option \"", options.substring(at), "\" is not supported: write -c name=value");
            }
            set(option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1"), false);
        }
    }

    /** A session may ask for more time than its role allows, as tools do, but is shown what it will get. */
    String get(Setting setting) {
        String asked = asked(setting);
        return setting != Setting.STATEMENT_TIMEOUT
                ? asked
                : caller.limit(Limit.Resource.STATEMENT_TIMEOUT)
                        .filter(limit -> asked.equals("0") || Syntax.millis(asked) > limit.value())
                        .map(limit -> Syntax.duration(Long.toString(limit.value())))
                        .orElse(asked);
    }

    private String asked(Setting setting) {
        String value = lookUp(setting.key);
        return value != null
                ? value
                : switch (setting) {
                    case TRANSACTION_ISOLATION -> get(Setting.DEFAULT_ISOLATION);
                    case TRANSACTION_READ_ONLY -> get(Setting.DEFAULT_READ_ONLY);
                    case STATEMENT_TIMEOUT -> initial(setting);
                    case PROCESS_ID -> Integer.toString(processId);
                    case LAST_CUT -> lastCut.map(cut -> cut.toJson(true)).orElse(setting.initial);
                    default -> setting.initial;
                };
    }

    /** A role's limit on time is its members' default too, and may change while they are connected. */
    private String initial(Setting setting) {
        return setting != Setting.STATEMENT_TIMEOUT
                ? setting.initial
                : caller.limit(Limit.Resource.STATEMENT_TIMEOUT)
                        .map(limit -> Syntax.duration(Long.toString(limit.value())))
                        .orElse(setting.initial);
    }

    String get(String name) {
        return Setting.named(name)
                .map(this::get)
                .or(() -> Optional.ofNullable(lookUp(name.toLowerCase(Locale.ROOT))))
                .or(() -> Optional.of("").filter(_ -> ownNames.contains(name.toLowerCase(Locale.ROOT))))
                .orElseThrow(() -> unknown(name));
    }

    Duration duration(Setting setting) {
        return Duration.ofMillis(durations.computeIfAbsent(get(setting), Syntax::millis));
    }

    void requireWritable(String tag) {
        if (get(Setting.TRANSACTION_READ_ONLY).equals("on")) {
            throw ErrorCode.READ_ONLY_TRANSACTION.error("cannot execute ", tag, " in a read-only transaction");
        }
    }

    Zone zone() {
        String name = get(Setting.TIME_ZONE);
        if (!name.equals(zone.name())) {
            zone = Zones.ofSetting(name);
        }
        return zone;
    }

    private String lookUp(String key) {
        return local.getOrDefault(key, session.getOrDefault(key, startup.get(key)));
    }

    /** A null value stands for the one that the session began with. */
    void set(String name, String value, boolean isLocal) {
        String key = name.toLowerCase(Locale.ROOT);
        Optional<Setting> known = Setting.named(key);
        if (known.isEmpty() && !isOnlyKept(key)) {
            throw unknown(name);
        } else if (session.size() + local.size() >= MAX_SETTINGS && lookUp(key) == null) {
            throw ErrorCode.TOO_LARGE.error("a session can have at most ", MAX_SETTINGS, " settings");
        }
        String given = value != null
                ? value
                : startup.getOrDefault(key, known.map(this::initial).orElse(""));
        String canonical = known.map(setting -> setting.canonical(given)).orElse(given);
        durations.clear();
        local.remove(key);
        if (value == null && !isLocal && key.equals(Setting.STATEMENT_TIMEOUT.key)) {
            session.remove(key);
        } else {
            (isLocal ? local : session).put(key, canonical);
        }
        if (known.isEmpty() && !OF_POSTGRES.contains(key) && ownNames.size() < MAX_SETTINGS && ownNames.add(key)) {
            ownNameBytes += sizeOf(key, "");
        }
        reported = null;
    }

    private static boolean isOnlyKept(String key) {
        return key.length() <= 255
                && (OF_POSTGRES.contains(key) ? INERT : CUSTOM).matcher(key).matches();
    }

    /** What SET has added. */
    long sizeInBytes() {
        return sizeBeside(session, Map.of()) + sizeBeside(local, Map.of()) + ownNameBytes;
    }

    /** What it takes to keep these beside the present ones. */
    long sizeInBytes(Saved saved) {
        return sizeBeside(saved.session(), session) + sizeBeside(saved.local(), local);
    }

    @SuppressWarnings("ReferenceEquality") // A value that was set again is a second copy.
    private static long sizeBeside(Map<String, String> values, Map<String, String> counted) {
        long bytes = 0;
        for (Map.Entry<String, String> entry : values.entrySet()) {
            boolean shared = entry.getValue() == counted.get(entry.getKey());
            bytes += shared ? BYTES_PER_SHARED_ENTRY : sizeOf(entry.getKey(), entry.getValue());
        }
        return bytes;
    }

    static long sizeOf(String name, String value) {
        return BYTES_PER_ENTRY + ObjectVector.widthOf(name) + ObjectVector.widthOf(value);
    }

    void resetAll() {
        session.clear();
        local.keySet().removeIf(key -> !key.startsWith("transaction_"));
        reported = null;
    }

    void noteCut(CutReport cut) {
        lastCut = Optional.of(cut);
    }

    void begin() {

        local.put(Setting.TRANSACTION_ISOLATION.key, get(Setting.DEFAULT_ISOLATION));
    }

    int processId() {
        return processId;
    }

    Saved save() {
        return new Saved(Map.copyOf(session), Map.copyOf(local));
    }

    void restore(Saved saved) {
        session.clear();
        session.putAll(saved.session());
        local.clear();
        local.putAll(saved.local());
        reported = null;
    }

    void end() {
        // Every statement of the protocol comes here, and nearly all have set only their isolation, which is not
        // reported.
        local.remove(Setting.TRANSACTION_ISOLATION.key);
        reported = local.isEmpty() ? reported : null;
        local.clear();
    }

    Map<String, String> reported() {
        if (reported == null) {
            reported = bySpelling(Setting::isReported);
        }
        return reported;
    }

    Map<String, String> bySpelling(Predicate<Setting> wanted) {
        Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Arrays.stream(Setting.values()).filter(wanted).forEach(setting -> values.put(setting.spelling, get(setting)));
        return Collections.unmodifiableMap(values);
    }

    private static CutlineException unknown(String name) {
        return OF_POSTGRES.contains(name.toLowerCase(Locale.ROOT))
                ? ErrorCode.UNSUPPORTED.error("the configuration parameter \"", name, "\" is not supported")
                : ErrorCode.UNDEFINED_SETTING.error("unrecognized configuration parameter \"", name, '"');
    }
}
