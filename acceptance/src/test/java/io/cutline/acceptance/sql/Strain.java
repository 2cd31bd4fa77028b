package io.cutline.acceptance.sql;

import com.google.common.collect.ImmutableMap;
import java.util.Map;

/** Settings that make small tables take the paths of large ones. No answer may depend on them. */
enum Strain {
    NONE,
    /** Nearly every table, aggregation and sort goes to disk. There are no projections. */
    SPILLING,
    /** A build side of two rows is divided among nodes. Every scan that could use a projection does. */
    DIVIDED,
    /** Both, with room enough that one query mixes tables in memory and on disk, and with scans that go through relays. Projections and dictionaries come and go. */
    MIXED,
    /** As {@link #DIVIDED}, while {@code -Dknobs.seed} shrinks thresholds, and forces declines, drains, pauses and spills. */
    TUNED;

    Map<String, String> properties() {
        return switch (this) {
            case NONE -> Map.of();
            case SPILLING ->
                Map.of("cutline.spill_above", "256", "cutline.projections", "off", "cutline.key_numbers", "off");
            case DIVIDED -> Map.of("cutline.task_rows", "1", "cutline.projections", "on", "cutline.key_numbers", "on");
            case TUNED ->
                ImmutableMap.<String, String>builder()
                        .putAll(DIVIDED.properties())
                        .put("tests.knob_seed", System.getProperty("knobs.seed", "1"))
                        .buildOrThrow();
            case MIXED ->
                Map.of(
                        "cutline.spill_above",
                        "16384",
                        "cutline.task_rows",
                        "8",
                        "cutline.tree_above",
                        "1",
                        "cutline.fan_out",
                        "2",
                        "cutline.projections",
                        "random",
                        "cutline.key_numbers",
                        "random");
        };
    }

    /** Under strain, every other client sends all its keys as filters. */
    String dynamicFilterMode(int client) {
        return this != NONE && client % 2 == 0 ? "filter" : "auto";
    }
}
