package io.cutline.acceptance.fuzz;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.admission.Admission;
import io.cutline.exec.admission.ColdStart;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.Query;
import io.cutline.sql.session.SqlService;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One statement, from the lexer to its plan. It is not run, so it needs no cuts, and of an engine only the memory. */
final class SqlTarget implements Target, MetadataView {
    /** Each of these plans a subquery of the catalog. */
    private static final Pattern LOOK_UP = Pattern.compile("(to_)?reg(type|class)");

    /** One takes under 3 MB, which the fuzzer's hooks raise to 16. Any cost that grows faster than their number is still a find. */
    private static final long BYTES_PER_LOOK_UP = 20 << 20;

    /** In the input that was fed last. */
    private long lookUps;

    private final ClusterState state = new ClusterState(
            1,
            Map.of(),
            Victim.INDICES.stream()
                    .collect(Collectors.toMap(
                            name -> name,
                            name -> new IndexInfo(
                                    name,
                                    UUID.randomUUID(),
                                    0,
                                    true,
                                    IndexSettings.DEFAULT,
                                    Victim.MAPPING,
                                    List.of()))));
    private final Sessions sessions = new SqlService(
            this, null, new MemoryOnly(), new NoPeers(), new ThreadScheduler("sql"), InstantSource.system());

    private static final class NoPeers implements Transport {
        @Override
        public String self() {
            return "node";
        }

        @Override
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("nobody answers"));
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {}
    }

    private static final class MemoryOnly implements Engine {
        private final MemoryPool pool = MemoryPool.withLimits(Map.of());
        private final Admission admission =
                new Admission("node", 1, new ThreadScheduler("admission"), _ -> QueueDelay.NONE, ColdStart.over());

        @Override
        public MemoryPool pool() {
            return pool;
        }

        @Override
        public Memory newAccount() {
            return Memory.of(pool.child(MemoryUse.QUERIES));
        }

        @Override
        public Admission admission() {
            return admission;
        }

        @Override
        public Execution start(Query query) {
            throw new AssertionError("preparing a statement runs no query");
        }

        @Override
        public List<String> explain(Query query) {
            throw new AssertionError("preparing a statement runs no query");
        }
    }

    @Override
    public long allowanceBytes(int inputBytes) {
        return Math.max(Target.super.allowanceBytes(inputBytes), BYTES_PER_LOOK_UP * lookUps);
    }

    @Override
    public void feed(byte[] input) {
        lookUps = 0;
        Target.mayRefuse(() -> lookUps = Lexer.statements(new String(input, StandardCharsets.UTF_8)).stream()
                .flatMap(List::stream)
                .filter(token -> token.isWord() && LOOK_UP.matcher(token.text()).matches())
                .count());
        try (Session session = sessions.open(Map.of())) {
            Target.mayRefuse(() -> session.prepare(new String(input, StandardCharsets.UTF_8), List.of()));
        }
    }

    @Override
    public ClusterState state() {
        return state;
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return CompletableFuture.completedFuture(state);
    }
}
