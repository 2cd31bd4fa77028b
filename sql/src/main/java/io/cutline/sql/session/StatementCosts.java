package io.cutline.sql.session;

import io.cutline.core.access.Caller;
import io.cutline.core.knob.Knob;
import io.cutline.core.wire.Since;
import io.cutline.sql.parse.Token;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** What this node's statements have cost since it started, by user and shape: the rows of {@code pg_stat_statements}. Thread-safe. */
public final class StatementCosts {
    private static final Knob MOST_SHAPES = new Knob("statement_costs.most_shapes", 1000, 20);
    private static final int MOST_CHARACTERS = 1000;

    /**
     * @param cpuNanos on all nodes
     * @param waitNanos for admission
     */
    @Since(9)
    public record Cost(
            long calls,
            long errors,
            long rows,
            long elapsedNanos,
            long leastNanos,
            long mostNanos,
            long cpuNanos,
            long waitNanos) {
        Cost plus(Cost other) {
            return new Cost(
                    calls + other.calls,
                    errors + other.errors,
                    rows + other.rows,
                    elapsedNanos + other.elapsedNanos,
                    Math.min(leastNanos, other.leastNanos),
                    Math.max(mostNanos, other.mostNanos),
                    cpuNanos + other.cpuNanos,
                    waitNanos + other.waitNanos);
        }
    }

    /** @param sql without its constants */
    @Since(9)
    public record OfShape(String user, long shape, String sql, Cost cost) {}

    @Since(9)
    public record OfNode(String node, boolean answered, List<OfShape> shapes) {}

    private record Key(String user, long shape) {}

    private record Kept(String sql, Cost cost, BooleanSupplier loginHolds, long lastUse) {}

    private final Map<Key, Kept> kept = new HashMap<>();
    private long uses;

    void add(Caller caller, List<Token> tokens, Cost cost) {
        Key key = new Key(caller.name(), shapeOf(tokens));
        synchronized (this) {
            Kept before = kept.get(key);
            if (before == null && kept.size() >= MOST_SHAPES.value()) {
                forgetCheapest();
            }
            // The name may have been another user's.
            boolean goesOn = before != null && before.loginHolds().getAsBoolean();
            kept.put(
                    key,
                    new Kept(
                            goesOn ? before.sql() : withoutConstants(tokens),
                            goesOn ? before.cost().plus(cost) : cost,
                            caller.loginHolds(),
                            uses++));
        }
    }

    /** A tenth, from among the half that was used longest ago, so that a new shape has time to add up. */
    private void forgetCheapest() {
        kept.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().lastUse()))
                .limit(kept.size() / 2)
                .sorted(Comparator.comparingLong(
                        entry -> entry.getValue().cost().elapsedNanos()))
                .limit(kept.size() / 10)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(kept::remove);
    }

    /** The dearest first. */
    List<OfShape> list(BiPredicate<String, BooleanSupplier> maySee, int most) {
        Map<Key, Kept> all;
        synchronized (this) {
            all = new HashMap<>(kept);
        }
        return all.entrySet().stream()
                .filter(entry ->
                        maySee.test(entry.getKey().user(), entry.getValue().loginHolds()))
                .map(entry -> new OfShape(
                        entry.getKey().user(),
                        entry.getKey().shape(),
                        entry.getValue().sql(),
                        entry.getValue().cost()))
                .sorted(Comparator.comparingLong(shape -> -shape.cost().elapsedNanos()))
                .limit(most)
                .toList();
    }

    private static long shapeOf(List<Token> tokens) {
        long hash = 0;
        for (Token token : tokens.subList(0, tokens.size() - 1)) {
            hash = 1_000_003 * hash + (isConstant(token) ? 1 : token.text().hashCode());
        }
        return hash;
    }

    private static boolean isConstant(Token token) {
        return token.kind() == Token.Kind.STRING
                || token.kind() == Token.Kind.NUMBER
                || token.kind() == Token.Kind.PARAMETER;
    }

    private static String withoutConstants(List<Token> tokens) {
        List<Token> shown = new ArrayList<>();
        int number = 0;
        for (Token token : tokens.subList(0, Math.min(tokens.size(), MOST_CHARACTERS + 1))) {
            shown.add(
                    isConstant(token)
                            ? new Token(Token.Kind.PARAMETER, Integer.toString(++number), token.at())
                            : token);
        }
        return Token.spell(shown, MOST_CHARACTERS);
    }
}
