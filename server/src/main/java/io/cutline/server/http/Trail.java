package io.cutline.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.ImmutableMap;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.metadata.Repository;
import io.cutline.server.net.Client;
import io.cutline.server.security.AuditLog;
import io.cutline.server.security.Users;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.io.StringWriter;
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

    private static final int MOST_MEMBERS = 32;

    /** A long string is decoded, and copied once. */
    private static final int WORKING_BYTES_PER_BYTE = 4;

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
            withoutPassword(request).ifPresent(body -> details.put("body", body));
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

    private static Optional<JsonNode> withoutPassword(Request request) {
        byte[] body = request.body();
        try {
            request.memory().grow((long) WORKING_BYTES_PER_BYTE * body.length);
            ObjectNode json = abridged(body);
            if (!json.isEmpty()) {
                if (json.get("settings") instanceof ObjectNode settings) {
                    Repository.SECRETS.stream().filter(settings::has).forEach(secret -> settings.put(secret, "***"));
                }
                return Optional.of(json.has("password") ? json.put("password", "***") : json);
            }
            return Optional.empty();
        } catch (IOException | NumberFormatException | CutlineException _) {
            return Optional.empty();
        }
    }

    /** Neither blanks nor a large member, such as a mapping, keep the other members off the record. */
    private static ObjectNode abridged(byte[] body) throws IOException {
        ObjectNode json = Json.object();
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            parser.nextToken();
            while (json.size() < MOST_MEMBERS && parser.nextFieldName() != null) {
                json.set(parser.currentName(), nextValueIfSmall(parser));
            }
        }
        return json;
    }

    private static JsonNode nextValueIfSmall(JsonParser parser) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator copy = Json.MAPPER.createGenerator(text)) {
            do {
                parser.nextToken();
                if (text.getBuffer().length() <= AuditLog.MOST_BYTES_OF_A_MEMBER) {
                    copy.copyCurrentEventExact(parser);
                    copy.flush();
                }
            } while (parser.getParsingContext().getNestingDepth() > 1);
        }
        return text.getBuffer().length() <= AuditLog.MOST_BYTES_OF_A_MEMBER
                ? Json.MAPPER.readTree(text.toString())
                : TextNode.valueOf("...");
    }

    /** Without the query string. */
    private static String name(HttpRequest head, Target target) {
        return head.method().name() + " /" + String.join("/", target.segments());
    }
}
