package io.cutline.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DatasetTest {
    private static final long SEED = 7;
    private static final int DOMAIN = 0;

    private final Dataset standard = new Dataset(Profile.STANDARD, SEED);

    @Test
    void aDocumentDependsOnItsSeedAndIdAlone() {
        Write order = standard.document(Table.ORDERS, 12);
        assertThat(new Dataset(Profile.STANDARD, SEED).document(Table.ORDERS, 12))
                .isEqualTo(order);
        assertThat(new Dataset(Profile.STANDARD, SEED + 1).document(Table.ORDERS, 12))
                .isNotEqualTo(order);
    }

    @Test
    void companyNamesAllDifferAndChangeNoOtherField() {
        var plain = new Dataset(Profile.SMALL, SEED);
        List<String> names = sources(plain.withCompanyNames(), Table.SUPPLIERS, 1).stream()
                .map(supplier -> supplier.get("name").asText())
                .toList();
        assertThat(names).doesNotHaveDuplicates().allMatch(name -> name.matches("[A-Z][a-z]+ [A-Z][a-z]+"));
        Dataset named = plain.withCompanyNames();
        for (int id = 0; id < names.size(); id++) {
            assertThat(named.document(Table.SUPPLIERS, id))
                    .isEqualTo(plain.document(Table.SUPPLIERS, id).with("name", names.get(id)));
        }
    }

    @Test
    void suppliersHaveTheStatedShares() {
        List<JsonNode> suppliers = sources(standard, Table.SUPPLIERS, 1);
        Map<String, Long> owners = suppliers.stream()
                .filter(s -> s.has("domain"))
                .collect(Collectors.groupingBy(s -> s.get("domain").asText(), Collectors.counting()));
        assertShare(suppliers, s -> !s.has("domain"), 0.005);
        assertShare(
                suppliers, s -> s.has("domain") && owners.get(s.get("domain").asText()) > 1, 0.02);
        assertShare(suppliers, s -> s.get("country").asText().equals("DE"), 0.11);
        assertShare(suppliers, s -> s.get("rating").asDouble() >= 4, 0.3);
        assertShare(suppliers, s -> s.get("verified").asBoolean(), 0.5);
        assertThat(owners.keySet()).allMatch(domain -> domain.length() >= 12 && domain.length() <= 40);
    }

    @Test
    void ordersHaveTheStatedShares() {
        Set<String> domains = sources(standard, Table.SUPPLIERS, 1).stream()
                .map(s -> s.path("domain").asText())
                .collect(Collectors.toSet());
        List<JsonNode> orders = sources(standard, Table.ORDERS, 20);
        long yearAgo = Dataset.NOW_MILLIS - Duration.ofDays(365).toMillis();
        assertShare(orders, o -> !o.has("domain"), 0.005);
        assertShare(orders, o -> !domains.contains(o.path("domain").asText()), 0.01);
        assertShare(orders, o -> o.get("status").asText().equals("open"), 0.1);
        assertShare(orders, o -> o.get("created_at").asLong() >= yearAgo, 0.5);
    }

    @Test
    void theExplosionHasExactlyTwoMillionKeysThatOwnThreePercentOfTheOrders() {
        var data = new Dataset(Profile.EXPLOSION, SEED);
        Set<Object> keys = LongStream.range(0, Profile.EXPLOSION.documents(Table.SUPPLIERS))
                .parallel()
                .mapToObj(id -> data.document(Table.SUPPLIERS, id).values())
                .filter(supplier -> supplier.get(2).equals("DE") && (double) supplier.get(3) >= 4)
                .map(supplier -> supplier.get(DOMAIN))
                .collect(Collectors.toSet());
        assertThat(keys.size()).isEqualTo(2_000_000);
        assertShare(
                sources(data, Table.ORDERS, 200),
                o -> keys.contains(o.path("domain").asText()),
                0.03);
    }

    @Test
    void theLastOfFourBillionOrdersAreTheNewestAndAllDomainsHaveTheirNumbers() {
        var data = new Dataset(Profile.FULL, SEED);
        List<JsonNode> orders = sources(data, Table.ORDERS, 20_011);
        long yearAgo = Dataset.NOW_MILLIS - Duration.ofDays(365).toMillis();
        assertShare(
                orders.subList(orders.size() / 2, orders.size()),
                o -> o.get("created_at").asLong() >= yearAgo,
                1);
        assertShare(orders, o -> o.get("created_at").asLong() >= yearAgo, 0.5);
        for (Table table : List.of(Table.ORDERS, Table.SUPPLIERS)) {
            long end = Profile.FULL.documents(table);
            for (long id = end - 1_000; id < end + 1_000; id++) {
                assertThat(data.domainNumber(
                                (String) data.document(table, id).values().get(DOMAIN)))
                        .isEqualTo(Math.max(-1, data.domainNumber(table, id)));
            }
        }
    }

    @Test
    void ranksBeyondTheTableAreDrawnAsIfItHeldThem() {
        int ranks = 1_000_000;
        var zipf = new Zipf(ranks, 0.9);
        Weighted table = Weighted.zipf(ranks, 0.9);
        var one = new SplittableRandom(SEED);
        var other = new SplittableRandom(SEED);
        assertThat(LongStream.range(0, 100_000)
                        .filter(_ -> zipf.draw(one) != table.draw(other))
                        .count())
                .isLessThan(10);
    }

    private static List<JsonNode> sources(Dataset data, Table table, int step) {
        return LongStream.range(0, data.profile().documents(table) / step)
                .mapToObj(i -> Json.parse(data.document(table, i * step).source()))
                .toList();
    }

    private static void assertShare(List<JsonNode> documents, Predicate<JsonNode> which, double share) {
        assertThat((double) documents.stream().filter(which).count() / documents.size())
                .isCloseTo(share, withinPercentage(10));
    }
}
