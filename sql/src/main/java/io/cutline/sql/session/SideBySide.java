package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.exec.admission.Ticket;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The results of several queries, in their order. While one is read, the next few run as far as their first rows, each on a thread
 * and in a session of its own. Where the node's door has no room to spare, they run one after another.
 */
final class SideBySide implements Iterator<Result>, AutoCloseable {
    /** @param session is handed from the query's thread to the reader's along with the result */
    private record Running(SqlSession session, CompletableFuture<Result> result) {
        void end() {
            session.abandon();
            result.exceptionally(_ -> null).join();
            session.close();
        }
    }

    private final Queue<Session.Call> unstarted;
    private final Entrance entrance;
    private final Function<Ticket, SqlSession> sessions;
    private final long mostAtOnce;
    private final Queue<Running> running = new ConcurrentLinkedQueue<>();
    private boolean firstWasTaken;
    private volatile boolean cancelled;

    /** @param entrance has admitted them all */
    SideBySide(List<Session.Call> calls, Entrance entrance, Function<Ticket, SqlSession> sessions, long mostAtOnce) {
        this.unstarted = new ArrayDeque<>(calls);
        this.entrance = entrance;
        this.sessions = sessions;
        this.mostAtOnce = mostAtOnce;
    }

    @Override
    public boolean hasNext() {
        return !unstarted.isEmpty() || running.size() > (firstWasTaken ? 1 : 0);
    }

    @Override
    public Result next() {
        if (firstWasTaken) {
            running.remove().end();
        }
        firstWasTaken = true;
        while (running.size() < mostAtOnce && !unstarted.isEmpty()) {
            PreparedQuery query = (PreparedQuery) unstarted.element().statement();
            Optional<Ticket> place = entrance.placeAmongOthers(query.tokens(), running.isEmpty());
            if (place.isEmpty()) {
                break;
            }
            start(unstarted.remove(), sessions.apply(place.get()));
        }
        try {
            return running.element().result().join();
        } catch (CompletionException e) {
            throw CutlineException.of(e);
        }
    }

    private void start(Session.Call call, SqlSession session) {
        Supplier<Result> upToFirstRows = () -> {
            Result result = session.execute(call.statement(), call.values());
            result.next().ifPresent(result::unread);
            return result;
        };
        running.add(new Running(session, CompletableFuture.supplyAsync(upToFirstRows, Thread::startVirtualThread)));
        if (cancelled) {
            session.abandon();
        }
    }

    /** From any thread. */
    void cancel() {
        cancelled = true;
        running.forEach(query -> query.session().abandon());
    }

    @Override
    public void close() {
        cancel();
        running.forEach(Running::end);
        running.clear();
    }
}
