package io.cutline.core.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
    private static NodeSettings given(String key, String value) {
        return new NodeSettings(Map.of(key, value, "cutline.home", "/opt", "java.home", "/jdk"), 1_000_000, 4);
    }

    @Test
    void theManualListsEverySettingAsItIs() throws IOException {
        List<String> rows = Arrays.stream(NodeSetting.values())
                .map(setting -> "| `%s` | %s | %s | %s |"
                        .formatted(setting.key(), setting.type(), setting.defaultInWords(), setting.meaning()))
                .toList();
        List<String> written = Files.readAllLines(Path.of("../docs/operating/operations.md")).stream()
                .dropWhile(line -> !line.startsWith("| setting | type |"))
                .skip(2)
                .takeWhile(line -> line.startsWith("|"))
                .toList();
        assertThat(written)
                .withFailMessage("the table in docs/operating/operations.md should be:%n%s", String.join("\n", rows))
                .isEqualTo(rows);
    }

    @Test
    void aDefaultFollowsWhatItDependsOn() {
        NodeSettings settings = given("cutline.query_memory", "4KB");
        settings.rejectUnknown();
        assertThat(settings.get(NodeSetting.SPILL_ABOVE)).isEqualTo(3072);
        assertThat(settings.get(NodeSetting.CORES)).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"500, 275", "1000, 550", "1500, 988", "2000, 1400", "8000, 5600"})
    void aSmallHeapKeepsMoreSlack(long heapMegabytes, long poolMegabytes) {
        NodeSettings settings = new NodeSettings(Map.of(), heapMegabytes << 20, 4);
        assertThat(settings.get(NodeSetting.MEMORY)).isEqualTo(poolMegabytes << 20);
    }

    @Test
    void whatIsPrintedCanBeGiven() {
        NodeSettings usual = given("user.name", "x");
        for (NodeSetting setting : NodeSetting.values()) {
            assertThat(given(setting.key(), usual.print(setting)).get(setting)).isEqualTo(usual.get(setting));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "cutline.query_memory, 2 gigs",
        "cutline.query_memory, -1",
        "cutline.query_memory, 999999999999999gb",
        "cutline.memory, 101%",
        "cutline.cores, 0",
        "cutline.cores, 3000000000",
        "cutline.slow_query, 5",
        "cutline.querry_memory, 1"
    })
    void aMistakeIsRefusedByName(String key, String value) {
        assertThatThrownBy(() -> given(key, value).rejectUnknown())
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(key);
    }
}
