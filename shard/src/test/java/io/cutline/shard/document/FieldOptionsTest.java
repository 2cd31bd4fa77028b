package io.cutline.shard.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.SqlArray;
import io.cutline.shard.Write;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Coercions, options, arrays and dynamic fields. Sources here use single quotes for double ones. */
class FieldOptionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            LONG          ; ;                          '5'                 ; 5
            LONG          ; ;                          '-5.9'              ; -5
            LONG          ; ;                          1e-999999999        ; 0
            LONG          ; ;                          '1e999999999'       ; refused
            LONG          ; ;                          ''                  ; null
            LONG          ; ;                          true                ; refused
            LONG          ; ;                          [5]                 ; refused
            BYTE          ; ;                          128                 ; refused
            UNSIGNED_LONG ; ;                          -1                  ; refused
            FLOAT         ; ;                          '0.1'               ; 0.1
            FLOAT         ; ;                          1e39                ; refused
            DOUBLE        ; ;                          'NaN'               ; refused
            SCALED_FLOAT  ; SCALING_FACTOR=100;        1.236               ; 1.24
            KEYWORD       ; ;                          5.10                ; 5.10
            KEYWORD       ; IGNORE_ABOVE=3;            'four'              ; null
            KEYWORD       ; NULL_VALUE="none";         null                ; none
            BOOLEAN       ; ;                          'true'              ; true
            BOOLEAN       ; ;                          'yes'               ; refused
            IP            ; ;                          '::1'               ; ::1
            IP            ; ;                          '10.1'              ; refused
            INTEGER       ; IGNORE_MALFORMED=;         'many'              ; null
            INTEGER       ; IGNORE_MALFORMED=;         [1]                 ; refused
            LONG          ; ARRAY=;                    7                   ; [7]
            LONG          ; ARRAY=;                    []                  ; []
            LONG          ; ARRAY=;                    null                ; null
            LONG          ; ARRAY=;                    [2,null,['1',2]]    ; [2, 1, 2]
            LONG          ; ARRAY=;                    [1,{}]              ; refused
            DATE          ; ;                          '1700000000000'     ; 2023-11-14T22:13:20Z
            DATE          ; ;                          '2024-03'           ; 2024-03-01T00:00:00Z
            DATE          ; FORMAT=epoch_second;       1700000000.5        ; 2023-11-14T22:13:20.500Z
            DATE          ; FORMAT=dd.MM.yyyy||date;   '29.02.2024'        ; 2024-02-29T00:00:00Z
            DATE          ; FORMAT=dd.MM.yyyy||date;   '30.02.2024'        ; refused
            DATE          ; FORMAT=yyyyMMdd;           20240229            ; 2024-02-29T00:00:00Z
            DATE          ; FORMAT=yyyy-MM-dd hh:mm;   '2024-01-01 03:00'  ; refused
            DATE_NANOS    ; ; '2024-01-01T00:00:00.123456789Z'             ; 2024-01-01T00:00:00.123456Z
            """)
    void readsAValue(FieldType type, String option, String value, String expected) {
        DocumentParser parser = new DocumentParser(new Mapping(List.of(field("f", type, option))));
        byte[] source = json("{'f':" + value + "}");
        if (expected.equals("refused")) {
            assertRefused(parser, source, ErrorCode.BAD_DOCUMENT);
            return;
        }
        Object stored = parser.parse(source)[0];
        Object read = DocumentParser.readerOf(
                        parser.mapping().fields().getFirst().column())
                .apply(source);
        assertSameButForElements(read, stored, value);
        boolean date = type == FieldType.DATE || type == FieldType.DATE_NANOS;
        assertThat(String.valueOf(date ? Instant.EPOCH.plus((Long) read, ChronoUnit.MICROS) : read))
                .isEqualTo(expected);
    }

    /** Rows from before a field was mapped are read with that field alone, and must give what a write would have stored. */
    @Test
    void aFieldHasTheSameValueAloneAsAmongOthers() {
        Mapping mapping = new Mapping(List.of(
                field("a", FieldType.TEXT, null),
                field("a.n", FieldType.LONG, "SUB_FIELD="),
                field("b", FieldType.LONG, "ARRAY="),
                field("c.a", FieldType.KEYWORD, "ARRAY="),
                field("c.b", FieldType.BOOLEAN, null),
                field("c.c.a", FieldType.LONG, "ARRAY=")));
        Random random = new Random(1);
        int[] present = new int[mapping.fields().size()];
        for (int i = 0; i < 20_000; i++) {
            String source = object(random, 4);
            Object[] together = new DocumentParser(mapping).parseStored(json(source));
            for (int at = 0; at < together.length; at++) {
                Object alone = DocumentParser.readerOf(mapping.fields().get(at).column())
                        .apply(json(source));
                assertSameButForElements(alone, together[at], source);
                present[at] += alone == null ? 0 : 1;
            }
        }
        assertThat(present).doesNotContain(0);
    }

    private static void assertSameButForElements(Object read, Object stored, String source) {
        if (read instanceof SqlArray) {
            assertThat(stored).as(source).isInstanceOf(SqlArray.class);
        } else {
            assertThat(stored).as(source).isEqualTo(read);
        }
    }

    @Test
    void anArrayOfObjectsIsRefusedOnlyIfItHoldsASingleValuedField() {
        DocumentParser parser = new DocumentParser(
                new Mapping(List.of(field("o.many", FieldType.LONG, "ARRAY="), field("o.one", FieldType.LONG, null))));
        parser.parse(json("{'o':[{'many':1},{'many':2}]}"));
        assertRefused(parser, json("{'o':[{'one':1}]}"), ErrorCode.BAD_DOCUMENT);
        assertRefused(parser, json("{'o':{'many':[" + "1,".repeat(100_000) + "1]}}"), ErrorCode.BAD_DOCUMENT);
    }

    private static String object(Random random, int depth) {
        return Stream.of("a", "b", "c", "a.n", "c.a", "c.c")
                .filter(_ -> random.nextInt(3) == 0)
                .map(key -> "'" + key + "':" + value(random, depth - 1))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private static String value(Random random, int depth) {
        return switch (random.nextInt(depth > 0 ? 4 : 2)) {
            case 2 -> object(random, depth);
            case 3 ->
                Stream.generate(() -> value(random, depth - 1))
                        .limit(random.nextInt(3))
                        .collect(Collectors.joining(",", "[", "]"));
            default -> List.of("1", "'2'", "'x'", "true", "null").get(random.nextInt(5));
        };
    }

    @Test
    void newFieldsAreTypedByTheFirstDocumentThatIsAccepted() {
        Mapping mapping = dynamic(Map.of("", Mapping.Dynamic.TRUE, "raw", Mapping.Dynamic.FALSE));
        List<Write> writes = Stream.of(
                        "{'lost':1,'mixed':[1,'x']}",
                        "{'n':1,'none':null,'empty':[],'raw':{'x':1},'in':[{'f':0.5}]}",
                        "{'n':'x','lost':1}",
                        "{'n':'2','s':'5','at':'2024-01-01','day':'2024/01/02','ok':true}")
                .<Write>map(source -> new Write.Create("id", json(source)))
                .toList();
        assertThat(NewFields.of(mapping, writes))
                .map(field -> field.name() + " " + field.type() + (field.has(FieldOption.ARRAY) ? "[]" : ""))
                .containsExactly(
                        "n LONG", "in.f FLOAT[]", "s TEXT", "s.keyword KEYWORD", "at DATE", "day DATE", "ok BOOLEAN");
    }

    @Test
    void aShardTakesNoFieldThatShouldBeMappedAndIsNot() {
        DocumentParser parser = new DocumentParser(dynamic(
                Map.of("", Mapping.Dynamic.STRICT, "free", Mapping.Dynamic.TRUE, "raw", Mapping.Dynamic.FALSE)));
        parser.parse(json("{'raw':[{'x':1}],'free':{'x':null}}"));
        assertRefused(parser, json("{'x':1}"), ErrorCode.UNMAPPED_FIELD);
        assertRefused(parser, json("{'free':{'x':1}}"), ErrorCode.OVERLOADED);
        assertRefused(parser, json("{'free':{' ':1}}"), ErrorCode.BAD_DOCUMENT);
        List<String> many = new ArrayList<>();
        for (int i = 0; i <= Mapping.MAX_FIELDS; i++) {
            many.add("'f" + i + "':1");
        }
        assertRefused(parser, json("{'free':{" + String.join(",", many) + "}}"), ErrorCode.BAD_REQUEST);
    }

    private static Mapping dynamic(Map<String, Mapping.Dynamic> objects) {
        return new Mapping(List.of(), objects, "", 0, 0);
    }

    private static Mapping.Field field(String name, FieldType type, String option) {
        Map<FieldOption, String> options = new EnumMap<>(Map.of(FieldOption.COERCE, ""));
        if (option != null) {
            String[] parts = option.split("=", 2);
            options.put(FieldOption.valueOf(parts[0]), parts[1]);
        }
        return new Mapping.Field(name, type, options);
    }

    private static void assertRefused(DocumentParser parser, byte[] source, ErrorCode code) {
        assertThatThrownBy(() -> parser.parse(source))
                .isInstanceOfSatisfying(
                        CutlineException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
