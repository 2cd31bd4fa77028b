package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A cluster's index templates, as a backup keeps them. */
final class Templates {
    private static final int BAD_REQUEST = 400;
    private static final int FORBIDDEN = 403;
    private static final int NOT_FOUND = 404;

    /** @param endpoint {@code _index_template}, or the legacy {@code _template} */
    record Template(String endpoint, String name, JsonNode body) {
        /** A manifest and a reply may hold one number as nodes of two classes. */
        boolean isLike(Template other) {
            return endpoint.equals(other.endpoint)
                    && name.equals(other.name)
                    && Json.parseExactly(body.toString()).equals(Json.parseExactly(other.body.toString()));
        }
    }

    private Templates() {}

    /** Whether the user may read every index, and so sees every template and view. An earlier version shows only who is an admin. */
    static boolean areAllShown(RestClient rest) {
        RestClient.Response response = rest.get("/_index_template?require_all=true");
        if (isUnknown(response)) {
            response = rest.get("/_security/user");
        }
        if (response.status() != FORBIDDEN && !isUnknown(response)) {
            response.require();
        }
        return response.status() != FORBIDDEN;
    }

    private static boolean isUnknown(RestClient.Response response) {
        return response.status() == BAD_REQUEST || response.status() == NOT_FOUND;
    }

    /** All that the user may see. */
    static List<Template> read(RestClient rest) {
        List<Template> all = new ArrayList<>();
        list(rest, "_index_template")
                .path("index_templates")
                .forEach(each -> all.add(new Template(
                        "_index_template", each.required("name").asText(), each.required("index_template"))));
        list(rest, "_template").forEachEntry((name, body) -> all.add(new Template("_template", name, body)));
        return all;
    }

    /** A backup is also taken before an upgrade, of a version that has no templates. */
    private static JsonNode list(RestClient rest, String endpoint) {
        RestClient.Response response = rest.get("/" + endpoint);
        return isUnknown(response) ? Json.MAPPER.createObjectNode() : response.requireExactly();
    }

    /** One whose name or patterns another has since taken is left to that. Gives whether the cluster now has them all. */
    static boolean restore(RestClient rest, List<Template> templates) {
        List<Template> existing = templates.isEmpty() ? List.of() : read(rest);
        boolean hasAll = true;
        for (Template template : templates) {
            if (existing.stream().anyMatch(template::isLike)) {
                System.out.printf("The template %s is as in the backup%n", template.name());
                continue;
            }
            String path = "/" + template.endpoint() + "/" + URLEncoder.encode(template.name(), StandardCharsets.UTF_8);
            RestClient.Response response =
                    rest.put(path + "?create=true", template.body().toString());
            if (response.status() == BAD_REQUEST && response.body().contains("is not supported")) {
                // It has a value that was ignored when it was stored, and that a new template is refused for.
                response = rest.put(
                        path + "?create=true&from_backup=true", template.body().toString());
            }
            if (response.status() / 100 == 4) {
                hasAll = false;
                System.err.printf(
                        "The template %s was not restored: %s%n",
                        template.name(), response.json().at("/error/reason").asText());
            } else {
                response.require();
                System.out.printf("Restored the template %s%n", template.name());
            }
        }
        return hasAll;
    }
}
