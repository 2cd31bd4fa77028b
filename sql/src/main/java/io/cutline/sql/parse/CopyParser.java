package io.cutline.sql.parse;

import io.cutline.core.ErrorCode;
import io.cutline.sql.CopyFormat;
import io.cutline.sql.parse.Token.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Parses what follows the word COPY. Options come in parentheses, or bare in the older way that psql's users write. */
final class CopyParser {
    private static final Set<String> OPTIONS = Tokens.words("format header delimiter null");
    private static final Set<String> UNSUPPORTED =
            Tokens.words("quote escape force force_quote force_not_null force_null encoding freeze");

    /** After a backslash, these would mean something else in the text format. */
    private static final String NOT_TEXT_DELIMITERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

    private final Tokens tokens;
    private final Map<String, String> options = new HashMap<>();

    CopyParser(Tokens tokens) {
        this.tokens = tokens;
    }

    Statement.Copy copy() {
        List<Token> query = tokens.sees("(") ? tokens.inParentheses(this::query) : table();
        query.add(new Token(Kind.END, "", tokens.at()));
        if (tokens.sees("from")) {
            throw new SqlException(
                    ErrorCode.UNSUPPORTED, "COPY FROM is not supported", tokens.at(), "Use bin/cutline load.");
        }
        tokens.expect("to");
        if (!tokens.accept("stdout")) {
            throw new SqlException(
                    ErrorCode.UNSUPPORTED, "COPY can only write to STDOUT", tokens.at(), "Use psql's \\copy.");
        }
        tokens.accept("with");
        if (tokens.sees("(")) {
            tokens.inParentheses(() -> tokens.list(this::option));
        } else {
            bareOptions();
        }
        return new Statement.Copy(query, format());
    }

    private List<Token> query() {
        int start = tokens.mark();
        Parser.refuseOtherCommands(tokens);
        new QueryParser(tokens).query();
        return new ArrayList<>(tokens.takenSince(start));
    }

    /** The SELECT that a table's name and columns stand for. */
    private List<Token> table() {
        int at = tokens.at();
        int start = tokens.mark();
        do {
            tokens.name();
        } while (tokens.accept("."));
        List<Token> name = tokens.takenSince(start);
        List<Token> query = new ArrayList<>(List.of(new Token(Kind.WORD, "select", at)));
        query.addAll(tokens.sees("(") ? tokens.inParentheses(this::columns) : List.of(new Token(Kind.SYMBOL, "*", at)));
        query.add(new Token(Kind.WORD, "from", at));
        query.addAll(name);
        return query;
    }

    private List<Token> columns() {
        int start = tokens.mark();
        tokens.list(tokens::name);
        return tokens.takenSince(start);
    }

    private String option() {
        refuseUnsupported();
        if (!tokens.peek().isIn(OPTIONS)) {
            throw tokens.unexpected("FORMAT, HEADER, DELIMITER or NULL");
        }
        String name = tokens.label();
        if (name.equals("header") && (tokens.sees(",") || tokens.sees(")"))) {
            set(name, "true");
        } else {
            set(name, tokens.peek().kind() == Kind.NUMBER ? tokens.take().text() : word());
        }
        return name;
    }

    private String word() {
        return tokens.peek().kind() == Kind.STRING ? tokens.take().text() : tokens.label();
    }

    private void bareOptions() {
        while (tokens.peek().isWord()) {
            refuseUnsupported();
            if (tokens.accept("csv")) {
                set("format", "csv");
            } else if (tokens.accept("binary")) {
                set("format", "binary");
            } else if (tokens.accept("header")) {
                set("header", "true");
            } else if (tokens.sees("delimiter") || tokens.sees("null")) {
                String name = tokens.label();
                tokens.accept("as");
                set(name, tokens.take(Kind.STRING, "a string").text());
            } else {
                throw tokens.unexpected("CSV, HEADER, DELIMITER or NULL");
            }
        }
    }

    private void refuseUnsupported() {
        if (tokens.peek().isIn(UNSUPPORTED)) {
            throw SqlException.unsupported("COPY option " + tokens.peek().text().toUpperCase(Locale.ROOT), tokens.at());
        }
    }

    private void set(String name, String value) {
        if (options.put(name, value) != null) {
            throw ErrorCode.SYNTAX_ERROR.error("conflicting or redundant options");
        }
    }

    private CopyFormat format() {
        if ("binary".equals(options.get("format"))) {
            if (options.containsKey("delimiter") || options.containsKey("null")) {
                throw ErrorCode.SYNTAX_ERROR.error("cannot specify DELIMITER or NULL in BINARY mode");
            } else if (hasHeader()) {
                throw ErrorCode.UNSUPPORTED.error("cannot specify HEADER in BINARY mode");
            }
            return CopyFormat.BINARY;
        }
        boolean csv = isCsv();
        String delimiter = options.getOrDefault("delimiter", csv ? "," : "\t");
        String nullText = options.getOrDefault("null", csv ? "" : "\\N");
        if (delimiter.getBytes(StandardCharsets.UTF_8).length != 1) {
            throw ErrorCode.UNSUPPORTED.error("COPY delimiter must be a single one-byte character");
        } else if ((delimiter + nullText).chars().anyMatch(c -> c == '\n' || c == '\r')) {
            throw ErrorCode.BAD_REQUEST.error("COPY delimiter and NULL cannot use newline or carriage return");
        } else if ((csv ? "\"" : NOT_TEXT_DELIMITERS).contains(delimiter)) {
            throw ErrorCode.BAD_REQUEST.error("COPY delimiter cannot be \"", delimiter, "\"");
        } else if (nullText.contains(delimiter) || (csv && nullText.contains("\""))) {
            throw ErrorCode.UNSUPPORTED.error("COPY delimiter and quote must not appear in the NULL specification");
        }
        return new CopyFormat(csv, hasHeader(), delimiter.charAt(0), nullText);
    }

    private boolean isCsv() {
        String format = options.getOrDefault("format", "text");
        return switch (format) {
            case "csv" -> true;
            case "text" -> false;

            default -> throw ErrorCode.BAD_REQUEST.error("COPY format \"", format, "\" not recognized");
        };
    }

    private boolean hasHeader() {
        return switch (options.getOrDefault("header", "false").toLowerCase(Locale.ROOT)) {
            case "true", "on", "1" -> true;
            case "false", "off", "0" -> false;
            default -> throw ErrorCode.SYNTAX_ERROR.error("header requires a Boolean value");
        };
    }
}
