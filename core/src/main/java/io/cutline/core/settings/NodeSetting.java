package io.cutline.core.settings;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Every setting of a node. Each is given as a system property: {@code -Dcutline.query_memory=2gb}. The table in
 * docs/operating/operations.md is checked against this list.
 */
@SuppressWarnings("ImmutableEnumChecker") // Kinds and defaults have no state.
public enum NodeSetting {
    CORES(
            Kind.count(1),
            new Default("all", NodeSettings::processors),
            "How many of the machine's cores the node should use."),
    MEMORY(
            Kind.BYTES,
            new Default("the heap less 512mb, but from 55% to 70%", NodeSetting::usualPoolBytes),
            "The size of the memory pool. The rest of the heap is slack for what is not counted."),
    OFF_HEAP_MEMORY(Kind.BYTES, "75%", "Native memory for columns and projections, beyond the heap."),
    NODE_QUERY_MEMORY(Kind.BYTES, "40%", "What all queries may hold on a node."),
    QUERY_MEMORY(Kind.BYTES, "30%", "What one query may hold on a node."),
    SPILL_ABOVE(
            Kind.BYTES,
            new Default("3/4 of `query_memory`", settings -> settings.get(QUERY_MEMORY) / 4 * 3),
            "Past this, a query's joins, groups and sorts go on in `spill/` under the data folder."),
    SESSION_MEMORY(
            Kind.BYTES,
            new Default("`query_memory`", settings -> settings.get(QUERY_MEMORY)),
            "A session whose cursors, settings and prepared statements hold more than this can start nothing new."),
    SESSION_CURSORS(Kind.count(1), "1000", "How many named cursors, or portals, a session may have open."),
    QUERY_SPILL(Kind.BYTES, "32gb", "What one query may have on a node's disk."),
    SPILL_LEAVES_FREE(Kind.BYTES, "1gb", "A query fails rather than leave the shards less room on disk than this."),
    TASK_ROWS(
            Kind.count(1),
            "250000",
            "A build side of twice as many rows may be divided among nodes, or of a sixteenth as many if a join index finds its keys."),
    TREE_ABOVE(Kind.count(1), "48", "A scan of more groups than this, on more nodes than this, goes through relays."),
    FAN_OUT(
            Kind.count(2),
            "24",
            "No node in a tree of relays divides its work into more parts than this, or among small nodes than 8."),
    RECOVERY_RATE(
            Kind.BYTES,
            "100mb",
            "How much a node sends and receives each second to rebuild or move replicas. 0 is no limit."),
    WRITE_SHARE(
            Kind.count(0),
            "2000",
            "For each core and share, how many writes a second a team may send a node before its bulks yield to queries. 0 is no limit."),
    ZONE_WAIT(
            Kind.TIME,
            "6h",
            "How long the replicas of a zone that is away wait for it, before the other zones take them."),
    /**
     * Allows snapshots to a shared folder. It is off because only the operator knows which folder every node has
     * mounted, and a request must not choose where a node writes. Set it to use a repository of type {@code fs}. See
     * journal/snapshots.md.
     */
    SNAPSHOT_ROOT(
            Kind.FOLDER,
            new Default("none", _ -> 0),
            "Repositories of type `fs` must lie under this. See [snapshots](snapshots.md)."),
    /**
     * The three forced modes let a test reach each way to scan on little data. They are off because {@code auto} builds
     * a projection only where it should pay: one cut a real shard's scans from 87 to 103 CPU-ms to 13 to 17, but made
     * those of small shards a few tenths of a millisecond slower. No gain from forcing was measured. Force one only in
     * tests. See journal/node-projection.md.
     */
    PROJECTIONS(
            Kind.oneOf("auto", "on", "off", "random"),
            "auto",
            "For tests: `on` builds a projection or a numbering for every scan that could use one, "
                    + "`off` none, and `random` also drops and renumbers them at random."),
    /**
     * The forced modes let a test reach both ways to join on little data. They are off because {@code auto} chooses
     * for each join. In one run on small shards {@code off} cut the p99 of the first 15 s after a load from 3.3 s to
     * 1.5, against a poor control, but real shards need the join index. Force one only in tests. See
     * journal/first-joins.md.
     */
    KEY_NUMBERS(
            Kind.oneOf("auto", "on", "off", "random"),
            "auto",
            "For tests: `on` and `random` send every join that can go by a join index to one, and `off` none."),
    STORED_SUMS(
            Kind.oneOf("on", "off"),
            "on",
            "With `off`, join indices keep no sums, and totals read every row that they count."),
    SLOW_QUERY(Kind.TIME, "1s", "A query that takes longer is written to the log."),
    /**
     * {@code statements} gains a record of who read what. It is off because it puts every query's constants on disk,
     * at the cost of a write that was not timed. Turn it on where reads must be audited. See journal/roles.md.
     */
    AUDIT(
            Kind.oneOf("on", "statements", "off"),
            "on",
            "Whether to keep the [audit log](security.md#the-audit-log). `statements` adds every query to it."),
    AUDIT_FILE_SIZE(Kind.BYTES, "16mb", "At this size a file of the audit log is rotated. Nine older ones are kept."),
    KEEP_RECENT_QUERIES(
            Kind.TIME, "24h", "How long a query and its constants may be kept to warm up on. 0s keeps none.");

    /** A value that depends on the machine, or on settings earlier in the list. */
    private record Default(String inWords, ToLongFunction<NodeSettings> value) {}

    private final Kind kind;
    private final Default usual;
    private final String meaning;

    NodeSetting(Kind kind, String usual, String meaning) {
        this(kind, new Default(usual, settings -> kind.parse(usual, settings.heapBytes())), meaning);
    }

    NodeSetting(Kind kind, Default usual, String meaning) {
        this.kind = kind;
        this.usual = usual;
        this.meaning = meaning;
    }

    /** What is not counted depends on the size of documents, not of the heap. Below 55%, one query could not have its 30%. */
    private static long usualPoolBytes(NodeSettings settings) {
        long percent = settings.heapBytes() / 100;
        return Math.clamp(settings.heapBytes() - (512 << 20), 55 * percent, 70 * percent);
    }

    /** The name of the system property, by which errors name it too. */
    public String key() {
        return NodeSettings.PREFIX + name().toLowerCase(Locale.ROOT);
    }

    /** A size in bytes, or a count, as it is in this process. */
    public long value() {
        return NodeSettings.inForce().get(this);
    }

    public int count() {
        assert kind instanceof Kind.Count : this;
        return Math.toIntExact(value());
    }

    public Duration time() {
        assert kind.equals(Kind.TIME) : this;
        return Duration.ofMillis(value());
    }

    public String choice() {
        assert kind instanceof Kind.Choice : this;
        return kind.print(value());
    }

    public Optional<Path> folder() {
        assert kind.equals(Kind.FOLDER) : this;
        return Optional.of(NodeSettings.inForce().print(this))
                .filter(path -> !path.isEmpty())
                .map(Path::of);
    }

    public String type() {
        return kind.name();
    }

    public String defaultInWords() {
        return usual.inWords();
    }

    public String meaning() {
        return meaning;
    }

    Kind kind() {
        return kind;
    }

    long defaultGiven(NodeSettings earlier) {
        return usual.value().applyAsLong(earlier);
    }
}
