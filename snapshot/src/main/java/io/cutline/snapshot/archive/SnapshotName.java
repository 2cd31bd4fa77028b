package io.cutline.snapshot.archive;

import io.cutline.core.ErrorCode;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** @param id new each time that the name is used */
public record SnapshotName(String name, UUID id) {
    static final String FOLDER = "snapshots";

    static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9._:@=-]{0,149}");
    private static final Pattern KEY = Pattern.compile(FOLDER + "/(" + NAME + ")\\.(" + Archive.ID + ")");

    public SnapshotName {
        if (!NAME.matcher(name).matches()) {
            throw ErrorCode.BAD_SNAPSHOT_NAME.error(
                    "Invalid snapshot name [",
                    name,
                    "], must be a lowercase letter or a digit, and then up to 149 of those or of [._:@=-]");
        }
    }

    static Optional<SnapshotName> ofKey(String key) {
        Matcher parts = KEY.matcher(key);
        return parts.matches()
                ? Optional.of(new SnapshotName(parts.group(1), UUID.fromString(parts.group(2))))
                : Optional.empty();
    }

    String key() {
        return FOLDER + "/" + name + "." + id;
    }

    @Override
    public String toString() {
        return "snapshot [" + name + "]";
    }
}
