package io.cutline.server.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.cutline.server.net.Budget;
import io.cutline.shard.Write;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkParserTest {
    private static final String GOOD = "{\"delete\":{\"_id\":\"next\"}}\n";

    @Test
    void sourcesAreSlicedAndNotParsed() {
        assertThat(parse("""
                {"index":{"_index":"a","_id":7}}\r
                not even JSON\r

                {"update":{"_id":"u","if_seq_no":3,"if_primary_term":"2"}}
                { "doc" : {"s":"}é","n":{"x":1.10}} }
                {"update":{"_id":"v"}}
                {"upsert":{"b":2},"doc":{}}
                {"update":{"_id":"w"}}
                {"doc_as_upsert":true,"doc":{"c":3}}"""))
                .containsExactly(
                        "a/7 index not even JSON",
                        "default/u update {\"s\":\"}é\",\"n\":{\"x\":1.10}} or nothing if Optional[Expected[seqNo=3, term=2]]",
                        "default/v update {} or {\"b\":2} if Optional.empty",
                        "default/w update {\"c\":3} or {\"c\":3} if Optional.empty");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"index\":{\"_id\":\"\"}}\n{}",
                "{\"index\":{\"_id\":\"\\ud800\"}}\n{}",
                "{\"index\":{\"_id\":[1]}}\n{}",
                "{\"index\":{\"_id\":\"1\",\"pipeline\":\"p\"}}\n{}",
                "{\"index\":{\"_id\":\"1\",\"routing\":\"r\"}}\n{}",
                "{\"index\":{\"_id\":\"1\",\"if_seq_no\":1}}\n{}",
                "{\"index\":{\"_id\":\"1\"\n{\"delete\":{\"_id\":\"a source that looks like an action\"}}",
                "{\"index\":{},\"delete\":{}}\n{}",
                "{\"index\":{}}\n",
                "{\"create\":{\"_id\":\"1\",\"if_seq_no\":1,\"if_primary_term\":1}}\n{}",
                "{\"delete\":{}}",
                "{\"delete\":7}",
                "{\"update\":{\"_id\":\"1\"}}\n{\"script\":\"x\"}",
                "{\"update\":{\"_id\":\"1\"}}\n{\"doc\":[]}",
                "{\"update\":{\"_id\":\"1\"}}\n{\"doc\":{\"a\":",
                "{\"update\":{\"_id\":\"1\"}}\n{\"doc\":{}} {}",
                "{\"update\":{\"_id\":\"1\"}}\n{\"doc\":{},\"doc\":{}}",
                "{\"update\":{\"_id\":\"1\"}}\n{}"
            })
    void aBadItemFailsAlone(String item) {
        assertThat(parse(GOOD + item + "\n" + GOOD))
                .containsExactly("default/next delete", "400", "default/next delete");
    }

    @Test
    void oversizedIdsAndDocumentsFailAlone() {
        String longId = "{\"delete\":{\"_id\":\"" + "é".repeat(257) + "\"}}\n";
        String hugeDocument = "{\"index\":{}}\n" + " ".repeat(Action.MAX_DOCUMENT_BYTES) + "{}\n";
        assertThat(parse(longId + hugeDocument + GOOD)).containsExactly("400", "413", "default/next delete");
    }

    @ParameterizedTest
    @ValueSource(strings = {"garbage", "{}", "[]", "{\"upsert\":{}}"})
    void aLineThatNamesNoActionRefusesTheRequest(String line) {
        assertThatThrownBy(() -> parse(GOOD + line + "\n" + GOOD))
                .hasMessageStartingWith("line 2 should name an action");
    }

    @Test
    void theKeysOfAnUpdateAndTheValuesOfAnActionAreNotKept() {
        String keys =
                IntStream.range(0, 500_000).mapToObj(i -> "\"" + i + "\":0").collect(Collectors.joining(","));
        for (String item : List.of(
                "{\"update\":{\"_id\":\"1\"}}\n{\"doc\":{" + keys + "}}\n",
                "{\"delete\":{\"_id\":\"€" + "x".repeat(5 << 20) + "\"}}\n")) {
            byte[] body = item.getBytes(StandardCharsets.UTF_8);
            ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            parse(GOOD);
            long before = threads.getCurrentThreadAllocatedBytes();
            BulkParser.parse(body, "default", new Budget(1 << 20).newShare(), (_, _) -> {});
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8L * body.length);
        }
    }

    @Test
    void anUpdatesKeysAreNotKeptWhileItIsSkipped() {
        // Were they, this duplicate would be found here. It is the shard that refuses it.
        String update = "{\"update\":{\"_id\":\"1\"}}\n{\"doc\":{\"a\":{\"b\":1,\"b\":2}}%s}\n";
        assertThat(parse(update.formatted(""))).doesNotContain("400");
        assertThat(parse(update.formatted(",\"doc\":{}"))).containsExactly("400");
    }

    /** The parser learns the shapes of a body's lines, and none from a body of one item. */
    @Test
    void anItemAmongItsLikeIsReadAsItIsAlone() {
        List<String> forms = List.of(
                "{\"index\":{\"_id\":\"ID\"}}\n{}",
                "{\"index\":{\"_id\":\"ID\"}}\n\r",
                "{\"index\":{\"_id\":\"ID\",\"routing\":\"r\"}}\n{}",
                "{\"create\":{\"_index\":\"a\", \"_id\" : \"ID\"}}\r\n{}",
                "{\"delete\":{\"_id\":\"ID\",\"_index\":\"b\"}}",
                "{\"delete\":{\"_id\":7}}ID",
                "{\"delete\":{\"\\u005fid\":\"8\"}}ID",
                "{\"update\":{\"_id\":\"ID\",\"if_seq_no\":3,\"if_primary_term\":2}}\n{\"doc\":{}}");
        List<String> ids = List.of("", "1", "x y", "é", "\\u0041", "a\\\"b", "a\"b", "a\\", "\t", "z".repeat(513));
        var random = new SplittableRandom(1);
        for (int body = 0; body < 40; body++) {
            List<String> items = random.ints(150, 0, forms.size())
                    .mapToObj(form -> forms.get(form).replace("ID", ids.get(random.nextInt(ids.size()))) + "\n")
                    .toList();
            assertThat(parse(String.join("", items)))
                    .isEqualTo(
                            items.stream().flatMap(item -> parse(item).stream()).toList());
        }
    }

    @Test
    void itemsWithoutIdsEachGetTheirOwn() {
        byte[] body = "{\"index\":{}}\n{}\n".repeat(50).getBytes(StandardCharsets.UTF_8);
        assertThat(describe(BulkParser.parse(body, "default", new Budget(1 << 20).newShare(), (_, _) -> {})))
                .hasSize(50)
                .doesNotHaveDuplicates();
    }

    /** Slices must give the same. */
    private static List<String> parse(String body) {
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        List<String> whole = describe(BulkParser.parse(bytes, "default", new Budget(1 << 20).newShare(), (_, _) -> {}));
        var slices = new BulkSlices(new ByteArrayInputStream(bytes), "default", 300, _ -> {});
        assertThat(Stream.generate(() -> describe(slices.next((_, _) -> {})))
                        .takeWhile(slice -> !slice.isEmpty())
                        .flatMap(List::stream)
                        .toList())
                .isEqualTo(whole);
        return whole;
    }

    private static List<String> describe(List<BulkItem> items) {
        return items.stream()
                .map(item -> switch (item) {
                    case BulkItem.Valid valid ->
                        valid.index() + "/" + valid.write().id() + " " + describe(valid);
                    case BulkItem.Invalid invalid ->
                        Integer.toString(invalid.failure().code().httpStatus());
                })
                .toList();
    }

    private static String describe(BulkItem.Valid item) {
        return switch (item.write()) {
            case Write.Index index -> "index " + text(index.source());
            case Write.Update update ->
                "update %s or %s if %s"
                        .formatted(
                                text(update.doc()),
                                update.upsert().map(BulkParserTest::text).orElse("nothing"),
                                update.expected());
            case Write.Create _, Write.Delete _ -> item.action().label();
            default -> throw new AssertionError(item);
        };
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
