package io.cutline.shard.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Shard;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A shard the plain way: every version ever written, in a list. A write is refused if what it sends does not fit the mapping. */
final class Model {
    static final ObjectMapper JSON = new ObjectMapper();
    private static final long TOMBSTONE_MILLIS = Duration.ofMinutes(11).toMillis();
    private static final long STEP_MILLIS = 20_000;

    /** {@code source} is null for a delete. */
    private record State(String id, Version version, ObjectNode source, long timeMillis) {}

    private final List<State> history = new ArrayList<>();
    private final Map<String, State> newest = new HashMap<>();
    private final int shard;
    private long clockMillis;
    private long wallMillis;

    /** How far the wall clock has gone back, and not yet come forward again. */
    private long behindMillis;

    private long forgottenThroughMillis = Long.MIN_VALUE;

    Model(int shard) {
        this.shard = shard;
    }

    long maxSeqNo() {
        return history.size() - 1L;
    }

    long count() {
        return newest.values().stream().filter(state -> state.source() != null).count();
    }

    Optional<Version> version(String id) {
        return Optional.ofNullable(current(id)).map(State::version);
    }

    /** Null if there is no document. */
    ObjectNode source(String id) {
        return current(id) == null ? null : current(id).source();
    }

    /** A failure comes without its reason. */
    List<WriteResult> apply(Shard.Stamp stamp, Mapping mapping, List<Write> writes) throws IOException {
        tick(stamp.timeMillis());
        long life = Math.max(TOMBSTONE_MILLIS, mapping.keepDeletesMillis());
        forgottenThroughMillis = Math.max(forgottenThroughMillis, clockMillis - life);
        List<WriteResult> results = new ArrayList<>();
        for (Write write : writes) {
            results.add(apply(write, stamp.term(), mapping));
        }
        return results;
    }

    /** The wall clock's steps count up to a limit, and one back has to be made good before time goes on. */
    private void tick(long nextWallMillis) {
        long gain = nextWallMillis - wallMillis - behindMillis;
        wallMillis = nextWallMillis;
        clockMillis += Math.clamp(gain, 0, STEP_MILLIS);
        behindMillis = Math.clamp(-gain, 0, STEP_MILLIS);
    }

    /** Each visible document's columns, in sequence order. */
    List<List<Object>> rowsAt(long seqNo, List<Column> columns) {
        Map<String, State> visible = new HashMap<>();
        history.subList(0, (int) seqNo + 1).forEach(state -> visible.put(state.id(), state));
        return visible.values().stream()
                .filter(state -> state.source() != null)
                .sorted(Comparator.comparingLong(state -> state.version().seqNo()))
                .map(state ->
                        columns.stream().map(column -> value(state, column)).toList())
                .toList();
    }

    String idWrittenAt(long seqNo) {
        return history.get((int) seqNo).id();
    }

    /** Empty for a delete. */
    Optional<List<Object>> rowWrittenAt(long seqNo, List<Column> columns) {
        return Optional.of(history.get((int) seqNo))
                .filter(state -> state.source() != null)
                .map(state ->
                        columns.stream().map(column -> value(state, column)).toList());
    }

    private WriteResult apply(Write write, long term, Mapping mapping) throws IOException {
        String id = write.id();
        ObjectNode old = source(id);
        Optional<Write.Expected> expected = switch (write) {
            case Write.Index index -> index.expected();
            case Write.Update update -> update.expected();
            case Write.Delete delete -> delete.expected();
            case Write.Renumber _,
                    Write.Pinning _,
                    Write.PinZones _,
                    Write.KeepDeletes _,
                    Write.SetSeal _,
                    Write.Copy _ -> Optional.empty();
            case Write.Create _ -> Optional.empty();
            case Write.UpdateBySpelling update -> update.expected();
        };
        if (write instanceof Write.Update update
                && old == null
                && update.upsert().isEmpty()) {
            return failed(ErrorCode.DOCUMENT_MISSING);
        }
        Optional<Write.Expected> actual =
                version(id).filter(_ -> old != null).map(v -> new Write.Expected(v.seqNo(), v.term()));
        if ((expected.isPresent() && !expected.equals(actual)) || (write instanceof Write.Create && old != null)) {
            return failed(ErrorCode.VERSION_CONFLICT);
        }
        Optional<Write.External> external = switch (write) {
            case Write.Index index -> index.external();
            case Write.Create create -> create.external();
            case Write.Delete delete -> delete.external();
            case Write.Update _,
                    Write.UpdateBySpelling _,
                    Write.Renumber _,
                    Write.Pinning _,
                    Write.PinZones _,
                    Write.KeepDeletes _,
                    Write.SetSeal _,
                    Write.Copy _ -> Optional.empty();
        };
        if (external.isPresent() && version(id).isPresent()) {
            long least = version(id).orElseThrow().number() + (external.get().orEqual() ? 0 : 1);
            if (write instanceof Write.Create || external.get().version() < least) {
                return failed(ErrorCode.VERSION_CONFLICT);
            }
        }
        ObjectNode source = switch (write) {
            case Write.Index index -> parse(index.source());
            case Write.Create create -> parse(create.source());
            case Write.Update update ->
                old == null ? parse(update.upsert().orElseThrow()) : merge(old.deepCopy(), parse(update.doc()));
            case Write.UpdateBySpelling _ -> throw new IllegalArgumentException("the model replays no old log");
            case Write.Delete _,
                    Write.Renumber _,
                    Write.Pinning _,
                    Write.PinZones _,
                    Write.KeepDeletes _,
                    Write.SetSeal _,
                    Write.Copy _ -> null;
        };
        if (source == null && old == null && external.isEmpty() && mapping.keepDeletesMillis() == 0) {
            return new WriteResult.NothingToDelete(version(id));
        }
        ObjectNode sent = write instanceof Write.Update update && old != null ? parse(update.doc()) : source;
        if (sent != null && !mapping.fields().stream().allMatch(field -> fits(sent, field))) {
            return failed(ErrorCode.BAD_DOCUMENT);
        }
        Version version = new Version(
                history.size(),
                term,
                external.map(Write.External::version)
                        .orElse(version(id).map(Version::number).orElse(0L) + 1));
        history.add(new State(id, version, source, clockMillis));
        newest.put(id, history.getLast());
        if (source == null && old == null) {
            return new WriteResult.NothingToDelete(Optional.of(version));
        }
        WriteResult.Effect written = old == null ? WriteResult.Effect.CREATED : WriteResult.Effect.UPDATED;
        return new WriteResult.Applied(source == null ? WriteResult.Effect.DELETED : written, version);
    }

    static WriteResult failed(ErrorCode code) {
        return new WriteResult.Failed(code, "");
    }

    private State current(String id) {
        State state = newest.get(id);
        boolean forgotten = state != null && state.source() == null && state.timeMillis() <= forgottenThroughMillis;
        return forgotten ? null : state;
    }

    private static ObjectNode parse(byte[] source) throws IOException {
        return (ObjectNode) JSON.readTree(source);
    }

    private static ObjectNode merge(ObjectNode into, ObjectNode changes) {
        for (Map.Entry<String, JsonNode> change : changes.properties()) {
            if (into.get(change.getKey()) instanceof ObjectNode inner && change.getValue() instanceof ObjectNode more) {
                merge(inner, more);
            } else {
                into.set(change.getKey(), change.getValue());
            }
        }
        return into;
    }

    private static boolean fits(ObjectNode source, Mapping.Field field) {
        JsonNode node = source;
        for (String step : field.name().split("\\.", -1)) {
            if (!node.isObject()) {
                return false;
            }
            node = node.path(step);
            if (node.isNull() || node.isMissingNode()) {
                return true;
            }
        }
        return switch (field.type()) {
            case TEXT -> node.isTextual();
            case KEYWORD -> node.isTextual() && node.textValue().length() < Draws.TOO_LONG_FOR_A_KEYWORD.length();
            case LONG, DATE -> node.isIntegralNumber();
            case INTEGER -> node.isInt();
            case DOUBLE -> node.isNumber();
            case BOOLEAN -> node.isBoolean();
            default -> throw new IllegalArgumentException("the model has no " + field.type());
        };
    }

    private Object value(State state, Column column) {
        if (Column.HIDDEN.contains(column)) {
            return List.<Object>of(state.id(), (long) shard, state.version().seqNo())
                    .get(Column.HIDDEN.indexOf(column));
        }
        JsonNode node = state.source().at("/" + column.name().replace('.', '/'));
        if (node.isNull()
                || node.isMissingNode()
                || !fits(state.source(), Draws.MAPPING.field(column.name()).orElseThrow())) {
            return null;
        }
        return switch (column.type()) {
            case TEXT -> node.textValue();
            case DOUBLE -> node.doubleValue();
            case BOOLEAN -> node.booleanValue();
            case TIMESTAMP, TIMESTAMPTZ -> 1000 * node.longValue();
            default -> node.longValue();
        };
    }
}
