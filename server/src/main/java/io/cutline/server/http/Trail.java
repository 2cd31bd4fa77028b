package io.cutline.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.net.state.Repository;
import io.cutline.server.net.Client;
import io.cutline.server.security.AuditLog;
import io.cutline.server.security.Users;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/** What the requests of one connection leave in the audit log. */
final class Trail {
    private static final String PROTOCOL = "http";

    /** A bulk can be denied for each of thousands of names. */
    private static final int MOST_DENIALS_OF_A_REQUEST = 10;

    private static final int MOST_BODY_BYTES = 16 << 10;

    private final AuditLog log;
    private final Client client;
    private String loggedIn = "";

    Trail(AuditLog log, Client client) {
        this.log = log;
        this.client = client;
    }

    /** Every request has a password, but a login goes on record only when the connection's user changes. */
    Caller admit(Authenticator authenticator, HttpRequest head, Target target) {
        Caller caller;
        try {
            SameOrigin.require(head);
            caller = authenticator.admit(head.headers(), client);
        } catch (Users.Refusal refusal) {
            refusal.logTo(log, PROTOCOL, client.address());
            throw refusal;
        } catch (CutlineException e) {
            log.of(Optional.empty(), PROTOCOL, client.address())
                    .log(Audit.Event.DENIED, ImmutableMap.of("reason", e.getMessage(), "request", name(head, target)));
            throw e;
        }
        Audit audit = log.of(Optional.of(caller.name()), PROTOCOL, client.address());
        if (client.isEncrypted() && !caller.name().equals(loggedIn)) {
            loggedIn = caller.name();
            audit.log(Audit.Event.LOGIN, Map.of());
        }
        AtomicInteger denials = new AtomicInteger();
        return caller.auditedBy((event, details) -> {
            if (event != Audit.Event.DENIED || denials.incrementAndGet() <= MOST_DENIALS_OF_A_REQUEST) {
                audit.log(
                        event,
                        ImmutableMap.<String, Object>builder()
                                .put("request", name(head, target))
                                .putAll(details)
                                .buildKeepingLast());
            }
        });
    }

    /** Makes a change and puts it on record. A body or an error that was not understood could hold a password anywhere, and is left out. */
    static Reply change(Router.Endpoint endpoint, Request request) {
        Map<String, Object> details = new LinkedHashMap<>();
        try {
            Reply reply = endpoint.answer(request);
            details.put("status", 200);
            withoutPassword(request.body()).ifPresent(body -> details.put("body", body));
            return reply;
        } catch (RuntimeException e) {
            details.put("status", CutlineException.of(e).code().httpStatus());
            throw e;
        } finally {
            // A denial has its own line, in a file that any user can fill.
            if (!Objects.equals(details.get("status"), ErrorCode.FORBIDDEN.httpStatus())) {
                request.caller().audit().log(Audit.Event.CHANGE, details);
            }
        }
    }

    private static Optional<JsonNode> withoutPassword(byte[] body) {
        try {
            if (body.length <= MOST_BODY_BYTES && Json.MAPPER.readTree(body) instanceof ObjectNode json) {
                if (json.get("settings") instanceof ObjectNode settings) {
                    Repository.SECRETS.stream().filter(settings::has).forEach(secret -> settings.put(secret, "***"));
                }
                return Optional.of(json.has("password") ? json.put("password", "***") : json);
            }
            return Optional.empty();
        } catch (IOException | NumberFormatException _) {
            return Optional.empty();
        }
    }

    /** Without the query string. */
    private static String name(HttpRequest head, Target target) {
        return head.method().name() + " /" + String.join("/", target.segments());
    }
}
