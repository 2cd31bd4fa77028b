package io.cutline.shard.column;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Type;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Tags;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.UUID;
import java.util.stream.Collectors;

/** The columns that scans ask of an index, as text that a commit can carry, so that a replica that opens need not wait to be asked. */
public final class WarmSet {
    private WarmSet() {}

    public static String of(ColumnCache cache, UUID index) {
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
        warmSet.lines().map(line -> line.split(" ", -1)).forEach(warmColumn -> {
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
