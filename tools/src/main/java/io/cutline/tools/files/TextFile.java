package io.cutline.tools.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file as one character a byte, to be decoded piece by piece, so that bad UTF-8 spoils only its own row. */
final class TextFile {
    private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

    private TextFile() {}

    static BufferedReader open(Path file) throws IOException {
        BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1);
        reader.mark(BYTE_ORDER_MARK.length());
        char[] start = new char[BYTE_ORDER_MARK.length()];
        if (reader.read(start) < start.length || !BYTE_ORDER_MARK.equals(new String(start))) {
            reader.reset();
        }
        return reader;
    }

    static long countLines(Path file) throws IOException {
        try (BufferedReader reader = open(file)) {
            return reader.lines().count();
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
