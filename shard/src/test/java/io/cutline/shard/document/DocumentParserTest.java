package io.cutline.shard.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources here use single quotes for double ones. */
class DocumentParserTest {
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("k", FieldType.KEYWORD),
            new Mapping.Field("t", FieldType.TEXT),
            new Mapping.Field("l", FieldType.LONG),
            new Mapping.Field("i", FieldType.INTEGER),
            new Mapping.Field("d", FieldType.DOUBLE),
            new Mapping.Field("b", FieldType.BOOLEAN),
            new Mapping.Field("at", FieldType.DATE),
            new Mapping.Field("x.y.z", FieldType.LONG)));

    private final DocumentParser parser = new DocumentParser(MAPPING);

    @Test
    void shardsWithEqualMappingsKeepOneParser() {
        assertThat(DocumentParser.sharedFor(new Mapping(MAPPING.fields())))
                .isSameAs(DocumentParser.sharedFor(MAPPING))
                .isNotSameAs(DocumentParser.sharedFor(Mapping.EMPTY));
    }

    @Test
    void aNumberBeyondAnyDoubleIsRefusedWhateverTheScalingFactor() {
        Mapping.Field size =
                new Mapping.Field("size", FieldType.SCALED_FLOAT, Map.of(FieldOption.SCALING_FACTOR, "1.0E-300"));
        DocumentParser scaled = new DocumentParser(new Mapping(List.of(size)));
        assertThatThrownBy(() -> scaled.cellsOf(json("{'size':1" + "0".repeat(309) + "}")))
                .isInstanceOf(CutlineException.class)
                .hasMessageContaining("size");
    }

    @Test
    void readsEveryTypeAndPassesOverWhatIsUnmapped() {
        String source =
                "{'k':'\\ud83d\\ude00','t':'\uFFFD','l':5.0,'i':-2147483648,'d':3,'b':true,'at':-1,'more':[1,{'l':'x'}],'x':{'w':[]}}";
        assertThat(parser.parse(json(source)))
                .containsExactly("😀", "\uFFFD", 5L, -2147483648L, 3.0, true, -1000L, null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'x':{'y':{'z':7}}}", "{'x.y.z':7}", "{'x.y':{'z':7},'x':null}", "{'x':{'y.z':7e0}}"})
    void nestingAndDotsNameOneColumn(String source) {
        assertThat(parser.parse(json(source))[7]).isEqualTo(7L);
    }

    @ParameterizedTest
    @CsvSource({
        "2024-02-29, 2024-02-29T00:00:00Z",
        "2024-02-29T10:15, 2024-02-29T10:15:00Z",
        "2024-02-29T10:15:30.123999999, 2024-02-29T10:15:30.123Z",
        "1969-12-31T23:59:59.9999Z, 1969-12-31T23:59:59.999Z",
        "2024-02-29T10:15:30+05:30, 2024-02-29T04:45:30Z",
        "2024-02-29T10:15:30.5-0800, 2024-02-29T18:15:30.500Z",
        "2024-02-29T10:15:30+01, 2024-02-29T09:15:30Z"
    })
    void datesAreTruncatedToMilliseconds(String sent, Instant meant) {
        assertThat(parser.parse(json("{'at':'" + sent + "'}"))[6]).isEqualTo(1000 * meant.toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "[]",
                "7",
                "null",
                "{",
                "{'k':'a'} x",
                "{}{}",
                "\uFEFF{}",
                "{'u':1,'u':2}",
                "{'u':[{'v':1,'v':1}]}",
                "{'k':1}",
                "{'k':['a']}",
                "{'k':[]}",
                "{'k':{}}",
                "{'k.sub':'a'}",
                "{'t':true}",
                "{'l':'1'}",
                "{'l':5.5}",
                "{'l':9223372036854775808}",
                "{'l':1e999999999}",
                "{'l':1e-999999999}",
                "{'l':1e9999999999999}",
                "{'i':2147483648}",
                "{'d':'1'}",
                "{'d':1e999}",
                "{'d':NaN}",
                "{'b':'true'}",
                "{'b':1}",
                "{'at':true}",
                "{'at':'2023-02-29'}",
                "{'at':'yesterday'}",
                "{'at':'+999999999-01-01'}",
                "{'at':9223372036854775807}",
                "{'x':1}",
                "{'x':[{'y':{'z':1}}]}",
                "{'x.y.z':1,'x':{'y':{'z':2}}}",
                "{'k':'\\ud83d'}",
                "{'u':['\\ude00']}",
                "{'\\ud83d':1}"
            })
    void refuses(String source) {
        assertRefused(json(source), ErrorCode.BAD_DOCUMENT);
    }

    @Test
    void refusesWhatIsTooLargeOrNotUtf8() {
        assertThat(parser.parse(json("{'k':'" + "é".repeat(16_383) + "'}"))[0]).isNotNull();
        assertRefused(json("{'k':'" + "é".repeat(16_383) + "e'}"), ErrorCode.BAD_DOCUMENT);
        assertRefused(json("{'u':".repeat(5000) + "1" + "}".repeat(5000)), ErrorCode.BAD_DOCUMENT);
        assertRefused(json("{'u':'" + "a".repeat(16 << 20) + "'}"), ErrorCode.TOO_LARGE);
        assertRefused(new byte[] {'{', '"', (byte) 0xC3, '"', ':', '1', '}'}, ErrorCode.BAD_DOCUMENT);
        assertRefused("{}".getBytes(StandardCharsets.UTF_16LE), ErrorCode.BAD_DOCUMENT);
    }

    @Test
    void checksIds() {
        DocumentParser.checkId("é".repeat(256));
        for (String id : List.of("", "é".repeat(256) + "e", String.valueOf((char) 0xD83D))) {
            assertThatThrownBy(() -> DocumentParser.checkId(id)).isInstanceOf(CutlineException.class);
        }
    }

    @Test
    void aPatchMergesObjectsAndKeepsNumbersAsSpelled() throws IOException {
        byte[] old = json("{'a':{'b':-0.0,'c':[1,2],'d':{'e':1}},'n':1.10,'s':'\\n😀','gone':1}");
        byte[] merged = Patch.byPath(
                        json("{'a':{'c':[{'f':1e400}],'d':2},'gone':null,'new':{}}"), new DocumentParser(Mapping.EMPTY))
                .applyTo(old)
                .source();
        assertThat(merged)
                .isEqualTo(json("{'a':{'b':-0.0,'c':[{'f':1e400}],'d':2},'n':1.10,'s':'\\n😀','gone':null,'new':{}}"));
    }

    private void assertRefused(byte[] source, ErrorCode code) {
        assertThatThrownBy(() -> parser.parse(source))
                .isInstanceOfSatisfying(
                        CutlineException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
