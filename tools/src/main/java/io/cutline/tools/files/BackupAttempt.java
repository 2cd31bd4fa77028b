package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.postgresql.util.PSQLState;

/** Copies indices at one cut, with the definitions that go with that cut. */
final class BackupAttempt {
    /** Nothing tells which of their two meanings the names had at the cut. */
    static final class NamesChanged extends IllegalStateException {
        NamesChanged() {
            super("the indices or their aliases change too fast for a backup");
        }
    }

    /** From after the cut, so that the mappings have every field of its documents. */
    private record Definitions(
            Map<String, RemoteIndex.Description> indices,
            List<Views.View> views,
            List<Templates.Template> templates,
            int wireLevel) {}

    private final RestClient rest;
    private final Set<String> names;
    private final CutReader reader;
    private final BackupWriter writer;
    private final Map<String, JsonNode> uuids = new HashMap<>();
    private final Map<String, Tombstones> tombstones = new LinkedHashMap<>();
    private final Map<String, DateColumns> misfitDates = new HashMap<>();
    private Optional<Definitions> definitions = Optional.empty();

    BackupAttempt(RestClient rest, Set<String> names, CutReader reader, BackupWriter writer) {
        this.rest = rest;
        this.names = names;
        this.reader = reader;
        this.writer = writer;
    }

    /** Any step may fail because a name has moved under it, as to an index of fewer shards. That is thrown as {@link NamesChanged}. */
    Manifest copy() throws IOException, SQLException {
        try {
            return copyAll();
        } catch (RestClient.Failure | SQLException e) {
            // A node that has hung would only be waited for again.
            boolean hasAnswered = !(e instanceof SQLException sql && PSQLState.isConnectionError(sql.getSQLState()));
            if (hasAnswered && hasANameMoved()) {
                throw new NamesChanged();
            }
            throw e;
        }
    }

    private boolean hasANameMoved() {
        try {
            List.copyOf(uuids.keySet()).forEach(this::describe);
            return false;
        } catch (NamesChanged _) {
            return true;
        } catch (RuntimeException _) {
            // The first failure says more.
            return false;
        }
    }

    private Manifest copyAll() throws IOException, SQLException {
        Map<String, CutReader.Columns> columns = new LinkedHashMap<>();
        for (String name : names) {
            columns.put(name, prepare(name));
            misfitDates.put(
                    name, reader.withMisfitsAmong(name, columns.get(name).dates()));
        }
        copyTombstones();
        JsonNode aliases = aliases();
        String taken = Instant.now().toString();
        reader.holdNextCut();
        // The first row shows that the cut has been taken.
        Map<String, CutReader.Contents> contents = reader.read(columns, (document, place) -> {
            defineOnce(aliases);
            writer.add(document, tombstones.get(document.index()).isEarlier(place));
        });
        Definitions defined = defineOnce(aliases);
        reader.releaseCut();
        JsonNode cut = reader.cut();
        List<Manifest.Index> indices = new ArrayList<>();
        for (String name : names) {
            indices.add(entry(
                    name,
                    defined.indices().get(name),
                    columns.get(name),
                    aliases.path(name).path("aliases"),
                    contents.get(name)));
        }
        return new Manifest(
                Manifest.FORMAT, defined.wireLevel(), taken, cut, indices, defined.templates(), defined.views());
    }

    /** Gives the columns that the index has so far. */
    private CutReader.Columns prepare(String name) throws SQLException {
        RemoteIndex.Description index = describe(name);
        if (index.aliases().has(name)) {
            throw new IllegalStateException(name + " is an alias; name its indices, which keep their aliases");
        }
        reader.requireSameOverHttp(name);
        tombstones.put(
                name,
                new Tombstones(
                        new RemoteIndex(rest, name),
                        index.settings().path("uuid"),
                        index.settings().required("number_of_shards").asInt()));
        return new CutReader.Columns(fieldsOf(name, "", index), datesOf(name, index));
    }

    private DateColumns datesOf(String name, RemoteIndex.Description index) throws SQLException {
        if (new RemoteIndex(rest, name).wireLevel() == 0) {
            // A version that names no level may write dates in another form.
            return DateColumns.NONE;
        }
        Map<String, List<String>> dates = new TreeMap<>();
        for (String nested :
                Stream.concat(Stream.of(""), nestedFieldsOf(index).stream()).toList()) {
            String prefix = nested.isEmpty() ? "" : nested + ".";
            List<String> own = fieldsOf(nested.isEmpty() ? name : name + "." + nested, prefix, index).stream()
                    .filter(field -> index.types().get(field).startsWith("date"))
                    .map(field -> field.substring(prefix.length()))
                    .toList();
            if (!own.isEmpty()) {
                dates.put(nested, own);
            }
        }
        return new DateColumns(dates);
    }

    private static List<String> nestedFieldsOf(RemoteIndex.Description index) {
        return index.types().keySet().stream()
                .filter(field -> index.types().get(field).equals("nested"))
                .toList();
    }

    /** On both sides of the cut, and close to it, since they expire. One that is overwritten is kept only while the cut is held. */
    private void copyTombstones() throws IOException {
        for (Tombstones each : tombstones.values()) {
            each.copyTo(writer);
        }
    }

    private Definitions defineOnce(JsonNode aliasesBefore) throws IOException {
        if (definitions.isEmpty()) {
            if (!aliases().equals(aliasesBefore)) {
                throw new NamesChanged();
            }
            copyTombstones();
            // Before the mappings, so that these have every field that a view knows.
            List<Views.View> views = Views.over(names, view -> !Views.lacksATable(rest, view), Views.read(rest));
            Map<String, RemoteIndex.Description> indices = new HashMap<>();
            names.forEach(name -> indices.put(name, describe(name)));
            // After the mappings, so that no field is from a later level.
            int wireLevel = new RemoteIndex(rest, names.iterator().next()).wireLevel();
            definitions = Optional.of(new Definitions(indices, views, Templates.read(rest), wireLevel));
        }
        return definitions.get();
    }

    /**
     * Those of all the indices, at one moment. The node catches up with the metadata to answer, so what it says next is no older.
     * A backup is also taken of a version that has no aliases.
     */
    private JsonNode aliases() {
        RestClient.Response response = rest.get("/_alias");
        return response.status() == 400 || response.status() == 404
                ? Json.MAPPER.createObjectNode()
                : ((ObjectNode) response.require()).retain(names);
    }

    /** @param columns as they were before the cut. A restore maps those that have come since after the documents */
    private Manifest.Index entry(
            String name,
            RemoteIndex.Description index,
            CutReader.Columns columns,
            JsonNode aliases,
            CutReader.Contents contents)
            throws SQLException {
        List<String> own = columns.fields();
        List<String> nested = new ArrayList<>();
        if (own.size() < index.types().size()) {
            own = fieldsOf(name, "", index);
            for (String field : nestedFieldsOf(index)) {
                nested.add(field);
                nested.addAll(fieldsOf(name + "." + field, field + ".", index));
            }
            var _ = describe(name);
        }
        Map<String, String> fields = new LinkedHashMap<>();
        own.forEach(column -> fields.put(column, index.types().get(column)));
        ObjectNode settings = index.settings().deepCopy();
        return new Manifest.Index(
                name,
                settings.without(List.of("uuid", "current_groups")),
                fields,
                nested,
                index.mappings(),
                aliases,
                writer.widthsOf(name, false),
                writer.widthsOf(name, true),
                contents.documents(),
                Manifest.Dates.of(columns.dates(), contents.dates(), misfitDates.get(name)),
                writer.hasTombstones(name));
    }

    /** The described fields that are a table's columns, in the order of those. */
    private List<String> fieldsOf(String table, String prefix, RemoteIndex.Description index) throws SQLException {
        return reader.columns(table).stream()
                .map(prefix::concat)
                .filter(index.types()::containsKey)
                .toList();
    }

    /** Throws unless it is the index that first had the name. */
    private RemoteIndex.Description describe(String name) {
        RemoteIndex.Description index = new RemoteIndex(rest, name)
                .describe()
                .orElseThrow(() -> new IllegalStateException("there is no index " + name));
        JsonNode uuid = index.settings().path("uuid");
        if (!uuids.computeIfAbsent(name, _ -> uuid).equals(uuid)) {
            throw new NamesChanged();
        }
        return index;
    }
}
