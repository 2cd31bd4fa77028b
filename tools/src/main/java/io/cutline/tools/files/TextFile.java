package io.cutline.tools.files;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** A file of text, which may be gzipped. Bytes that are not of its encoding spoil only their own row. */
record TextFile(Path path, Charset encoding) {
    /** Stands for such bytes. It is half of a pair, so no sound text has it alone. */
    private static final char UNREADABLE = Character.MIN_HIGH_SURROGATE;

    private static final String GZIP = "\u001f\u008b";

    /** @param unmarked the encoding, unless the file begins with a byte order mark */
    static TextFile of(Path path, Charset unmarked) throws IOException {
        try (BOMInputStream in = bytes(path)) {
            return new TextFile(path, in.hasBOM() ? Charset.forName(in.getBOMCharsetName()) : unmarked);
        }
    }

    /** Pass what is read through {@link #checked}. */
    BufferedReader open() throws IOException {
        return new BufferedReader(new InputStreamReader(
                bytes(path),
                encoding.newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(String.valueOf(UNREADABLE))));
    }

    private static BOMInputStream bytes(Path path) throws IOException {
        boolean packed = startsWith(path, GZIP);
        InputStream in = Files.newInputStream(path);
        // The JDK's gzip takes a later member with a broken header for the end of the file.
        return BOMInputStream.builder()
                .setInputStream(packed ? new GzipCompressorInputStream(in, true) : in)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
    }

    static boolean startsWith(Path file, String magic) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return new String(in.readNBytes(magic.length()), StandardCharsets.ISO_8859_1).equals(magic);
        }
    }

    /** The first character that is not blank, or -1. */
    int firstMark() throws IOException {
        try (BufferedReader reader = open()) {
            int next = reader.read();
            while (Character.isWhitespace(next)) {
                next = reader.read();
            }
            return next;
        }
    }

    private static boolean isSound(String piece) {
        return piece.indexOf(UNREADABLE) < 0 || piece.codePoints().noneMatch(point -> point == UNREADABLE);
    }

    /** Throws {@link IllegalArgumentException} unless all of the piece's bytes were of the encoding. */
    String checked(String piece) {
        if (!isSound(piece)) {
            throw new IllegalArgumentException("not " + encoding + "; give --encoding, such as windows-1252");
        }
        return piece;
    }
}
