package io.cutline.server;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Zone;
import io.cutline.exec.Execution;
import io.cutline.sql.CutReport;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import io.cutline.sql.ResultTypeChanged;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import io.cutline.sql.parse.Declared;
import io.cutline.sql.parse.SqlException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Sessions that understand a few made-up statements, so that the protocols can be tested alone: {@code rows N},
 * {@code rows N fail}, {@code echo} (one row of its parameters), {@code echo wide} (one of 48 MB), {@code block}, {@code BEGIN} and {@code COMMIT}.
 * Anything else is a syntax error at its second character.
 */
public final class FakeSessions implements Sessions {
    public volatile long parameterBytes;
    public volatile boolean isIdle;
    public volatile boolean maySend = true;
    public volatile boolean isOutOfTime;
    public volatile long mostParameterBytes = Long.MAX_VALUE;
    public static final int BATCH_ROWS = 1000;

    public final AtomicInteger openSessions = new AtomicInteger();
    public final AtomicInteger heldStatements = new AtomicInteger();
    public final AtomicInteger preparations = new AtomicInteger();
    public volatile String columnName = "n";
    public final AtomicInteger blocked = new AtomicInteger();
    public final AtomicInteger openResults = new AtomicInteger();
    public final AtomicLong rowsMade = new AtomicLong();

    @Override
    public Session open(Map<String, String> startup, Caller caller) {
        openSessions.incrementAndGet();
        return new FakeSession();
    }

    private record FakePrepared(String text, String columnName, List<Type> parameterTypes) implements Prepared {
        @Override
        public Optional<List<Column>> columns() {
            if (text.startsWith("echo")) {
                return Optional.of(parameterTypes.stream()
                        .map(type -> new Column("p", type))
                        .toList());
            }
            return text.matches("rows.*|block")
                    ? Optional.of(List.of(new Column(columnName, Type.BIGINT)))
                    : Optional.empty();
        }

        @Override
        public boolean isQuery() {
            return text.matches("rows (changed|unavailable)");
        }

        @Override
        public boolean isEmpty() {
            return text.isEmpty();
        }
    }

    private final class FakeSession implements Session {
        private final Map<String, Prepared> statements = new HashMap<>();
        private final Set<Result> results = new HashSet<>();
        private volatile CompletableFuture<Void> waiting = new CompletableFuture<>();
        private Status status = Status.IDLE;

        @Override
        public Arrival arrive() {
            return new Arrival() {
                @Override
                public void check() {
                    checkTime();
                }

                @Override
                public void countTowards(Prepared statement) {}
            };
        }

        @Override
        public RequestLimits asOneRequest(Duration spent) {
            return new RequestLimits() {
                @Override
                public void check() {
                    checkTime();
                }

                @Override
                public void beginAnswer() {}

                @Override
                public void setIdle(boolean idle) {
                    isIdle = idle;
                }

                @Override
                public boolean maySend() {
                    return maySend;
                }
            };
        }

        @Override
        public void chargeParameters(long bytes) {
            if (bytes > mostParameterBytes) {
                throw ErrorCode.OUT_OF_MEMORY.error("no room");
            }
            parameterBytes = bytes;
        }

        private void checkTime() {
            if (isOutOfTime) {
                throw ErrorCode.CANCELLED.error("too late");
            }
        }

        @Override
        public Iterator<Result> run(String text) {
            Iterator<String> each = Arrays.stream(text.split(";"))
                    .filter(part -> !part.isBlank())
                    .iterator();
            return new Iterator<>() {
                @Override
                public boolean hasNext() {
                    return each.hasNext();
                }

                @Override
                public Result next() {
                    return execute(prepare(each.next().strip(), List.of()), List.of());
                }
            };
        }

        @Override
        public Prepared prepare(String text, List<Type> declared, List<Declared> named) {
            preparations.incrementAndGet();
            if (!text.matches("rows.*|echo.*|block|BEGIN|COMMIT|SET .*|")) {
                throw new SqlException(ErrorCode.SYNTAX_ERROR, "what?", 1, "try rows");
            }
            return new FakePrepared(
                    text,
                    columnName,
                    declared.stream()
                            .map(type -> type == null ? Type.TEXT : type)
                            .toList());
        }

        @Override
        public Result execute(Prepared statement, List<Object> values) {
            FakePrepared fake = (FakePrepared) statement;
            if (fake.text().equals("rows changed")) {
                throw new ResultTypeChanged();
            } else if (fake.text().equals("rows unavailable")) {
                throw ErrorCode.UNAVAILABLE.error("no cut");
            }
            status = switch (fake.text()) {
                case "BEGIN" -> Status.IN_TRANSACTION;
                case "COMMIT" -> Status.IDLE;
                default -> status;
            };
            return new FakeResult(this, fake, values);
        }

        @Override
        public Iterator<Result> executeTogether(List<Call> queries) {
            return queries.stream()
                    .map(query -> execute(query.statement(), query.values()))
                    .iterator();
        }

        @Override
        public void remember(String name, Prepared statement) {
            statements.put(name, statement);
        }

        @Override
        public Prepared recall(String name) {
            return Optional.ofNullable(statements.get(name))
                    .orElseThrow(() -> ErrorCode.BAD_REQUEST.error("no statement"));
        }

        @Override
        public Runnable hold(String name) {
            heldStatements.incrementAndGet();
            return heldStatements::decrementAndGet;
        }

        @Override
        public void forget(String name) {
            statements.remove(name);
        }

        @Override
        public void set(String name, String value) {}

        @Override
        public long leastCut() {
            return 0;
        }

        @Override
        public void advanceTo(long leastCut) {}

        @Override
        public Zone timeZone() {
            return Zone.UTC;
        }

        @Override
        public Map<String, String> reportedSettings() {
            return Map.of(
                    "server_version",
                    "15.0",
                    "client_encoding",
                    "UTF8",
                    "DateStyle",
                    "ISO, MDY",
                    "integer_datetimes",
                    "on",
                    "TimeZone",
                    "UTC");
        }

        @Override
        public Status status() {
            return status;
        }

        @Override
        public void beginImplicit() {}

        @Override
        public void endImplicit() {}

        @Override
        public Subtransaction subtransaction() {
            return () -> status == Status.FAILED;
        }

        @Override
        public int processId() {
            return 1;
        }

        @Override
        public void fail() {
            status = status == Status.IDLE ? status : Status.FAILED;
        }

        @Override
        public void cancel() {
            waiting.cancel(false);
        }

        @Override
        public void close() {
            List.copyOf(results).forEach(Result::close);
            openSessions.decrementAndGet();
        }

        private void block() {
            waiting = new CompletableFuture<>();
            blocked.incrementAndGet();
            try {
                waiting.join();
            } finally {
                blocked.decrementAndGet();
            }
        }
    }

    private final class FakeResult implements Result {
        private final FakeSession session;
        private final FakePrepared statement;
        private final List<Object> values;
        private final String[] words;
        private long made;
        private Optional<Batch> unread = Optional.empty();

        FakeResult(FakeSession session, FakePrepared statement, List<Object> values) {
            this.session = session;
            this.statement = statement;
            this.values = values;
            words = statement.text().split(" ");
            session.results.add(this);
            openResults.incrementAndGet();
        }

        @Override
        public Optional<List<Column>> columns() {
            return statement.columns();
        }

        @Override
        public Optional<Batch> next() {
            if (unread.isPresent()) {
                Optional<Batch> again = unread;
                unread = Optional.empty();
                return again;
            }
            if (words[0].equals("block")) {
                session.block();
            }
            if (statement.text().equals("echo wide") && made++ == 0) {
                return Optional.of(new Batch(1, List.of(Vector.of(Type.TEXT, List.of("x".repeat(48 << 20))))));
            }
            if (words[0].equals("echo") && made++ == 0) {
                return Optional.of(new Batch(
                        1,
                        IntStream.range(0, values.size())
                                .mapToObj(i -> Vector.of(
                                        statement.parameterTypes().get(i), Collections.singletonList(values.get(i))))
                                .toList()));
            }
            return words[0].equals("rows") ? numbers() : Optional.empty();
        }

        @Override
        public void unread(Batch rows) {
            unread = Optional.of(rows);
        }

        private Optional<Batch> numbers() {
            long[] numbers = LongStream.range(made, Math.min(made + BATCH_ROWS, Long.parseLong(words[1])))
                    .toArray();
            made += numbers.length;
            rowsMade.addAndGet(numbers.length);
            if (numbers.length > 0) {
                return Optional.of(new Batch(numbers.length, List.of(new LongVector(Type.BIGINT, numbers, null))));
            }
            if (words.length > 2) {
                throw ErrorCode.DIVISION_BY_ZERO.error("division by zero");
            }
            return Optional.empty();
        }

        @Override
        public String tag(long rowsSent) {
            return columns().isPresent() ? "SELECT " + rowsSent : words[0];
        }

        @Override
        public Optional<CutReport> cut() {
            return Optional.empty();
        }

        @Override
        public Execution.Stats stats() {
            return new Execution.Stats(0, Map.of(), 0, 0, 0, 0);
        }

        @Override
        public void close() {
            if (session.results.remove(this)) {
                openResults.decrementAndGet();
            }
        }
    }
}
