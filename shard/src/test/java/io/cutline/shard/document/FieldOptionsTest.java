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
            LONG          ; ;                          '5.00'              ; 5
            LONG          ; ;                          19.99               ; refused
            LONG          ; ;                          '19.99'             ; refused
            LONG          ; ;                          '01067'             ; refused
            LONG          ; ;                          '+4930'             ; refused
            LONG          ; ;                          '1E5'               ; refused
            LONG          ; ;                          '١٢'                ; refused
            LONG          ; ;                          1e-999999999        ; refused
            LONG          ; COERCE_WITH_LOSS=;         '-5.9'              ; -5
            LONG          ; COERCE_WITH_LOSS=;         '01067'             ; 1067
            LONG          ; COERCE_WITH_LOSS=;         1e-999999999        ; 0
            FLOAT         ; ;                          '01067'             ; refused
            FLOAT         ; ;                          '-1.5e3'            ; -1500.0
            FLOAT         ; ;                          9007199254740993    ; refused
            DOUBLE        ; ;                          '9007199254740993'  ; refused
            DOUBLE        ; ;                          '9007199254740992'  ; 9.007199254740992E15
            BOOLEAN       ; ;                          ''                  ; refused
            BOOLEAN       ; COERCE_WITH_LOSS=;         ''                  ; false
            UNSIGNED_LONG ; IGNORE_MALFORMED=;         9223372036854775808 ; refused
            LONG          ; ;                          '1e999999999'       ; refused
            LONG          ; ;                          ''                  ; null
            LONG          ; ;                          true                ; refused
            LONG          ; ;                          [5]                 ; refused
            LONG          ; ;                          []                  ; refused
            KEYWORD       ; IGNORE_ABOVE=3;            ['four','one']      ; refused
            LONG          ; COERCE_WITH_LOSS=;         []                  ; null
            LONG          ; COERCE_WITH_LOSS=;         [null,[5]]          ; 5
            LONG          ; COERCE_WITH_LOSS=;         [5,5]               ; refused
            BYTE          ; ;                          128                 ; refused
            UNSIGNED_LONG ; ;                          -1                  ; refused
            FLOAT         ; ;                          '0.1'               ; 0.1
            FLOAT         ; ;                          1e39                ; refused
            DOUBLE        ; ;                          'NaN'               ; refused
            SCALED_FLOAT  ; SCALING_FACTOR=100;        1.236               ; 124
            SCALED_FLOAT  ; SCALING_FACTOR=100;        1.005               ; 100
            SCALED_FLOAT  ; SCALING_FACTOR=50;         1.236               ; 1.24
            KEYWORD       ; ;                          5.10                ; 5.10
            KEYWORD       ; IGNORE_ABOVE=3;            'four'              ; null
            KEYWORD       ; NULL_VALUE="none";         null                ; none
            BOOLEAN       ; ;                          'true'              ; true
            BOOLEAN       ; ;                          'yes'               ; refused
            IP            ; ;                          '::1'               ; ::1
            IP            ; ;                          '10.1'              ; refused
            INTEGER       ; IGNORE_MALFORMED=;         'many'              ; null
            INTEGER       ; IGNORE_MALFORMED=;         19.99               ; refused
            INTEGER       ; IGNORE_MALFORMED=;         '007'               ; refused
            INTEGER       ; IGNORE_MALFORMED=;         [1,2]               ; refused
            LONG          ; ARRAY=;                    7                   ; [7]
            LONG          ; ARRAY=;                    []                  ; []
            LONG          ; ARRAY=;                    null                ; null
            LONG          ; ARRAY=;                    [2,null,['1',2]]    ; [2, null, 1, 2]
            LONG          ; ARRAY=;                    [null]              ; [null]
            LONG          ; ARRAY=;                    ['',1]              ; [null, 1]
            LONG          ; ARRAY=;                    [1,1.5]             ; refused
            LONG          ; ARRAY=;                    [1,{}]              ; refused
            DATE          ; ;                          '1700000000000'     ; 2023-11-14T22:13:20Z
            DATE          ; ;                          '2024-03'           ; 2024-03-01T00:00:00Z
            DATE          ; FORMAT=epoch_second;       1700000000.5        ; 2023-11-14T22:13:20.500Z
            DATE          ; FORMAT=dd.MM.yyyy||date;   '29.02.2024'        ; 2024-02-29T00:00:00Z
            DATE          ; FORMAT=dd.MM.yyyy||date;   '30.02.2024'        ; refused
            DATE          ; FORMAT=yyyyMMdd;           20240229            ; 2024-02-29T00:00:00Z
            DATE          ; FORMAT=yyyy-MM-dd hh:mm;   '2024-01-01 03:00'  ; refused
            DATE          ; ;                          2024                ; 2024-01-01T00:00:00Z
            DATE          ; ;                          -2024               ; 1969-12-31T23:59:57.976Z
            DATE          ; ;                          86400000            ; 1970-01-02T00:00:00Z
            DATE          ; ;                          1.7e12              ; 2023-11-14T22:13:20Z
            DATE          ; ;                          1700000000000.5     ; 2023-11-14T22:13:20Z
            DATE          ; ;                          1e999999999         ; refused
            DATE          ; ;                          '20240106'          ; refused
            DATE          ; ;                          '1700000000'        ; refused
            DATE          ; ;                          '20240106120000'    ; refused
            DATE          ; ;                          '2024-1-5'          ; refused
            DATE          ; COERCE_WITH_LOSS=;         '86400000'          ; 1970-01-02T00:00:00Z
            DATE          ; FORMAT=epoch_millis;       2024                ; 1970-01-01T00:00:02.024Z
            DATE          ; FORMAT=epoch_second;       1.7e9               ; 2023-11-14T22:13:20Z
            DATE          ; FORMAT=date_optional_time; '2024-1-5T3:4'      ; 2024-01-05T03:04:00Z
            DATE          ; FORMAT=year_month;         '2024-3'            ; 2024-03-01T00:00:00Z
            DATE          ; FORMAT=week_date;          '2021-W01-1'        ; 2021-01-04T00:00:00Z
            DATE          ; FORMAT=ordinal_date;       '2024-060'          ; 2024-02-29T00:00:00Z
            DATE          ; FORMAT=yyyy-'Q'Q;          '2024-Q3'           ; 2024-07-01T00:00:00Z
            DATE          ; FORMAT=yyyy-'Q'Q-MM;       '2024-Q3-01'        ; refused
            DATE          ; FORMAT=YYYY-'W'ww-e;       '2021-W01-1'        ; 2021-01-04T00:00:00Z
            DATE          ; FORMAT=YYYY-'W'ww;         '2020-W53'          ; 2020-12-28T00:00:00Z
            DATE          ; FORMAT=YYYY-'W'ww;         '2021-W53'          ; refused
            DATE          ; FORMAT=yyyy-'W'ww;         '2021-W10'          ; 2021-03-08T00:00:00Z
            DATE          ; FORMAT=YYYY-MM-dd;         '2024-03-05'        ; refused
            DATE          ; FORMAT=yyyy dd;            '2024 17'           ; 2024-01-17T00:00:00Z
            DATE          ; FORMAT=yyyy-MM EEE;        '2024-03 Tue'       ; refused
            DATE          ; FORMAT=yyyy-MM W;          '2024-03 3'         ; refused
            DATE          ; FORMAT=yyyy-MM-dd mm;      '2024-03-05 30'     ; refused
            DATE          ; FORMAT=yyyy-MM-dd HH ss;   '2024-03-05 10 30'  ; refused
            DATE          ; FORMAT=yyyy-MM-dd a;       '2024-03-05 PM'     ; refused
            DATE          ; FORMAT=d MMMM yyyy;        '5 March 2024'      ; 2024-03-05T00:00:00Z
            DATE          ; FORMAT=d MMM yyyy h a;     '5 Sep 2024 3 PM'   ; 2024-09-05T15:00:00Z
            DATE          ; ; '2024-01-05T10:00:00,5+01'                   ; 2024-01-05T09:00:00.500Z
            DATE          ; ; '2024-01-05T10:00:00+0530'                   ; 2024-01-05T04:30:00Z
            DATE          ; ; '2024-07-05T10:00:00Europe/Paris'            ; 2024-07-05T08:00:00Z
            DATE          ; ; '2024-10-27T02:30:00+01:00[Europe/Paris]'    ; 2024-10-27T01:30:00Z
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
        assertRefused(parser, json("{'o':[" + "{},".repeat(100_000) + "{}]}"), ErrorCode.BAD_DOCUMENT);
        assertRefused(parser, json("{'o':{'many':[" + "1,".repeat(100_000) + "1]}}"), ErrorCode.BAD_DOCUMENT);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            'o':[{'a':1},{'a':2,'b':10}]                  ; [1, 2]          ; [null, 10]
            'o':[{'b':10},null,{},{'a':4,'b':null}]       ; [null, null, null, 4] ; [10, null, null, null]
            'o':[{'a':1,'b':[]},[{'a':2,'b':[10]}]]       ; [1, 2]          ; [null, 10]
            'o':[{'a':1}]                                 ; [1]             ; [null]
            'o':[]                                        ; []              ; []
            'o':[],'o.b':[7]                              ; []              ; [7]
            'o':{'a':1}                                   ; [1]             ; null
            'o.b':7,'o':[{'a':1,'b':10}]                  ; [1]             ; null
            """)
    void theValuesOfOneObjectStandAtOnePlaceInEachArray(String members, String a, String b) {
        assertThat(Stream.of("o.a", "o.b").map(name -> elements(name, "{" + members + "}")))
                .containsExactly(a, b);
    }

    @Test
    void soDoThoseOfAnObjectInAnInnerArray() {
        String source = "{'o':[{},{'p':[{'a':1},{'b':2}]},{'p':[]},{'p.b':3}]}";
        assertThat(elements("o.p.a", source)).isEqualTo("[null, 1, null, null, null]");
        assertThat(elements("o.p.b", source)).isEqualTo("[null, null, 2, null, 3]");
    }

    private static String elements(String name, String source) {
        return String.valueOf(
                DocumentParser.readerOf(field(name, FieldType.LONG, "ARRAY=").column())
                        .apply(json(source)));
    }

    @Test
    void inADateWithoutOptionsEveryNumberIsMilliseconds() {
        DocumentParser parser = new DocumentParser(new Mapping(List.of(new Mapping.Field("f", FieldType.DATE))));
        assertThat(parser.parse(json("{'f':2024}"))).containsExactly(2_024_000L);
        for (String value : List.of("'2024'", "[1]", "1.5", "'2024-01-05T10:00:00,5'", "'2024-01-05T10:00UTC'")) {
            assertRefused(parser, json("{'f':" + value + "}"), ErrorCode.BAD_DOCUMENT);
        }
    }

    @Test
    void aNewFieldLosesNoCentsAndNoZeros() {
        Mapping empty = dynamic(Map.of("", Mapping.Dynamic.TRUE));
        Write first = new Write.Create("id", json("{'total':100,'prices':[1,2.5]}"));
        DocumentParser parser = new DocumentParser(empty.with(NewFields.of(empty, List.of(first))));
        assertThat(parser.mapping().fields()).map(Mapping.Field::type).containsExactly(FieldType.LONG, FieldType.FLOAT);
        assertRefused(parser, json("{'total':19.99}"), ErrorCode.BAD_DOCUMENT);
        assertRefused(parser, json("{'total':'01067'}"), ErrorCode.BAD_DOCUMENT);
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
