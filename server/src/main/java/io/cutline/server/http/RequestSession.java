package io.cutline.server.http;

import com.google.common.collect.ImmutableMap;
import io.cutline.core.ErrorCode;
import io.cutline.server.net.Client;
import io.cutline.sql.Prepared;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** A SQL session for one request. Its cut is no older than its connection's last, and it is cancelled if the client goes. One timeout covers all its statements, the work between them, and the sending of their answer. */
public final class RequestSession implements AutoCloseable, Client.Sender {
    /** The options of a request that are settings, and those settings' names. */
    public static final ImmutableMap<String, String> SETTINGS = ImmutableMap.of(
            "cut",
            "cutline.cut",
            "min_cut",
            "cutline.min_cut",
            "cut_key",
            "cutline.cut_key",
            "freshness",
            "cutline.freshness",
            "max_staleness",
            "cutline.max_staleness",
            "max_queue_wait",
            "cutline.max_queue_wait",
            "cache",
            "cutline.cache",
            "application_name",
            "application_name",
            "statement_timeout",
            "statement_timeout");

    private final Request request;
    private final Session session;
    private final Session.RequestLimits limits;
    private long chargedBytes;

    public RequestSession(Sessions sessions, Request request) {
        this(sessions, request, Duration.ZERO);
    }

    /** @param spent on earlier attempts */
    public RequestSession(Sessions sessions, Request request, Duration spent) {
        this.request = request;
        session = sessions.open(Map.of("user", request.caller().name()), request.caller());
        limits = session.asOneRequest(spent);
        request.client().sendFor(this);
        request.client().whenGone(session::cancel);
        session.advanceTo(request.client().leastCut());
    }

    /** These names, and those that {@link #configure} asks for. */
    public static String[] optionsAnd(String... others) {
        return Stream.concat(Stream.of(others), SETTINGS.keySet().stream()).toArray(String[]::new);
    }

    public Session session() {
        return session;
    }

    public void configure(Function<String, Optional<String>> options) {
        // To SET, that means the newest. Here it is more likely an id that the client has lost.
        if (options.apply("cut").filter(String::isEmpty).isPresent()) {
            throw ErrorCode.BAD_REQUEST.error("\"cut\" must be the id of a cut, or its name");
        }
        SETTINGS.forEach((option, setting) -> options.apply(option).ifPresent(value -> session.set(setting, value)));
    }

    /** A query runs for as long as its client likes, and must not keep writes out meanwhile by filling the memory for requests. */
    public void takeOverBody(long bytes) {
        charge(bytes);
        request.memory().close();
    }

    /** Keeps one of several statements charged while the next is read, in place of any that had its number. */
    public void keep(int number, Prepared statement) {
        session.forget("query " + number);
        session.remember("query " + number, statement);
    }

    /** Counts so much more as the session's memory, or fails. */
    public void charge(long bytes) {
        session.chargeParameters(chargedBytes + bytes);
        chargedBytes += bytes;
    }

    public long chargedBytes() {
        return chargedBytes;
    }

    /** Throws if the client has gone, or the time has run out. */
    public void checkpoint() {
        limits.check();
        request.client().checkpoint();
    }

    /** As {@link Session.RequestLimits#beginAnswer}. */
    public void beginAnswer() {
        limits.beginAnswer();
    }

    @Override
    public void setIdle(boolean isIdle) {
        limits.setIdle(isIdle);
    }

    @Override
    public boolean maySend() {
        return limits.maySend();
    }

    @Override
    public void close() {
        try (session) {
            request.client().stopSendingFor();
            // An error, too, can tell the client what a cut holds.
            request.client().advanceTo(session.leastCut());
            request.client().whenGone(() -> {});
        }
    }
}
