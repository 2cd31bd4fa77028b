package io.cutline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.Processes;
import io.cutline.tools.client.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BenchTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "9  | --duration 8 --join-rate 25 --query latest,spend,top,buyer,search,threeway,idle,export,aggregate",
                "12 | --duration 16 --join-rate 6 --wide --unkind --seed 1"
            })
    void everyAnswerOfAShortRunIsRight(int kinds, String mix, @TempDir Path dir) throws Exception {
        Path report = dir.resolve("report.json");
        String options = "bench --profile small --heap 768m --warmup 0 --connections 30 --write-rate 1000 " + mix;
        List<String> command = Processes.cutline(options.split(" "));
        command.addAll(List.of("--json", report.toString()));

        try (var bench = new Program(command, dir)) {
            assertThat(bench.awaitExit()).as(bench::output).isZero();
            assertThat(bench.output().lines().toList().getLast())
                    .matches("RESULT profile=small .* join_p99_ms=[0-9.]+");
            JsonNode json = Json.parse(Files.readString(report));
            assertThat(json.required("errors")).as(bench::output).isEmpty();
            JsonNode checked = json.at("/verdict/checked_by_kind");
            assertThat(checked).hasSize(kinds);
            assertThat(checked.valueStream().mapToInt(JsonNode::asInt).sum())
                    .isEqualTo(json.at("/timed/joins/count").asInt());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rides --join-rate 20",
                "helpdesk --join-rate 20",
                "rides --wide --join-rate 4",
                "helpdesk --wide --join-rate 4",
                "bank --wide --join-rate 4"
            })
    void theOtherSchemasGetRightAnswersAndNoErrors(String workload, @TempDir Path dir) throws Exception {
        String options =
                "bench " + workload + " --nodes 1 --replicas 0 --scale 0.02 --heap 768m --warmup 0 --duration 3"
                        + " --connections 10 --write-rate 1000";
        try (var bench = new Program(Processes.cutline(options.split(" ")), dir)) {
            assertThat(bench.awaitExit()).as(bench::output).isZero();
            assertThat(bench.output()).contains("RESULT", ": 0 wrong").doesNotContain("failed like");
        }
    }
}
