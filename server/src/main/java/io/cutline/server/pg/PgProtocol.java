package io.cutline.server.pg;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Client;
import io.cutline.server.net.Protocol;
import io.cutline.server.security.AuditLog;
import io.cutline.server.security.Security;
import io.cutline.server.security.Users;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.ChannelHandler;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Reads what a new connection asks for: a session, or the cancelling of another connection's query. */
public final class PgProtocol implements Protocol {
    private static final int VERSION_3_0 = 3 << 16;
    private static final int CANCEL_REQUEST = 1234 << 16 | 5678;
    static final int SSL_REQUEST = 1234 << 16 | 5679;
    static final int GSS_REQUEST = 1234 << 16 | 5680;
    private static final int MAX_GREETING_BYTES = 10_000;
    private static final String PROTOCOL = "sql";

    private final Sessions sessions;
    private final Budget shortMessages;
    private final Budget longMessages;
    private final AuditLog audit;
    private final Optional<Security> security;
    private final Map<CancelKey, PgConnection> conversations = new ConcurrentHashMap<>();

    private final SecureRandom secrets = new SecureRandom();

    public PgProtocol(
            Sessions sessions,
            Budget shortMessages,
            Budget longMessages,
            MeterRegistry meters,
            Optional<Security> security,
            AuditLog audit) {
        this.audit = audit;
        this.security = security;
        this.sessions = sessions;
        this.shortMessages = shortMessages;
        this.longMessages = longMessages;
        meters.gaugeMapSize("cutline.sql.connections", List.of(), conversations);
    }

    @Override
    public List<ChannelHandler> codecs() {
        return security.stream()
                .<ChannelHandler>map(secured -> new StartTls(secured.tls()))
                .toList();
    }

    @Override
    public boolean asksForLogin() {
        return security.isPresent();
    }

    @Override
    public void serve(Client client) {
        Output out = new Output(client);
        try (Input in = new Input(client, shortMessages.newShare(), longMessages.newShare(), out::flushIfGrown)) {
            greet(client, in, out).ifPresent(session -> converse(client, in, out, session));
        } catch (CutlineException e) {
            out.error("FATAL", e, "");
        }
    }

    /** Empty if the client came only to cancel. The greeting is not kept, since it is charged no longer. */
    private Optional<Session> greet(Client client, Input in, Output out) {
        Message greeting = in.message(MAX_GREETING_BYTES);
        int code = greeting.int32();
        while (code == SSL_REQUEST || code == GSS_REQUEST) {
            out.refuseEncryption();
            greeting = in.message(MAX_GREETING_BYTES);
            code = greeting.int32();
        }
        if (code == CANCEL_REQUEST) {
            CancelKey key = new CancelKey(greeting.int32(), greeting.int32());
            Optional.ofNullable(conversations.get(key)).ifPresent(PgConnection::cancel);
            return Optional.empty();
        }
        Map<String, String> settings = settings(code, greeting, out);
        Caller caller = logIn(client, in, out, settings.getOrDefault("user", ""));
        client.loggedIn();
        return Optional.of(sessions.open(settings, caller));
    }

    private static Map<String, String> settings(int version, Message greeting, Output out) {
        if (version >> 16 != 3) {
            throw ErrorCode.UNSUPPORTED.error(
                    "unsupported frontend protocol ", version >>> 16, ".", version & 0xFFFF, ": server supports 3.0");
        }
        Map<String, String> settings = new LinkedHashMap<>();
        for (String name = greeting.string(); !name.isEmpty(); name = greeting.string()) {
            settings.put(name, greeting.string());
        }
        List<String> extensions = settings.keySet().stream()
                .filter(name -> name.startsWith("_pq_."))
                .toList();
        if (version != VERSION_3_0 || !extensions.isEmpty()) {
            out.negotiateVersion(VERSION_3_0, extensions);
            extensions.forEach(settings::remove);
        }
        return settings;
    }

    private Caller logIn(Client client, Input in, Output out, String user) {
        if (security.isEmpty()) {
            return audited(Caller.UNRESTRICTED, client);
        }
        if (!client.isEncrypted()) {
            audit.of(Optional.empty(), PROTOCOL, client.address())
                    .log(Audit.Event.LOGIN_FAILED, Map.of("reason", "no TLS"));
            throw ErrorCode.ENCRYPTION_REQUIRED.error("this cluster requires TLS: connect with sslmode=verify-full");
        }
        try {
            Caller caller = audited(new Scram(security.get(), in, out).logIn(user), client);
            caller.audit().log(Audit.Event.LOGIN, Map.of());
            return caller;
        } catch (Users.Refusal refusal) {
            refusal.logTo(audit, PROTOCOL, client.address());
            throw refusal;
        }
    }

    private Caller audited(Caller caller, Client client) {
        return caller.auditedBy(audit.of(Optional.of(caller.name()), PROTOCOL, client.address()));
    }

    private void converse(Client client, Input in, Output out, Session session) {
        CancelKey key = new CancelKey(session.processId(), secrets.nextInt());
        try (session) {
            PgConnection connection = new PgConnection(session, in, out);
            conversations.put(key, connection);
            try {
                client.whenGone(connection::cancel);
                session.onTerminate(client::drop);
                out.authenticated(key);
                connection.run();
            } finally {
                conversations.remove(key);
            }
        }
    }
}
