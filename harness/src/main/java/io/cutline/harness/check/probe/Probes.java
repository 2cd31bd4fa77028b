package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Key;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.check.seen.Version;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The probe indices, and the clients on every node. */
public final class Probes {
    public static final String LEFT = "check_left";
    public static final String RIGHT = "check_right";

    /** How the names begin of the indices that come and go. */
    public static final String NEW = "check_new_";

    /** It is there only with {@link Extra#VERSIONS}. */
    static final String VERSIONS = "check_versions";

    static final String IDLE = "check_idle";
    public static final List<String> INDICES = List.of(LEFT, RIGHT, IDLE);

    private static final int WRITERS_PER_NODE = 2;
    private static final int RECENT_KEYS = 200;
    private static final int NOT_FOUND = 404;
    private static final int LAST_ATTEMPTS = 20;
    private static final Duration GET_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration GET_GAP = Duration.ofMillis(15);

    private final List<Node> nodes;
    private final Notebook notebook;
    private final List<Key> keys = new CopyOnWriteArrayList<>();
    private final AtomicReference<Key> lastWritten = new AtomicReference<>(new Key(LEFT, "none"));
    private final AtomicLong numbers = new AtomicLong();

    public Probes(List<Node> nodes, Notebook notebook) {
        this.nodes = nodes;
        this.notebook = notebook;
    }

    public static void createIndex(RestClient rest, String index, int shards, int replicas) {
        rest.put("/" + index, definition(shards, replicas)).require();
    }

    public static String definition(int shards, int replicas) {
        return """
                {"settings": {"number_of_shards": %d, "number_of_replicas": %d, "refresh_interval": "1s"},
                 "mappings": {"properties": {"token": {"type": "long"}}}}
                """.formatted(shards, replicas);
    }

    public void createIndices(int shards, List<Extra> extras) {
        INDICES.forEach(index -> createIndex(nodes.getFirst().rest(), index, shards, 2));
        if (extras.contains(Extra.LINES)) {
            LineItems.createIndex(nodes.getFirst().rest(), shards);
        }
        if (extras.contains(Extra.SNAPSHOTS)) {
            Snapshots.createRepository(nodes.getFirst().rest());
        }
        if (extras.contains(Extra.RESHAPES)) {
            Reshapes.createIndices(nodes.getFirst().rest());
        }
        if (extras.contains(Extra.VERSIONS)) {
            ExternalVersions.createIndex(nodes.getFirst().rest(), shards);
        }
    }

    /** Each task runs until the notebook's clock is stopped. */
    public List<Runnable> clients(SplittableRandom seeds, boolean cache, List<Extra> extras) {
        List<Runnable> clients = new ArrayList<>();
        var reads = new Reads(notebook, cache);
        for (int number = 0; number < nodes.size(); number++) {
            int node = number;
            for (int i = 0; i < WRITERS_PER_NODE; i++) {
                clients.add(new Writer(this, node, nodes.get(node).rest(), notebook, seeds.split()));
            }
            RandomGenerator forGets = seeds.split();
            clients.add(() -> keepGetting(node, forGets));
            clients.add(new SqlReader(reads, node, nodes.get(node), notebook, seeds.split()));
            clients.add(new HttpReader(reads, node, nodes.get(node).rest(), notebook, seeds.split()));
        }
        for (Extra extra : extras) {
            // Health is red during a restore, so with more such clients it would seldom be green.
            for (int node = 0; node < (extra == Extra.SNAPSHOTS ? 1 : nodes.size()); node++) {
                RandomGenerator random = seeds.split();
                switch (extra) {
                    case TRANSACTIONS ->
                        clients.add(new LongTransactions(reads, node, nodes.get(node), notebook, random));
                    case CURSORS -> clients.add(new SlowCursors(reads, node, nodes.get(node), notebook, random));
                    case VERSIONS -> clients.add(new ExternalVersions(this, nodes, notebook, random));
                    case LINES -> clients.add(new LineItems(this, nodes, notebook, random));
                    case CUTS -> clients.add(new NamedCuts(this, nodes, reads, notebook, random));
                    case SNAPSHOTS -> clients.add(new Snapshots(this, nodes, reads, notebook, random));
                    case RESHAPES -> clients.addAll(reshaping(node, seeds, random));
                    case SCHEMA -> clients.add(() -> keepMakingIndices(reads, random));
                    case TOOLS -> {} // These are clients for the whole cluster, and no probes.
                }
            }
        }
        return clients;
    }

    private List<Runnable> reshaping(int node, SplittableRandom seeds, RandomGenerator forWrites) {
        var chain = new ReshapedChain(node, nodes, notebook);
        RandomGenerator forReads = seeds.split();
        List<Runnable> clients =
                new ArrayList<>(List.of(() -> chain.keepWriting(forWrites), () -> chain.keepReading(forReads)));
        if (node == 0) {
            clients.add(new Reshapes(nodes, notebook, seeds.split()));
        }
        return clients;
    }

    /** A name is used again whenever that is safe, so that anything kept of the index before would show. */
    private void keepMakingIndices(Reads reads, RandomGenerator random) {
        while (!notebook.isOver()) {
            String index = NEW + uniqueNumber();
            boolean free = true;
            while (free && !notebook.isOver()) {
                free = new IndexLife(index, nodes, reads, notebook, random).live();
            }
        }
    }

    /** Looks at every document that was ever written, through the nodes in turn. */
    public void getAllAtLast() {
        Threads.runAll(IntStream.range(0, nodes.size())
                .<Runnable>mapToObj(node -> () -> {
                    for (int i = node; i < keys.size(); i += nodes.size()) {
                        getAtLast(node, keys.get(i));
                    }
                })
                .toList());
    }

    long uniqueNumber() {
        return numbers.incrementAndGet();
    }

    /** Both indices draw on the same ids, so that the join finds pairs. */
    synchronized Key newKey() {
        var key = new Key(keys.size() % 2 == 0 ? LEFT : RIGHT, String.valueOf(keys.size() / 2));
        keys.add(key);
        return key;
    }

    void written(Key key) {
        lastWritten.set(key);
    }

    private void getAtLast(int node, Key key) {
        for (int attempt = 0; attempt < LAST_ATTEMPTS; attempt++) {
            if (get(node, key, true)) {
                return;
            }
            notebook.sleep(GET_GAP);
        }
        throw new IllegalStateException("node " + node + " does not answer for " + key);
    }

    /** A stale answer is likeliest for what was written last. */
    private void keepGetting(int node, RandomGenerator random) {
        while (!notebook.isOver()) {
            int count = keys.size();
            Key key = switch (random.nextInt(3)) {
                case 0 -> keys.get(random.nextInt(count));
                case 1 -> keys.get(random.nextInt(Math.max(0, count - RECENT_KEYS), count));
                default -> lastWritten.get();
            };
            get(node, key, false);
            notebook.sleep(GET_GAP);
        }
    }

    private boolean get(int node, Key key, boolean last) {
        long sent = notebook.now();
        RestClient.Response response;
        try {
            response = nodes.get(node).rest().withTimeout(GET_TIMEOUT).get(key.path());
        } catch (UncheckedIOException _) {
            return false;
        }
        var span = new Span(node, sent, notebook.now());
        if (!response.ok() && response.status() != NOT_FOUND) {
            return false;
        }
        JsonNode document = response.json();
        Optional<Version> version = Optional.empty();
        if (document.has("_seq_no")) {
            long token = response.ok() ? document.requiredAt("/_source/token").asLong() : Version.DELETED;
            version = Optional.of(version(key, document, token));
        }
        notebook.add(new Event.Get(span, key, version, document.path("_version").asLong(), last));
        return true;
    }

    static Version version(Key key, JsonNode answer, long token) {
        return new Version(
                key,
                answer.required("_shard").asInt(),
                answer.required("_seq_no").asLong(),
                token);
    }
}
