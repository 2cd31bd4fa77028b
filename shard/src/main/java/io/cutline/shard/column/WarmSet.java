package io.cutline.shard.column;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Type;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Tags;
import io.cutline.shard.document.RereadDates;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The columns that scans ask of an index, as text that a commit can carry, so that a replica that opens need not wait to be asked. */
public final class WarmSet {
    /** Starts the line of depths. No encoded name has it. */
    private static final String DEPTHS = "=";

    /** How many rows of a shard's large segments have a column cached, and how many of those its postings. They are taken to be the newest. */
    public record Depth(Column column, long rows, long postedRows) {}

    record Depths(List<Depth> all) {}

    private WarmSet() {}

    /** Of the columns of one shard's segments that were scanned at or after a tick. */
    public static List<Depth> depthsOf(List<PartColumns> segments, long sinceTick) {
        return depthsOf(segments, column -> column.scannedAtTick() >= sinceTick);
    }

    private static List<Depth> depthsOf(List<PartColumns> segments, Predicate<CachedColumn> counts) {
        Map<Column, Depth> depths = new LinkedHashMap<>();
        for (PartColumns segment : segments) {
            int rows = segment.largeRows();
            segment.cached()
                    // Joins read the text of their key in every segment only while they wait for their index.
                    .filter(column -> rows > 0
                            && counts.test(column)
                            && !RereadDates.isReread(column.field().column())
                            && !(column.field().isJoined() && column.field().dictionary() != null))
                    .map(column -> new Depth(column.field().column(), rows, column.hasPostings() ? rows : 0))
                    .forEach(more -> depths.merge(
                            more.column,
                            more,
                            (sum, _) -> new Depth(more.column, sum.rows + rows, sum.postedRows + more.postedRows)));
        }
        return List.copyOf(depths.values());
    }

    /** Builds columns to these depths, while that is wanted and there is room to spare. The segments are oldest first. */
    public static void warm(
            ColumnCache cache, UUID index, List<PartColumns> segments, List<Depth> depths, BooleanSupplier wanted) {
        long newer = 0;
        for (PartColumns segment : segments.reversed()) {
            long middle = newer + segment.largeRows() / 2;
            for (Depth depth : depths) {
                if (middle > newer && middle <= depth.rows && wanted.getAsBoolean() && cache.hasRoomToWarm()) {
                    segment.get(cache.field(index, depth.column)).warm(middle <= depth.postedRows);
                }
            }
            newer += segment.largeRows();
        }
    }

    /** With the depths of what is in use of some segments. */
    public static String of(ColumnCache cache, UUID index, List<PartColumns> segments) {
        var depths =
                new Depths(depthsOf(segments, column -> column.usedAtTick() > cache.tick() - PartColumns.TICKS_IN_USE));
        return (depths.all.isEmpty()
                        ? ""
                        : DEPTHS
                                + Base64.getEncoder()
                                        .encodeToString(Codec.of(Depths.class).encode(depths)) + "\n")
                + of(cache, index);
    }

    public static List<Depth> depthsIn(String warmSet) {
        return warmSet.lines()
                .filter(line -> line.startsWith(DEPTHS))
                .flatMap(
                        line -> Codec.of(Depths.class)
                                .decode(Base64.getDecoder().decode(line.substring(DEPTHS.length())))
                                .all
                                .stream())
                .toList();
    }

    static String of(ColumnCache cache, UUID index) {
        return cache.askedFields(index).stream()
                .filter(field -> !field.isSpeculative())
                .map(field -> String.join(
                        " ",
                        URLEncoder.encode(field.column().name(), StandardCharsets.UTF_8),
                        String.valueOf(Tags.of(field.column().type())),
                        String.valueOf(field.wantsPostings()),
                        String.valueOf(field.column().fullText()),
                        Base64.getEncoder()
                                .encodeToString(Codec.of(Column.class).encode(field.column()))))
                .collect(Collectors.joining("\n"));
    }

    /** Asks for them again. */
    public static void renew(ColumnCache cache, UUID index, String warmSet) {
        warmSet.lines()
                .filter(line -> !line.startsWith(DEPTHS))
                .map(line -> line.split(" ", -1))
                .forEach(warmColumn -> {
                    boolean fullText = warmColumn.length > 3 && Boolean.parseBoolean(warmColumn[3]);
                    // An older commit has only the name and the type.
                    Column column = warmColumn.length > 4
                            ? Codec.of(Column.class).decode(Base64.getDecoder().decode(warmColumn[4]))
                            : plainColumn(warmColumn[0], warmColumn[1], fullText);
                    SharedField field = cache.field(index, column);
                    if (Boolean.parseBoolean(warmColumn[2])) {
                        field.wantPostings();
                    }
                });
    }

    /** Format 4 names a date's column as a timestamp without a zone. */
    private static Column plainColumn(String name, String typeTag, boolean fullText) {
        Type type = Tags.constant(Type.class, Integer.parseInt(typeTag));
        return new Column(
                URLDecoder.decode(name, StandardCharsets.UTF_8),
                type == Type.TIMESTAMP ? FieldType.DATE.sqlType() : type,
                fullText);
    }
}
