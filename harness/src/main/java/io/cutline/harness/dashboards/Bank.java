package io.cutline.harness.dashboards;

import io.cutline.harness.workload.Sql;
import io.cutline.harness.workload.WideMix;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A retail bank, which keeps 60 days of payments at hand for its app, its merchants and its fraud analysts. Two payments in three are by
 * card, to a merchant, and the rest are transfers between accounts. A few merchants and accounts receive very many of them. Every
 * account's balance changes often.
 */
public final class Bank extends Company {
    private static final int VOCABULARY = 20_000;
    private static final int CATEGORIES = 120;
    private static final int RULES = 30;
    private static final int RATES_A_DAY = 4;
    private static final int DAYS = 60;
    private static final List<String> CURRENCIES =
            List.of("EUR", "USD", "GBP", "CHF", "SEK", "PLN", "DKK", "CZK", "NOK", "JPY");
    private static final List<String> COUNTRIES =
            List.of("NL", "DE", "BE", "FR", "ES", "PL", "IT", "PT", "AT", "IE", "TR", "MA");
    private static final List<String> SEGMENTS = List.of("retail", "student", "premium", "freelance", "company");
    private static final List<String> PRODUCTS = List.of("current", "savings", "credit", "joint");

    private final int branches = scaled(500);
    private final int customers = scaled(250_000);
    private final int accounts = scaled(400_000);
    private final int merchants = scaled(50_000);
    private final Table payments = table("payments", scaled(3_200_000), 120);

    public Bank(double scale, long seed) {
        super(scale, seed, Duration.ofDays(DAYS));
        declareParties();
        declarePayments();
        declareAppPanels();
        declareAnalystsPanels();
    }

    private void declareParties() {
        Table customerRows = table("customers", customers, 8)
                .column("customer_id", "long", row -> customerId(row.number()))
                .column("name", "keyword", row -> words(2, VOCABULARY, row.fixed()))
                .column("branch", "keyword", row -> branch(row.fixed()))
                .column("segment", "keyword", row -> skewed(SEGMENTS, 3, row.fixed()))
                .column("country", "keyword", row -> skewed(COUNTRIES, 5, row.fixed()))
                .column("risk", "double", row -> Math.pow(row.fresh().nextDouble(), 4))
                .indexedInPostgres("(branch)");
        Table accountRows = table("accounts", accounts, 16)
                .column("iban", "keyword", row -> iban(row.number()))
                .column("customer_id", "long", row -> customerId(owner(row.number())))
                .column("product", "keyword", row -> skewed(PRODUCTS, 2, row.fixed()))
                .column("frozen", "boolean", row -> row.fixed().nextInt(300) == 0)
                .column("balance", "long", row -> (long) Math.exp(row.fresh().nextGaussian(11.5, 1.8)) - 20_000)
                .indexedInPostgres("(customer_id)");
        Table merchantRows = table("merchants", merchants, 2)
                .column("merchant_id", "integer", Table.Row::number)
                .column("name", "keyword", row -> words(2, VOCABULARY, row.fixed()))
                .column("category", "integer", row -> skewed(CATEGORIES, 2, row.fixed()))
                .column("country", "keyword", row -> skewed(COUNTRIES, 3, row.fixed()))
                .column("fee_basis_points", "integer", row -> row.fresh().nextInt(20, 250))
                .indexedInPostgres("(category, country)");
        updates(3, customerRows, 1);
        updates(22, accountRows, 1.4);
        updates(1, merchantRows, 1);
    }

    private void declarePayments() {
        payments.column("reference", "keyword", row -> reference(row.number()))
                .column("payer", "keyword", row -> iban(payer(row.number())))
                .column(
                        "payee",
                        "keyword",
                        row -> isByCard(row) ? null : iban(accounts - 1 - skewed(accounts, 2.4, row.fixed())))
                .column(
                        "merchant_id",
                        "integer",
                        row -> isByCard(row) ? shuffled(skewed(merchants, 2.5, row.fixed()), merchants) : null)
                .column(
                        "cents",
                        "long",
                        row -> 1 + (long) Math.exp(row.fixed().nextGaussian(isByCard(row) ? 7.7 : 9.2, 1.4)))
                .column("currency", "keyword", row -> skewed(CURRENCIES, 12, row.fixed()))
                .timeOrdered("made_at", Duration.ofDays(2))
                .column(
                        "state",
                        "keyword",
                        row -> row.fixed().nextInt(25) == 0 ? "declined" : row.stage() == 0 ? "authorised" : "settled")
                .indexedInPostgres(
                        "(payer, made_at)",
                        "(payee, made_at) WHERE payee IS NOT NULL",
                        "(merchant_id, made_at) WHERE merchant_id IS NOT NULL",
                        "(made_at)");
        Table alerts = table("alerts", scaled(120_000), 6)
                .column("alert_id", "long", Table.Row::number)
                .column(
                        "reference",
                        "keyword",
                        row -> reference(numberAt(
                                payments, row.time().minusSeconds(row.fixed().nextInt(1, 3_600)))))
                .column("rule", "integer", row -> skewed(RULES, 2, row.fixed()))
                .column("score", "double", row -> row.fresh().nextDouble())
                .timeOrdered("raised_at", Duration.ofDays(3))
                .column(
                        "verdict",
                        "keyword",
                        row -> row.stage() == 0 ? null : row.fixed().nextInt(20) == 0 ? "fraud" : "harmless")
                .indexedInPostgres("(reference)", "(rule, score) WHERE verdict IS NULL", "(verdict, raised_at)");
        int rates = DAYS * RATES_A_DAY * CURRENCIES.size();
        table("exchange_rates", rates, 1)
                .column("rate_id", "integer", Table.Row::number)
                .column("currency", "keyword", row -> CURRENCIES.get(row.number() % CURRENCIES.size()))
                .timeOrdered("valid_from")
                .column("valid_until", "date", row -> row.time().plusHours(24 / RATES_A_DAY))
                .column("to_euro", "double", row -> {
                    int currency = row.number() % CURRENCIES.size();
                    return currency == 0 ? 1.0 : row.fixed().nextGaussian(1, 0.01) / currency;
                })
                .indexedInPostgres("(currency, valid_until)");
        updates(2, payments, 5);
        updates(1, alerts, 4);
        deletes(1, payments, 10);
    }

    @Override
    WideMix wideMix(Duration history) {
        return new WideMix(
                new WideMix.Facts("payments", "reference", "made_at", "cents", "state", "payer", history),
                new WideMix.Dimension(
                        "merchants",
                        "merchant_id",
                        "merchant_id",
                        "merchant_id",
                        "category",
                        "country",
                        List.of("name", "merchant_id")),
                new WideMix.Dimension("accounts", "iban", "iban", "payer", "frozen", "product", List.of("iban")),
                List.of(
                        random -> Sql.of("s.category = ?", skewed(CATEGORIES, 2, random)),
                        random -> Sql.of(
                                "s.country IN (?, ?)", skewed(COUNTRIES, 1, random), skewed(COUNTRIES, 1, random)),
                        random -> Sql.of("s.fee_basis_points >= ?", random.nextInt(200, 245)),
                        random -> Sql.of(
                                "(s.country = ? OR s.category = ?)",
                                skewed(COUNTRIES, 1, random),
                                skewed(CATEGORIES, 2, random))));
    }

    private void declareAppPanels() {
        panel("statement", 22, """
                SELECT p.reference, p.made_at, CASE WHEN p.payer = ? THEN -p.cents ELSE p.cents END, p.state, coalesce(m.name, c.name)
                FROM payments p LEFT JOIN merchants m ON m.merchant_id = p.merchant_id
                LEFT JOIN accounts a ON a.iban = CASE WHEN p.payer = ? THEN p.payee ELSE p.payer END
                LEFT JOIN customers c ON c.customer_id = a.customer_id
                WHERE p.payer = ? OR p.payee = ? ORDER BY p.made_at DESC, p.reference LIMIT 40""", (random, _) -> {
            String iban = iban(activeAccount(random));
            return List.of(iban, iban, iban, iban);
        });
        panel("home_screen", 18, """
                SELECT c.name, a.iban, a.product, a.balance, latest.made_at, latest.cents,
                       (SELECT sum(p.cents) FROM payments p WHERE p.payer = a.iban AND p.state = 'authorised')
                FROM customers c JOIN accounts a ON a.customer_id = c.customer_id
                LEFT JOIN LATERAL (
                    SELECT p.made_at, p.cents FROM payments p WHERE p.payer = a.iban ORDER BY p.made_at DESC LIMIT 1) latest ON true
                WHERE c.customer_id = ? ORDER BY a.iban""", (random, _) -> List.of(customerId(owner(activeAccount(random)))));
        panel(
                "spending",
                14,
                """
                SELECT m.category, count(*), sum(p.cents * r.to_euro)
                FROM accounts a JOIN payments p ON p.payer = a.iban JOIN merchants m ON m.merchant_id = p.merchant_id
                JOIN exchange_rates r ON r.currency = p.currency AND p.made_at >= r.valid_from AND p.made_at < r.valid_until
                WHERE a.customer_id = ? AND p.made_at >= ? AND p.state <> 'declined' GROUP BY 1 ORDER BY 1""",
                (random, now) -> List.of(customerId(owner(activeAccount(random))), daysAgo(14, 45, random, now)));
        panel(
                "takings",
                12,
                """
                SELECT date_trunc('day', p.made_at), a.product, count(*), sum(p.cents), sum(p.cents * m.fee_basis_points),
                       sum(sum(p.cents)) OVER (PARTITION BY a.product ORDER BY date_trunc('day', p.made_at))
                FROM merchants m JOIN payments p ON p.merchant_id = m.merchant_id JOIN accounts a ON a.iban = p.payer
                WHERE m.merchant_id = ? AND p.made_at >= ? AND p.state <> 'declined'
                GROUP BY date_trunc('day', p.made_at), a.product ORDER BY 1, 2""",
                (random, now) ->
                        List.of(shuffled(skewed(merchants, 2.5, random), merchants), daysAgo(3, 14, random, now)));
        panel(
                "peers",
                5,
                """
                SELECT m.merchant_id, m.name, count(*) AS sales, percentile_cont(0.5) WITHIN GROUP (ORDER BY p.cents),
                       count(*) FILTER (WHERE p.state = 'declined')
                FROM merchants m JOIN payments p ON p.merchant_id = m.merchant_id
                WHERE m.category = ? AND m.country = ? AND p.made_at >= ? GROUP BY 1, 2 ORDER BY sales DESC, 1 LIMIT 20""",
                (random, now) -> List.of(
                        skewed(CATEGORIES, 2, random), skewed(COUNTRIES, 3, random), daysAgo(3, 10, random, now)));
    }

    private void declareAnalystsPanels() {
        panel("alert_queue", 9, """
                SELECT l.alert_id, l.score, p.cents, p.made_at, c.name, c.risk, m.name
                FROM alerts l JOIN payments p ON p.reference = l.reference JOIN accounts a ON a.iban = p.payer
                JOIN customers c ON c.customer_id = a.customer_id LEFT JOIN merchants m ON m.merchant_id = p.merchant_id
                WHERE l.verdict IS NULL AND l.rule = ? AND p.cents >= ? AND NOT a.frozen
                ORDER BY l.score DESC, l.alert_id LIMIT 25""", (random, _) -> List.of(skewed(RULES, 2, random), 1_000L << random.nextInt(6)));
        panel("money_trail", 6, """
                SELECT onward.payee, c.name, c.country, count(*), sum(onward.cents) AS received
                FROM accounts source JOIN payments sent ON sent.payer = source.iban
                JOIN payments onward ON onward.payer = sent.payee
                    AND onward.made_at BETWEEN sent.made_at AND sent.made_at + interval '7 days'
                JOIN accounts a ON a.iban = onward.payee JOIN customers c ON c.customer_id = a.customer_id
                WHERE source.customer_id = ? GROUP BY 1, 2, 3 ORDER BY received DESC, 1 LIMIT 20""", (random, _) -> List.of(customerId(owner(activeAccount(random)))));
        panel("branch_book", 6, """
                SELECT c.segment, a.product, count(DISTINCT c.customer_id), sum(a.balance), count(*) FILTER (WHERE a.balance < 0)
                FROM customers c JOIN accounts a ON a.customer_id = c.customer_id
                WHERE c.branch = ? GROUP BY ROLLUP (c.segment, a.product) ORDER BY 1 NULLS LAST, 2 NULLS LAST""", (random, _) -> List.of(branch(random)));
        // Where the cards of a day's victims had all been used before.
        panel("common_merchant", 3, """
                SELECT m.merchant_id, m.name, count(DISTINCT p.payer) AS victims
                FROM payments p JOIN merchants m ON m.merchant_id = p.merchant_id
                WHERE p.made_at >= ? AND p.made_at < ? AND p.payer IN (
                    SELECT f.payer FROM alerts l JOIN payments f ON f.reference = l.reference
                    WHERE l.verdict = 'fraud' AND l.raised_at >= ? AND l.raised_at < ?)
                GROUP BY 1, 2 ORDER BY victims DESC, 1 LIMIT 10""", (random, now) -> {
            LocalDateTime day = daysAgo(4, 20, random, now);
            return List.of(day.minusDays(21), day, day, day.plusDays(1));
        });
        panel("woken_accounts", 3, """
                SELECT p.reference, p.cents, c.name, c.branch
                FROM payments p JOIN accounts a ON a.iban = p.payer JOIN customers c ON c.customer_id = a.customer_id
                WHERE p.made_at >= ? AND p.made_at < ? AND p.cents >= ? AND NOT EXISTS (
                    SELECT 1 FROM payments earlier
                    WHERE earlier.payer = p.payer AND earlier.made_at < p.made_at AND earlier.made_at >= p.made_at - interval '20 days')
                ORDER BY p.cents DESC, p.reference LIMIT 50""", (random, now) -> {
            LocalDateTime end = daysAgo(0, 5, random, now);
            return List.of(end.minusHours(12), end, 50_000L << random.nextInt(3));
        });
        panel("corridors", 2, """
                SELECT sender.country, receiver.country, count(*), sum(p.cents), max(greatest(sender.risk, receiver.risk))
                FROM payments p JOIN accounts a ON a.iban = p.payer JOIN customers sender ON sender.customer_id = a.customer_id
                JOIN accounts b ON b.iban = p.payee JOIN customers receiver ON receiver.customer_id = b.customer_id
                WHERE p.made_at >= ? AND p.made_at < ? AND sender.country <> receiver.country GROUP BY 1, 2 ORDER BY 1, 2""", (random, now) -> {
            LocalDateTime end = daysAgo(0, 5, random, now);
            return List.of(end.minusHours(2), end);
        });
    }

    private boolean isByCard(Table.Row payment) {
        return draws("method", payment.number()).nextInt(3) > 0;
    }

    private int payer(int payment) {
        return activeAccount(draws("payer", payment));
    }

    /** The newest accounts are the most used. */
    private int activeAccount(RandomGenerator random) {
        return accounts - 1 - skewed(accounts, 1.5, random);
    }

    private int owner(int account) {
        return skewed(customers, 1.2, draws("owner", account));
    }

    private String branch(RandomGenerator random) {
        return word(skewed(branches, 1.4, random));
    }

    private static long customerId(int customer) {
        return 40_000_000L + customer * 13L;
    }

    private String iban(int account) {
        int number = shuffled(account, accounts);
        return "NL" + (10 + number % 89) + "EXMP" + (1_000_000_000L + number * 97L);
    }

    /** In no order, as a card network's references are. */
    private String reference(int payment) {
        return Long.toUnsignedString(draws("reference", payment).nextLong(), Character.MAX_RADIX);
    }
}
