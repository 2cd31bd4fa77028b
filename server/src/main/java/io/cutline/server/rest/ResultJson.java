package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import io.cutline.exec.Execution;
import io.cutline.sql.CutReport;
import io.cutline.sql.Result;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;

/** A statement's result as JSON, written batch by batch. */
final class ResultJson {
    private ResultJson() {}

    static void write(JsonGenerator json, Result result, Zone zone, boolean withSeqNos) throws IOException {
        json.writeStartObject();
        table(json, result, zone);
        cut(json, result.cut(), withSeqNos);
        stats(json, result.stats());
        json.writeEndObject();
    }

    /** For one of several results that share a cut. */
    static void writeWithoutCut(JsonGenerator json, Result result, Zone zone) throws IOException {
        json.writeStartObject();
        table(json, result, zone);
        stats(json, result.stats());
        json.writeEndObject();
    }

    static void cut(JsonGenerator json, Optional<CutReport> cut, boolean withSeqNos) throws IOException {
        json.writeFieldName("cut");
        json.writeRawValue(cut.map(report -> report.toJson(withSeqNos)).orElse("null"));
    }

    private static void table(JsonGenerator json, Result result, Zone zone) throws IOException {
        json.writeArrayFieldStart("columns");
        for (Column column : result.columns().orElse(List.of())) {
            json.writeStartObject();
            json.writeStringField("name", column.name());
            json.writeStringField("type", column.type().sqlName());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeArrayFieldStart("rows");
        for (Optional<Batch> batch = result.next(); batch.isPresent(); batch = result.next()) {
            rows(json, batch.get(), zone, result::checkpoint);
        }
        json.writeEndArray();
    }

    private static void rows(JsonGenerator json, Batch batch, Zone zone, Runnable checkpoint) throws IOException {
        try {
            Effort.under(checkpoint, () -> rows(json, batch, zone));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** @param json writes to a stream, as that of a reply does */
    static void rows(JsonGenerator json, Batch batch, Zone zone) {
        if (json.getPrettyPrinter() != null) {
            IntStream.range(0, batch.rows()).forEach(row -> row(json, batch, row, zone));
            return;
        }
        JsonRows plain = new JsonRows(batch, zone);
        byte[][] buffer = {{}};
        plain.forEach(
                (from, to, mostBytes) -> {
                    buffer[0] = ArrayUtil.growNoCopy(buffer[0], mostBytes);
                    writeRaw(json, buffer[0], plain.write(from, to, buffer[0], 0));
                },
                row -> row(json, batch, row, zone));
    }

    /** To the generator, which puts the commas around them, all these rows are one value. */
    private static void writeRaw(JsonGenerator json, byte[] rows, int length) {
        try {
            json.writeRawValue("");
            json.flush();
            ((OutputStream) json.getOutputTarget()).write(rows, 0, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void row(JsonGenerator json, Batch batch, int row, Zone zone) {
        try {
            json.writeStartArray();
            for (Vector column : batch.columns()) {
                value(json, column, row, zone);
            }
            json.writeEndArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void value(JsonGenerator json, Vector column, int row, Zone zone) throws IOException {
        if (column.isNull(row)) {
            json.writeNull();
            return;
        }
        switch (column) {
            case DoubleVector doubles -> floating(json, doubles.values()[row], Double.toString(doubles.values()[row]));
            case LongVector longs -> value(json, longs.type(), longs.values()[row], zone);
            case ObjectVector objects -> {
                switch (objects.get(row)) {
                    case String text when objects.type().isJson() -> json.writeRawValue(text);
                    case String text -> json.writeString(text);
                    case Float number -> floating(json, number, number.toString());
                    case SqlArray array -> {
                        json.writeStartArray();
                        for (int i = 0; i < array.size(); i++) {
                            value(json, array.elements(), i, zone);
                        }
                        json.writeEndArray();
                    }
                    case BigDecimal number -> json.writeNumber(TextFormat.format(Type.NUMERIC, number));
                    case Object other -> json.writeString(TextFormat.format(objects.type(), other));
                }
            }
        }
    }

    private static void value(JsonGenerator json, Type type, long value, Zone zone) throws IOException {
        switch (type) {
            case BOOLEAN -> json.writeBoolean(value != 0);
            case DATE -> json.writeString(LocalDate.ofEpochDay(value).toString());
            // A Z would make it name a moment, which it does not.
            case TIMESTAMP -> json.writeString(iso(value, Zone.UTC).replace("Z", ""));
            case TIMESTAMPTZ -> json.writeString(iso(value, zone));
            case TIME -> json.writeString(TextFormat.format(type, value));
            default -> json.writeNumber(value);
        }
    }

    private static void floating(JsonGenerator json, double value, String shortest) throws IOException {
        if (Double.isFinite(value)) {
            json.writeNumber(finite(value, shortest));
        } else {
            json.writeString(shortest);
        }
    }

    /** With plain digits where PostgreSQL gives them to a double, and always with a point, by which JSON's readers tell the type. */
    static String finite(double value, String shortest) {
        double size = Math.abs(value);
        if (size < 1e-4 || size >= 1e15 || !shortest.contains("E")) {
            return shortest;
        }
        String plain = new BigDecimal(shortest).stripTrailingZeros().toPlainString();
        return plain.contains(".") ? plain : plain + ".0";
    }

    /** In UTC if the zone's offset is more than ISO 8601's readers take. */
    private static String iso(long micros, Zone zone) {
        Instant instant = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
        long offset = zone.offsetSeconds(micros);
        return offset == 0 || Math.abs(offset) > ZoneOffset.MAX.getTotalSeconds()
                ? instant.toString()
                : instant.atOffset(ZoneOffset.ofTotalSeconds((int) offset))
                        .format(DateTimeFormatter.ISO_OFFSET_DATE_TIME);
    }

    private static void stats(JsonGenerator json, Execution.Stats stats) throws IOException {
        json.writeObjectFieldStart("stats");
        json.writeStringField("reuse", "none");
        json.writeNumberField("keys_pushed", stats.keysPushed());
        json.writeObjectFieldStart("docs_visited");
        for (var visited : new TreeMap<>(stats.docsVisited()).entrySet()) {
            json.writeNumberField(visited.getKey(), visited.getValue());
        }
        json.writeEndObject();
        json.writeNumberField("bytes_shipped", stats.bytesShipped());
        json.writeNumberField("bytes_spilled", stats.bytesSpilled());
        json.writeNumberField("retries", stats.retries());
        json.writeNumberField("hedges", stats.hedges());
        json.writeEndObject();
    }
}
