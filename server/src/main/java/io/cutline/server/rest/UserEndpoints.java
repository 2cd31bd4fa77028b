package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.Role;
import io.cutline.metadata.User;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.server.security.Directory;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The users and roles of a secured cluster. */
public final class UserEndpoints {
    private final Directory directory;

    public UserEndpoints(Directory directory) {
        this.directory = directory;
    }

    public void addTo(Router router) {
        router.add("GET", "/_security/user", _ -> listUsers());
        router.add(
                "PUT POST",
                "/_security/user/{name}",
                request -> putUser(request.segment("name"), request, "password", "rights", "roles"));
        router.add(
                "DELETE",
                "/_security/user/{name}",
                request -> make(request, new AccessChange.DeleteUser(request.segment("name"))));
        router.add("POST", "/_security/_resume/{names}", request -> {
            directory.resume(request.caller(), Splitter.on(',').splitToList(request.segment("names")));
            return Reply.acknowledged();
        });
        router.add("GET", "/_security/role", _ -> listRoles());
        router.add("PUT POST", "/_security/role/{name}", this::putRole);
        router.add(
                "DELETE",
                "/_security/role/{name}",
                request -> make(request, new AccessChange.DeleteRole(request.segment("name"))));
        router.forAnyUser()
                .audited()
                .add(
                        "PUT POST",
                        "/_security/_password",
                        request -> putUser(request.caller().name(), request, "password"));
    }

    private Reply listUsers() {
        return Reply.of(200, renderUsers(directory.users().all().users()));
    }

    private Reply listRoles() {
        return Reply.of(200, renderRoles(directory.users().all().roles()));
    }

    static ObjectNode renderUsers(Map<String, User> users) {
        ObjectNode json = Json.object();
        users.forEach((name, user) -> {
            ObjectNode entry = entry(json, name, user.suspended());
            user.roles().forEach(withRights(entry, user.rights()).putArray("roles")::add);
        });
        return json;
    }

    static ObjectNode renderRoles(Map<String, Role> roles) {
        ObjectNode json = Json.object();
        roles.forEach((name, role) -> {
            ObjectNode limits = withRights(entry(json, name, role.suspended()), role.rights())
                    .putObject("limits");
            role.limits().forEach((resource, value) -> limits.put(resource.label(), resource.print(value)));
        });
        return json;
    }

    private static ObjectNode entry(ObjectNode list, String name, boolean suspended) {
        ObjectNode entry = list.putObject(name);
        return suspended ? entry.put("suspended", true) : entry;
    }

    private static ObjectNode withRights(ObjectNode holder, Rights rights) {
        ObjectNode json = holder.putObject("rights");
        rights.byPattern().forEach((pattern, right) -> json.put(pattern, right.label()));
        return holder;
    }

    private Reply putUser(String name, Request request, String... keys) {
        ObjectNode body = request.json();
        Json.allowOnly(body, "a user", keys);
        return make(
                request,
                new AccessChange.PutUser(
                        name,
                        AccessChange.Expect.ANYTHING,
                        Optional.ofNullable(body.get("password")).map(this::verifier),
                        Optional.ofNullable(body.get("rights")).map(UserEndpoints::rights),
                        Optional.ofNullable(body.get("roles")).map(UserEndpoints::roles)));
    }

    private Reply putRole(Request request) {
        ObjectNode body = request.json();
        Json.allowOnly(body, "a role", "rights", "limits");
        return make(
                request,
                new AccessChange.PutRole(
                        request.segment("name"),
                        AccessChange.Expect.ANYTHING,
                        Optional.ofNullable(body.get("rights")).map(UserEndpoints::rights),
                        body.has("limits") ? limits(body.get("limits")) : Map.of()));
    }

    private Reply make(Request request, AccessChange change) {
        directory.change(request.caller(), List.of(change));
        return Reply.acknowledged();
    }

    private String verifier(JsonNode password) {
        if (!password.isTextual()) {
            throw ErrorCode.BAD_REQUEST.error("a password must be a string");
        }
        return directory.hash(password.asText());
    }

    private static Set<String> roles(JsonNode json) {
        if (!json.isArray() || !json.valueStream().allMatch(JsonNode::isTextual)) {
            throw ErrorCode.BAD_REQUEST.error("roles must be an array of names");
        }
        return json.valueStream().map(JsonNode::asText).collect(Collectors.toCollection(TreeSet::new));
    }

    /** They replace all that the role had, so those that are left out are set to none. */
    private static Map<Limit.Resource, Long> limits(JsonNode json) {
        Map<Limit.Resource, Long> limits = new EnumMap<>(Limit.Resource.class);
        Limit.Resource.inForce().forEach(resource -> limits.put(resource, 0L));
        Json.asObject(json, "limits").forEachEntry((label, value) -> {
            Limit.Resource resource = Limit.Resource.named(label);
            limits.put(resource, resource.parse(value.asText()));
        });
        return limits;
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
                .orElseThrow(() ->
                        ErrorCode.BAD_REQUEST.error("a right is monitor, read, write or admin, and not [", label, "]"));
    }
}
