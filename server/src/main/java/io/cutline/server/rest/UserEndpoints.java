package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.cluster.state.Admin;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.server.security.Users;
import io.cutline.server.security.Verifier;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The users of a secured cluster. A password is hashed here, and goes no further. */
public final class UserEndpoints {
    private final Users users;
    private final Admin admin;

    public UserEndpoints(Users users, Admin admin) {
        this.users = users;
        this.admin = admin;
    }

    public void addTo(Router router) {
        router.add("GET", "/_security/user", _ -> list());
        router.add(
                "PUT POST",
                "/_security/user/{name}",
                request -> put(request.segment("name"), request, "password", "rights"));
        router.add("DELETE", "/_security/user/{name}", this::delete);
        router.add("POST", "/_security/user/{name}/_resume", this::resume);
        router.forAnyUser()
                .add(
                        "PUT POST",
                        "/_security/_password",
                        request -> put(request.caller().name(), request, "password"));
    }

    private Reply list() {
        ObjectNode json = Json.object();
        users.all().forEach((name, user) -> {
            ObjectNode entry = json.putObject(name);
            if (user.suspended()) {
                entry.put("suspended", true);
            }
            ObjectNode rights = entry.putObject("rights");
            user.rights().byPattern().forEach((pattern, right) -> rights.put(pattern, right.label()));
        });
        return Reply.of(200, json);
    }

    private Reply put(String name, Request request, String... keys) {
        ObjectNode body = request.json();
        Json.allowOnly(body, "a user", keys);
        boolean replaces = users.mayExist(changeable(name));
        admin.putUser(
                        name,
                        Optional.ofNullable(body.get("password")).map(UserEndpoints::verifier),
                        Optional.ofNullable(body.get("rights")).map(UserEndpoints::rights),
                        users.authorOf(request.caller()))
                .join();
        if (replaces) {
            users.awaitKnown();
        }
        return Reply.acknowledged();
    }

    private Reply delete(Request request) {
        String name = changeable(request.segment("name"));
        if (!users.mayExist(name)) {
            // This may repeat a deletion that not every node had heard of, which "no such user" would seem to confirm.
            users.awaitKnown();
        }
        admin.deleteUser(name, users.authorOf(request.caller())).join();
        users.awaitKnown();
        return Reply.acknowledged();
    }

    private Reply resume(Request request) {
        admin.resumeUser(changeable(request.segment("name")), users.authorOf(request.caller()))
                .join();
        return Reply.acknowledged();
    }

    private String changeable(String name) {
        Users.checkName(name);
        if (users.isFirst(name)) {
            throw ErrorCode.BAD_REQUEST.error("[", name, "] is the first user, whom only `cutline security` changes");
        }
        return name;
    }

    private static String verifier(JsonNode password) {
        if (!password.isTextual()) {
            throw ErrorCode.BAD_REQUEST.error("a password must be a string");
        }
        return Verifier.of(password.asText()).format();
    }

    private static Rights rights(JsonNode json) {
        Map<String, Right> byPattern = new TreeMap<>();
        Json.asObject(json, "rights").forEachEntry((pattern, label) -> byPattern.put(pattern, right(label.asText())));
        return new Rights(byPattern);
    }

    private static Right right(String label) {
        return Arrays.stream(Right.values())
                .filter(right -> right.label().equals(label))
                .findFirst()
                .orElseThrow(
                        () -> ErrorCode.BAD_REQUEST.error("a right is read, write or admin, and not [", label, "]"));
    }
}
