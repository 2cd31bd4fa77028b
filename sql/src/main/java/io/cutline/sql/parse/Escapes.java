package io.cutline.sql.parse;

import io.cutline.core.ErrorCode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The backslash escapes of an {@code E'...'} string. */
final class Escapes {
    private static final String BYTE = "\\\\(?:[0-7]{1,3}|x\\p{XDigit}{1,2})";
    /** A run of bytes is taken whole, because several may make one character. */
    private static final Pattern ESCAPE =
            Pattern.compile("((?:" + BYTE + ")++)|\\\\(?:u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|(.))", Pattern.DOTALL);

    private Escapes() {}

    static String decode(String text, int at) {
        String decoded = ESCAPE.matcher(text).replaceAll(escape -> Matcher.quoteReplacement(meaning(escape, at)));
        if (decoded.indexOf('\0') >= 0 || !StandardCharsets.UTF_8.newEncoder().canEncode(decoded)) {
            throw invalid(at);
        }
        return decoded;
    }

    private static String meaning(MatchResult escape, int at) {
        if (escape.group(1) != null) {
            return bytes(escape.group(1), at);
        }
        return switch (escape.group(4)) {
            case null -> codePoint(escape.group(2) != null ? escape.group(2) : escape.group(3), at);
            case "b" -> "\b";
            case "f" -> "\f";
            case "n" -> "\n";
            case "r" -> "\r";
            case "t" -> "\t";
            case "u", "U" -> throw invalid(at);
            default -> escape.group(4);
        };
    }

    private static String codePoint(String hex, int at) {
        int codePoint = HexFormat.fromHexDigits(hex);
        if (!Character.isValidCodePoint(codePoint)) {
            throw invalid(at);
        }
        return Character.toString(codePoint);
    }

    private static String bytes(String run, int at) {
        ByteBuffer bytes = ByteBuffer.allocate(run.length());
        for (String one : run.substring(1).split("\\\\")) {
            bytes.put((byte) (one.startsWith("x") ? Integer.parseInt(one.substring(1), 16) : Integer.parseInt(one, 8)));
        }
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (CharacterCodingException _) {
            throw invalid(at);
        }
    }

    private static SqlException invalid(int at) {
        return new SqlException(ErrorCode.INVALID_ESCAPE, "the escapes in this string make no valid UTF-8", at);
    }
}
