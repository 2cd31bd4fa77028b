package io.cutline.shard.column;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.wire.Tags;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.stream.Collectors;

/** The columns that scans ask of an index, as text that a commit can carry, so that a copy that opens need not wait to be asked. */
public final class Wishes {
    private Wishes() {}

    public static String of(ColumnCache cache, UUID index) {
        return cache.askedFields(index).stream()
                .map(field -> String.join(
                        " ",
                        URLEncoder.encode(field.column().name(), StandardCharsets.UTF_8),
                        String.valueOf(Tags.of(field.column().type())),
                        String.valueOf(field.wantsPostings()),
                        String.valueOf(field.column().fullText())))
                .collect(Collectors.joining("\n"));
    }

    /** Asks for them again. */
    public static void renew(ColumnCache cache, UUID index, String wishes) {
        wishes.lines().map(line -> line.split(" ", -1)).forEach(wish -> {
            boolean fullText = wish.length > 3 && Boolean.parseBoolean(wish[3]);
            Column column = new Column(
                    URLDecoder.decode(wish[0], StandardCharsets.UTF_8),
                    Tags.constant(Type.class, Integer.parseInt(wish[1])),
                    fullText);
            SharedField field = cache.field(index, column);
            if (Boolean.parseBoolean(wish[2])) {
                field.wantPostings();
            }
        });
    }
}
