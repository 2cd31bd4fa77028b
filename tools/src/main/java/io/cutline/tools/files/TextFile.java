package io.cutline.tools.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;

/** Reads a file as one character a byte, to be decoded piece by piece, so that bad UTF-8 spoils only its own row. */
final class TextFile {
    private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

    private static final String GZIP = "\u001f\u008b";
    private static final int BUFFER_BYTES = 64 << 10;

    private TextFile() {}

    static BufferedReader open(Path file) throws IOException {
        BufferedReader reader = new BufferedReader(new InputStreamReader(bytes(file), StandardCharsets.ISO_8859_1));
        reader.mark(BYTE_ORDER_MARK.length());
        char[] start = new char[BYTE_ORDER_MARK.length()];
        if (reader.read(start) < start.length || !BYTE_ORDER_MARK.equals(new String(start))) {
            reader.reset();
        }
        return reader;
    }

    /** Unpacked, if the file is gzip. */
    static InputStream bytes(Path file) throws IOException {
        boolean packed = startsWith(file, GZIP);
        InputStream in = Files.newInputStream(file);
        return packed ? new GZIPInputStream(in, BUFFER_BYTES) : in;
    }

    static boolean startsWith(Path file, String magic) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return new String(in.readNBytes(magic.length()), StandardCharsets.ISO_8859_1).equals(magic);
        }
    }

    /** The first character that is not blank, or -1. */
    static int firstMark(Path file) throws IOException {
        try (BufferedReader reader = open(file)) {
            int next = reader.read();
            while (Character.isWhitespace(next)) {
                next = reader.read();
            }
            return next;
        }
    }

    /** Throws {@link IllegalArgumentException} unless the piece is UTF-8. */
    static String decode(String piece) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(piece.getBytes(StandardCharsets.ISO_8859_1)))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException("not UTF-8", e);
        }
    }
}
