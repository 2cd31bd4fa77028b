package io.cutline.server.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireLevel;
import io.cutline.core.wire.WireOut;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the product's encoded types to docs/internals/schema.txt. {@code bin/schema} runs this to bring that file up to date. */
class SchemaTest {
    private static final Path FILE = Path.of("../docs/internals/schema.txt");
    /**
     * Another mode rewrites the file, which saves editing it by hand and is nothing to measure. It is off so that a
     * type cannot change unnoticed. Turn it on, through {@code bin/schema}, when one is meant to. See
     * journal/tagged-encodings.md.
     */
    private static final String MODE = System.getProperty("schema", "check");

    private static final String HEADING =
            "# Every type in messages, logs and files. Written by bin/schema: see encoding.md. The order of lines means nothing.";

    @Test
    void theProductKeepsToItsRecordedSchema() throws Exception {
        CodecUses uses = new CodecUses();
        assertThat(uses.calls).containsKeys("discovery.greet", "raft.append", "join.scan");
        Schema schema = new Schema(uses.types, uses.calls);
        assertNone(schema.faults, "These types cannot be encoded.");

        SortedSet<Schema.Line> recorded = new TreeSet<>(Schema.Line.ORDER);
        if (!MODE.equals("replace")) {
            Files.readAllLines(FILE).stream()
                    .filter(line -> !line.startsWith("#"))
                    .forEach(line -> recorded.add(Schema.Line.parse(line)));
        }
        assertNone(schema.conflictsWith(recorded), """
                These changes give old bytes a new meaning.
                - A new constant or case needs a @Tag that its type has never used, and a new field needs @Added.
                - If you only renamed something, rename it in docs/internals/schema.txt too.
                - A handwritten codec may write more only where WireLevel.allows a new level. Then put its new line there by hand.
                - If the break is meant, run `bin/schema --replace`. Unless no release has had those lines, also raise
                  WIRE_VERSION and both wire levels, which costs users a full stop.""");

        if (!MODE.equals("replace")) {
            assertNone(
                    schema.newWithoutLevel(recorded),
                    "An older build would be sent these. Give each, or its type, @Since(%d), or the next level if a release has had that."
                            .formatted(WireLevel.NEWEST));
        }
        Schema.Line level = new Schema.Line("wire", "level", WireLevel.NEWEST, "is recorded");
        schema.lines.add(level);
        List<Schema.Line> fresh =
                schema.lines.stream().filter(line -> !recorded.contains(line)).toList();
        if (MODE.equals("append") && recorded.contains(level)) {
            assertNone(fresh, """
                    Builds of this level may be running without these. Raise WireLevel.NEWEST and give them that level.
                    If no release has had this level, run `bin/schema --amend`.""");
        }

        if (MODE.equals("check")) {
            assertNone(
                    fresh,
                    "These are new, and compatible. Run `bin/schema` to add them to docs/internals/schema.txt, and commit that.");
        } else {
            recorded.addAll(schema.lines);
            Files.write(
                    FILE,
                    Stream.concat(Stream.of(HEADING), recorded.stream().map(Schema.Line::toString))
                            .toList());
        }
    }

    private static void assertNone(List<?> findings, String advice) {
        if (!findings.isEmpty()) {
            throw new AssertionError(advice + "\n\n"
                    + String.join("\n", findings.stream().map(String::valueOf).toList()) + "\n");
        }
    }

    enum Function {
        @Tag(2)
        LENGTH,
        @Tag(0)
        LOWER
    }

    record Call(
            Function function,
            long from,
            long to,
            @Added(tag = 0) String zone) {}

    /** Against a record in which {@code now} read {@code before}. */
    private static List<String> conflictsIf(String now, String... before) {
        Schema schema = new Schema(List.of(Call.class), Map.of());
        Schema.Line changed = schema.lines.stream()
                .filter(line -> line.toString().endsWith(now))
                .findFirst()
                .orElseThrow();
        return schema.conflictsWith(Stream.concat(
                        schema.lines.stream().filter(line -> !line.equals(changed)),
                        Stream.of(before).map(line -> Schema.Line.parse(changed.owner() + " " + line)))
                .toList());
    }

    @Test
    void newTagsAddedFieldsAndRetiredTagsAreCompatible() {
        assertThat(conflictsIf("tag 2 LENGTH")).isEmpty();
        assertThat(conflictsIf("added 0 zone String")).isEmpty();
        assertThat(conflictsIf("tag 2 LENGTH", "tag 1 UPPER")).isEmpty();
    }

    @Test
    void aReusedOrMovedTagIsAConflict() {
        assertThat(conflictsIf("tag 2 LENGTH", "tag 2 UPPER")).hasSize(1);
        assertThat(conflictsIf("tag 2 LENGTH", "tag 1 LENGTH")).hasSize(1);
        assertThat(conflictsIf("added 0 zone String", "added 0 hint String")).hasSize(1);
    }

    @Test
    void aReorderedRetypedRemovedOrUnmarkedFieldIsAConflict() {
        assertThat(conflictsIf("field 1 from long", "field 1 to long")).isNotEmpty();
        assertThat(conflictsIf("field 1 from long", "field 1 from double")).hasSize(1);
        assertThat(conflictsIf("fields 3 in all", "fields 4 in all")).hasSize(1);
        assertThat(conflictsIf("fields 3 in all", "fields 2 in all")).hasSize(1);
    }

    @Since(WireLevel.NEWEST)
    record Question(long about) {}

    enum Mood {
        @Tag(0)
        FORGOTTEN,
        @Tag(1)
        @Since(WireLevel.NEWEST)
        MARKED
    }

    sealed interface Grown {
        @Tag(0)
        record Forgotten(
                Mood mood,
                @Added(tag = 0, skippable = true) int hint,
                @Added(tag = 1) @Since(WireLevel.NEWEST) int marked)
                implements Grown {}

        @Tag(1)
        @Since(WireLevel.NEWEST)
        record Marked(long field) implements Grown {}
    }

    @Test
    void whateverIsNewNeedsTheNewestLevel() {
        Map<String, List<Class<?>>> calls =
                Map.of("forgotten", List.of(Long.class, Long.class), "marked", List.of(Question.class, Long.class));
        Schema schema = new Schema(List.of(Grown.class), calls);
        assertThat(schema.newWithoutLevel(List.of()))
                .map(line -> line.toString().replace(getClass().getName() + ".", ""))
                .containsExactlyInAnyOrder(
                        "forgotten call 0 Long -> Long",
                        "Grown tag 0 Grown.Forgotten",
                        "Grown.Forgotten field 0 mood Mood",
                        "Grown.Forgotten fields 1 in all",
                        "Grown.Forgotten added 0 hint int skippable",
                        "Mood tag 0 FORGOTTEN");
        assertThat(schema.newWithoutLevel(schema.lines)).isEmpty();
    }

    record ByHand(List<String> words) {
        public static final Codec<ByHand> CODEC = new Codec<>() {
            @Override
            public void write(WireOut out, ByHand value) {
                out.writeCount(value.words.size());
                value.writeWords(out);
            }

            @Override
            public ByHand read(WireIn in) {
                return new ByHand(
                        Stream.generate(in::readString).limit(in.readCount()).toList());
            }
        };

        private void writeWords(WireOut out) {
            words.forEach(out::writeString);
        }
    }

    @Test
    void aHandwrittenCodecIsRecordedByWhatItWrites() {
        assertThat(new Schema(List.of(ByHand.class), Map.of()).lines)
                .map(Schema.Line::meaning)
                .containsExactly("Count String");
    }

    enum Untagged {
        ONLY
    }

    sealed interface Twins {
        @Tag(1)
        record First(List<Untagged> inside) implements Twins {}

        @Tag(1)
        record Second() implements Twins {}
    }

    @Test
    void missingAndDuplicateTagsAreFoundAtAnyDepth() {
        assertThat(new Schema(List.of(Twins.class), Map.of()).faults)
                .satisfiesExactly(
                        first -> assertThat(first).contains("both have tag 1"),
                        second -> assertThat(second).contains("ONLY needs a @Tag"));
    }
}
