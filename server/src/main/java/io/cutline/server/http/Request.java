package io.cutline.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Client;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * A request that has been read whole and matched to a route.
 *
 * @param params those of the query string, and the segments that the route's pattern names
 * @param memory holds the body already. An endpoint adds what else it keeps in proportion to the body
 * @param wantsPage whether a browser will show the reply as a page
 */
public record Request(
        Map<String, String> params,
        Spool content,
        Budget.Share memory,
        Client client,
        Caller caller,
        boolean wantsPage) {
    public Request(
            Map<String, String> params,
            byte[] body,
            Budget.Share memory,
            Client client,
            Caller caller,
            boolean wantsPage) {
        this(params, Spool.inMemory(), memory, client, caller, wantsPage);
        content.write(body, 0, body.length);
    }

    public byte[] body() {
        return content.whole();
    }

    public Optional<String> param(String name) {
        return Optional.ofNullable(params.get(name));
    }

    /** False unless it is given, and true if it is given no value. */
    public boolean flag(String name) {
        return switch (param(name).orElse("false")) {
            case "", "true" -> true;
            case "false" -> false;
            default -> throw ErrorCode.BAD_REQUEST.error("[", name, "] must be true or false");
        };
    }

    public Optional<UUID> uuid(String name) {
        return param(name).map(text -> {
            if (!text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
                throw ErrorCode.BAD_REQUEST.error("[", name, "] must be a uuid");
            }
            return UUID.fromString(text);
        });
    }

    /** A segment of the path, which is there because the route matched. */
    public String segment(String name) {
        return params.get("{" + name + "}");
    }

    /** For a request that destroys something, whose body may have been meant to narrow it. */
    public void requireNoBody() {
        if (!json().isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error("this request takes no body, so nothing was done");
        }
    }

    /** The body as a tree, where no body is an empty object. */
    public ObjectNode json() {
        chargeTree();
        return Json.parse(body(), "the body");
    }

    /** As {@link #json}, but only the tree is charged. For an endpoint that makes little of that, or charges for it. */
    public ObjectNode bareJson() {
        memory.grow(TreeSize.whileParsing(body()));
        return Json.parse(body(), "the body");
    }

    /** For an endpoint that is about to parse the whole body. */
    public void chargeTree() {
        int treeBytesPerByte = 16;
        memory.grow(Math.max((long) treeBytesPerByte * content.size(), TreeSize.of(body())));
    }
}
