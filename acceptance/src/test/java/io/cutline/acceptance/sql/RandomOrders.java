package io.cutline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.acceptance.Visibility;
import java.sql.SQLException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Orders with line items, which have taxes, and amounts of money: as nested documents in a cluster, and as flat tables in PostgreSQL. */
final class RandomOrders implements AutoCloseable {
    private static final String NESTED = """
            "paid": {"type": "nested", "properties": {"amount": {"type": "scaled_float", "scaling_factor": 100}}},
            "lines": {"type": "nested", "properties": {
              "sku": {"type": "keyword"}, "qty": {"type": "integer"}, "label": {"type": "text"},
              "weight": {"type": "double"}, "gift": {"type": "boolean"},
              "price": {"type": "scaled_float", "scaling_factor": 100},
              "tags": {"type": "keyword", "meta": {"array": "true"}},
              "taxes": {"type": "nested", "properties": {
                "code": {"type": "keyword"}, "rate": {"type": "scaled_float", "scaling_factor": 1000}}}}}""";

    /** PostgreSQL takes the documents apart by itself. */
    private static final String FLATTEN = """
            CREATE TABLE po AS SELECT _id, r.* FROM sources,
              jsonb_to_record(doc) AS r(vendor text, n int, note text, total numeric(30, 2));
            ALTER TABLE po ADD PRIMARY KEY (_id);
            CREATE TABLE "po.paid" AS SELECT _id, p::int AS _position, r.* FROM sources,
              jsonb_array_elements(doc -> 'paid') WITH ORDINALITY e(e, p), jsonb_to_record(e) AS r(amount numeric(30, 2));
            CREATE TABLE "po.lines" AS SELECT _id, p::int AS _position, r.* FROM sources,
              jsonb_path_query(doc, '$.lines[*] ? (@ != null)') WITH ORDINALITY e(e, p), jsonb_to_record(e)
              AS r(sku text, qty int, label text, weight float8, gift boolean, price numeric(30, 2), tags text[]);
            ALTER TABLE "po.lines" ADD PRIMARY KEY (_id, _position);
            CREATE TABLE "po.lines.taxes" AS SELECT _id, p::int AS "lines._position", q::int AS _position, r.* FROM sources,
              jsonb_path_query(doc, '$.lines[*] ? (@ != null)') WITH ORDINALITY e(e, p),
              jsonb_array_elements(e -> 'taxes') WITH ORDINALITY t(t, q), jsonb_to_record(t) AS r(code text, rate numeric(30, 3));
            ANALYZE po, "po.paid", "po.lines", "po.lines.taxes";
            """;

    private static final String DROP = "DROP TABLE IF EXISTS po, \"po.paid\", \"po.lines\", \"po.lines.taxes\";";
    static final int IDS = 150;

    private final Twins twins;
    private final Dice dice;

    /** Some are written before their nested fields are mapped. */
    RandomOrders(Twins twins, Dice dice, Layout layout) throws SQLException {
        this.twins = twins;
        this.dice = dice;
        twins.postgres().execute("CREATE TABLE sources (_id text, doc jsonb)");
        twins.rest()
                .put("/po", """
            {"settings": {"number_of_shards": %d, "max_terms_count": %d}, "mappings": {"properties": {
              "vendor": {"type": "keyword"}, "n": {"type": "integer"}, "note": {"type": "text"},
              "total": {"type": "scaled_float", "scaling_factor": 100}}}}""".formatted(layout.shards(), layout.maxTerms()))
                .require();
        write(IDS / 3);
        twins.rest().put("/po/_mapping", "{\"properties\": {" + NESTED + "}}").require();
        write(IDS);
    }

    /** Adds, replaces and deletes some. */
    void write(int count) throws SQLException {
        StringBuilder bulk = new StringBuilder();
        StringBuilder script = new StringBuilder(DROP);
        for (int i = 0; i < count; i++) {
            int id = dice.below(IDS);
            script.append("DELETE FROM sources WHERE _id = '%d';".formatted(id));
            if (dice.percent(10)) {
                bulk.append("{\"delete\": {\"_index\": \"po\", \"_id\": \"%d\"}}\n".formatted(id));
            } else {
                String order = order().replace('\'', '"');
                bulk.append("{\"index\": {\"_index\": \"po\", \"_id\": \"%d\"}}\n%s\n".formatted(id, order));
                script.append("INSERT INTO sources VALUES ('%d', '%s');".formatted(id, order));
            }
        }
        JsonNode reply = twins.rest().post("/_bulk", bulk.toString()).require();
        assertThat(reply.findValues("error")).isEmpty();
        Visibility.awaitOf(twins.rest(), "po");
        twins.postgres().execute(script + FLATTEN);
    }

    private String order() {
        return object(
                "'vendor': 'v" + dice.below(8) + "'",
                "'n': " + dice.below(6),
                "'note': '" + dice.pick("rush", "rush order", "plain") + "'",
                "'total': " + money(),
                "'paid': " + several(() -> object("'amount': " + money())),
                "'lines': " + (dice.percent(10) ? line() : several(() -> dice.percent(5) ? "null" : line())));
    }

    private String line() {
        return object(
                "'sku': " + (dice.percent(5) ? "null" : "'s" + dice.below(12) + "'"),
                "'qty': " + dice.below(6),
                "'label': '" + dice.pick("red bolt", "red nut", "washer") + "'",
                "'weight': " + dice.below(9) / 4.0,
                "'gift': " + dice.percent(30),
                "'price': " + money(),
                "'tags': " + several(() -> dice.pick("'a'", "'b'", "'c'")),
                "'taxes': "
                        + several(() -> object("'code': 't" + dice.below(3) + "'", "'rate': 0." + dice.below(300))));
    }

    private String money() {
        return dice.percent(60)
                ? dice.below(4) + dice.pick("", ".5", ".10", ".99")
                : dice.pick(
                        "0.1",
                        "-2.50",
                        "1.005",
                        "-0.005",
                        "'19.99'",
                        "1e2",
                        "92233720368547758.07",
                        "-92233720368547758.08");
    }

    private String object(String... members) {
        return Stream.of(members).filter(_ -> dice.percent(88)).collect(Collectors.joining(", ", "{", "}"));
    }

    private String several(Supplier<String> element) {
        return Stream.generate(element).limit(dice.below(5)).collect(Collectors.joining(", ", "[", "]"));
    }

    @Override
    public void close() throws SQLException {
        twins.postgres().execute(DROP + "DROP TABLE sources");
        twins.rest().delete("/po").require();
    }
}
