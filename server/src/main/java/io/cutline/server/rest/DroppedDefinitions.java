package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.disk.Durable;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexTemplate;
import io.cutline.server.http.Json;
import io.cutline.sql.session.ViewTables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.util.IOUtils;

/** What only the metadata holds of a history that a node leaves, in the forms in which an operator can put it back. It has no passwords. */
final class DroppedDefinitions {
    private DroppedDefinitions() {}

    /** Gives the file, which is new and on disk. Only its owner may read it. */
    static Path save(ClusterState state, Path folder) {
        try {
            Path file = Files.createTempFile(folder, "dropped-definitions-", ".json");
            Files.writeString(file, of(state).toPrettyString());
            IOUtils.fsync(file, false);
            Durable.syncFolder(folder);
            return file.toAbsolutePath();
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error(
                    "nothing was changed, since what this node would drop cannot be saved: ", e.toString());
        }
    }

    private static ObjectNode of(ClusterState state) {
        ObjectNode json = Json.object();
        json.set("users", UserEndpoints.renderUsers(state.users()));
        json.set("roles", UserEndpoints.renderRoles(state.roles()));
        ObjectNode aliases = json.putObject("aliases");
        state.indices().values().stream()
                .filter(index -> !index.aliases().isEmpty())
                .forEach(index -> aliases.set(index.name(), AliasEndpoints.render(index.aliases())));
        ViewTables.statements(state).forEach(json.putArray("views")::add);
        ObjectNode templates = json.putObject("index_templates");
        ObjectNode legacy = json.putObject("templates");
        for (IndexTemplate template : state.templates()) {
            (template.legacy() ? legacy : templates)
                    .set(template.name(), Json.parse(template.json().getBytes(StandardCharsets.UTF_8), "a template"));
        }
        return json;
    }
}
