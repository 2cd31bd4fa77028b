package io.cutline.snapshot.archive;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A blob that is known by its content.
 *
 * @param owner the snapshot that sent it, which it may outlive
 * @param sum its SHA-256, in hex
 */
public record Piece(UUID owner, String sum) {
    /** Files are cut at this size. A piece is then held in memory, sent again by itself, and synced before it can clog a disk. */
    public static final int BYTES = 8 << 20;

    private static final Pattern SUM = Pattern.compile("[0-9a-f]{64}");

    public Piece {
        if (!SUM.matcher(sum).matches()) {
            throw new IllegalArgumentException("a piece's sum is malformed");
        }
    }

    static String sumOf(byte[] bytes, int length) {
        return Hashing.sha256().hashBytes(bytes, 0, length).toString();
    }

    public boolean matches(ByteSource bytes) throws IOException {
        return bytes.hash(Hashing.sha256()).toString().equals(sum);
    }

    String key() {
        return Archive.folderOf(owner) + sum;
    }
}
