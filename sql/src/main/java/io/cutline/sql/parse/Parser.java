package io.cutline.sql.parse;

import com.google.common.primitives.Ints;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Statement.Assign;
import io.cutline.sql.parse.Statement.Mode;
import io.cutline.sql.parse.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Parses one statement. */
public final class Parser {
    /** PostgreSQL's other commands, which deserve a better answer than a syntax error. */
    private static final Set<String> UNSUPPORTED = Tokens.words("""
            alter analyze call checkpoint cluster comment copy create delete do drop execute grant import insert listen
            load lock merge notify prepare reassign refresh reindex revoke security truncate update vacuum""");

    private static final Set<String> IGNORED_OPTIONS =
            Tokens.words("verbose costs settings buffers wal timing summary");

    private static final Set<String> STARTS_READ = Tokens.words("select with values table explain (");

    private final Tokens tokens;

    private Parser(Tokens tokens) {
        this.tokens = tokens;
    }

    /** Takes one of the {@link Lexer#statements} of this text. */
    public static Statement parse(List<Token> statement, String text) {
        return parse(statement, text::substring);
    }

    /** For a query, or to check the syntax alone. A view needs its text. */
    public static Statement parse(List<Token> statement) {
        return parse(statement, (_, _) -> "");
    }

    private static Statement parse(List<Token> statement, BiFunction<Integer, Integer, String> text) {
        Tokens tokens = new Tokens(statement);
        Statement parsed = new Parser(tokens).statement(text);
        if (!tokens.atEnd()) {
            throw tokens.unexpected("the end of the statement");
        }
        return parsed;
    }

    /** Whether it can only be a {@link Statement.Read}. Any other statement is a command, COPY, DECLARE, or wrong. */
    public static boolean startsQuery(List<Token> statement) {
        return statement.getFirst().isIn(STARTS_READ);
    }

    private Statement statement(BiFunction<Integer, Integer, String> text) {
        if (tokens.accept("set")) {
            return set();
        } else if (tokens.accept("reset")) {
            return new Statement.Reset(tokens.accept("all") ? null : settingName());
        } else if (tokens.accept("show")) {
            return tokens.accept("all") ? new Statement.ShowAll() : new Statement.Show(settingName());
        } else if (tokens.accept("start", "transaction")) {
            return new Statement.Begin("START TRANSACTION", modes(true));
        } else if (tokens.accept("begin")) {
            tokens.acceptAny("work", "transaction");
            return new Statement.Begin("BEGIN", modes(true));
        } else if (tokens.acceptAny("commit", "end")) {
            return end(true);
        } else if (tokens.acceptAny("rollback", "abort")) {
            return end(false);
        } else if (tokens.accept("deallocate")) {
            tokens.accept("prepare");
            return new Statement.Deallocate(tokens.accept("all") ? null : tokens.name());
        } else if (tokens.accept("prepare")) {
            return prepare();
        } else if (tokens.accept("execute")) {
            return new Statement.Execute(
                    tokens.name(),
                    tokens.sees("(") ? tokens.inParentheses(() -> tokens.list(this::argument)) : List.of());
        } else if (AccessParser.comesNext(tokens)) {
            return new AccessParser(tokens).statement();
        } else if (ViewParser.comesNext(tokens)) {
            return new ViewParser(tokens).statement(text);
        } else if (tokens.accept("discard")) {
            return discard();
        } else if (tokens.accept("copy")) {
            return new CopyParser(tokens).copy();
        } else if (tokens.accept("declare")) {
            return new CursorParser(tokens).declare();
        } else if (tokens.sees("fetch") || tokens.sees("move")) {
            return new CursorParser(tokens).fetch();
        } else if (tokens.accept("close")) {
            return new Statement.Close(tokens.accept("all") ? null : tokens.name());
        } else if (tokens.accept("savepoint")) {
            return new Statement.Savepoint(tokens.name());
        } else if (tokens.accept("release")) {
            return new Statement.Release(savepoint());
        } else if (tokens.accept("unlisten")) {
            if (!tokens.accept("*")) {
                tokens.name();
            }
            return new Statement.Unlisten();
        }
        Mode mode = tokens.accept("explain") ? explainMode() : Mode.RUN;
        refuseOtherCommands(tokens);
        return new Statement.Read(new QueryParser(tokens).query(), mode);
    }

    private Statement prepare() {
        tokens.refuse("PREPARE TRANSACTION", "transaction");
        String name = tokens.name();
        List<Type> types = tokens.sees("(") ? tokens.inParentheses(() -> tokens.list(this::parameterType)) : List.of();
        tokens.expect("as");
        int start = tokens.mark();
        refuseOtherCommands(tokens);
        new QueryParser(tokens).query();
        return new Statement.Prepare(
                name, types, Lists.concat(tokens.takenSince(start), List.of(new Token(Kind.END, "", tokens.at()))));
    }

    /** As in PostgreSQL, its length or precision says nothing. */
    private Type parameterType() {
        int at = tokens.at();
        String name = new TypeParser(tokens).castOf(null, at).type();
        if (name.equals("name") || name.equals("oid")) {
            throw SqlException.unsupported("a parameter of type " + name + " in PREPARE", at);
        }
        return name.equals("unknown") ? Type.UNKNOWN : Typing.type(name);
    }

    private List<Token> argument() {
        int start = tokens.mark();
        new TermParser(tokens, () -> {
                    throw SqlException.unsupported("a subquery in a parameter of EXECUTE", tokens.at());
                })
                .term();
        return List.copyOf(tokens.takenSince(start));
    }

    static void refuseOtherCommands(Tokens tokens) {
        if (tokens.peek().isIn(UNSUPPORTED)) {
            throw new SqlException(
                    ErrorCode.UNSUPPORTED,
                    tokens.peek().text().toUpperCase(Locale.ROOT) + " is not supported",
                    tokens.at(),
                    "SQL only reads, and saves views. Indices and documents are written through the REST interface.");
        }
    }

    private Statement set() {
        if (tokens.accept("session", "characteristics", "as", "transaction")) {
            return new Statement.SetModes(modes(false));
        }
        boolean local = tokens.accept("local");
        tokens.accept("session");
        tokens.refuse("SET SESSION AUTHORIZATION", "authorization");
        tokens.refuse("SET ROLE", "role");
        tokens.refuse("SET CONSTRAINTS", "constraints");
        if (tokens.accept("transaction")) {
            return tokens.accept("snapshot")
                    ? new Statement.ImportCut(
                            tokens.take(Kind.STRING, "a string").text())
                    : new Statement.SetModes(modes(true));
        }
        if (tokens.accept("time", "zone", "interval")) {
            return new Assign("timezone", zoneInterval(), local);
        }
        boolean needsEquals = !tokens.sees("time", "zone") && !tokens.sees("names") && !tokens.sees("schema");
        String name = settingName();
        if (needsEquals && !tokens.acceptAny("to", "=")) {
            throw tokens.unexpected("\"TO\" or \"=\"");
        }
        boolean toDefault = tokens.accept("default") || (!needsEquals && tokens.accept("local"));
        Supplier<String> item = name.equalsIgnoreCase("search_path") ? this::schemaName : this::settingValue;
        return new Assign(name, toDefault ? null : String.join(", ", tokens.list(item)), local);
    }

    /** In quotes, unless it means the same without them. */
    private String schemaName() {
        String name = settingValue();
        return name.matches("[a-z_][a-z0-9_]*+") ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    /** The last field, if any is named, is the unit of a bare number. */
    private String zoneInterval() {
        String text = tokens.take(Kind.STRING, "a string").text();
        boolean bare = text.matches(" *[-+]?[0-9]+ *");
        if (tokens.accept("hour", "to", "minute")) {
            text += bare ? " minute" : "";
        } else if (tokens.sees("hour") && !bare) {
            throw SqlException.unsupported("an interval field after anything but a whole number", tokens.at());
        } else if (tokens.accept("hour")) {
            text += " hour";
        }
        return "INTERVAL '" + text + "'";
    }

    private String settingName() {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        } else if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        } else if (tokens.accept("session", "authorization")) {
            return "session_authorization";
        } else if (tokens.accept("names")) {
            return "client_encoding";
        } else if (tokens.accept("schema")) {
            return "search_path";
        }
        StringBuilder name = new StringBuilder(tokens.name());
        while (tokens.accept(".")) {
            name.append('.').append(tokens.label());
        }
        return name.toString();
    }

    private String settingValue() {
        if (tokens.accept("-")) {
            return settingNumber("-");
        } else if (tokens.accept("+") || tokens.peek().kind() == Kind.NUMBER) {
            return settingNumber("");
        }
        return tokens.peek().kind() == Kind.STRING ? tokens.take().text() : tokens.label();
    }

    /** As in PostgreSQL, a literal that is an integer stands for its value, and any other for its text. */
    private String settingNumber(String sign) {
        String text = sign + tokens.take(Kind.NUMBER, "a number").text();
        Integer whole = Ints.tryParse(text);
        return whole == null ? text : whole.toString();
    }

    private List<Assign> modes(boolean local) {
        String prefix = local ? "transaction_" : "default_transaction_";
        List<Assign> modes = new ArrayList<>();
        while (!tokens.atEnd()) {
            if (tokens.accept("isolation", "level")) {
                String level = tokens.sees("serializable") ? tokens.label() : tokens.label() + " " + tokens.label();
                modes.add(new Assign(prefix + "isolation", level, local));
            } else if (tokens.accept("read", "only")) {
                modes.add(new Assign(prefix + "read_only", "on", local));
            } else if (tokens.accept("read", "write")) {
                modes.add(new Assign(prefix + "read_only", "off", local));
            } else if (!tokens.accept("not", "deferrable") && !tokens.acceptAny("deferrable", ",")) {
                throw tokens.unexpected("ISOLATION LEVEL, READ ONLY or READ WRITE");
            }
        }
        return modes;
    }

    private Statement end(boolean commit) {
        tokens.acceptAny("work", "transaction");
        if (!commit && tokens.accept("to")) {
            return new Statement.RollbackTo(savepoint());
        }
        tokens.refuse("PREPARE TRANSACTION", "prepared");
        tokens.refuse("AND CHAIN", "and", "chain");
        tokens.accept("and", "no", "chain");
        return new Statement.End(commit);
    }

    private String savepoint() {
        if (tokens.peek(1).isWord()) {
            tokens.expect("savepoint");
        }
        return tokens.name();
    }

    private Statement discard() {
        String what = tokens.peek().text().toUpperCase(Locale.ROOT);
        if (!tokens.acceptAny("all", "plans", "sequences", "temp", "temporary")) {
            throw tokens.unexpected("ALL, PLANS, SEQUENCES or TEMP");
        }
        return new Statement.Discard(what);
    }

    private Mode explainMode() {
        boolean analyze;
        if (tokens.sees("(") && !tokens.seesSubquery()) {
            analyze =
                    tokens.inParentheses(() -> tokens.list(this::asksToAnalyze)).contains(true);
        } else {
            analyze = tokens.acceptAny("analyze", "analyse");
            tokens.accept("verbose");
        }
        return analyze ? Mode.EXPLAIN_ANALYZE : Mode.EXPLAIN;
    }

    private boolean asksToAnalyze() {
        int at = tokens.at();
        String option = tokens.label();
        String value = tokens.sees(",") || tokens.sees(")") ? "on" : settingValue();
        if (option.equals("analyze") || option.equals("analyse")) {
            return !List.of("false", "off", "0").contains(value);
        } else if (IGNORED_OPTIONS.contains(option) || (option.equals("format") && value.equals("text"))) {
            return false;
        }
        throw SqlException.unsupported(("explain (" + option + " " + value + ")").toUpperCase(Locale.ROOT), at);
    }
}
