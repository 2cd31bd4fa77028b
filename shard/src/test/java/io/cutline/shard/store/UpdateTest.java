package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.DocumentParser;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An update merges by path, however either side spells that. Sources here use single quotes for double ones. */
class UpdateTest {
    private static final List<String> LEAVES = List.of("a", "o.g", "o.h", "o.p.g", "o.p.q.g", "o.p.q.h", "r.s.t");
    private static final List<String> OBJECTS = List.of("o", "o.p", "o.p.q", "r", "r.s");

    private final Random random = new Random(1);
    private Mapping mapping = longs(List.of("o.g"));
    private OneShard one;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        one = new OneShard(folder, OneShard.ROOMY);
    }

    @AfterEach
    void close() {
        one.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {'o.g':2}                ; {'o':{'g':null}}          ; {'o.g':null}
            {'o':{'g':2}}            ; {'o.g':null}              ; {'o':{'g':null}}
            {'o.g':2}                ; {'o':null}                ; {'o':null}
            {'o':null,'o.g':2}       ; {'o':null}                ; {'o':null}
            {'o.g':2,'z':1}          ; {'o':{'g':3,'h':4}}       ; {'o.g':3,'z':1,'o':{'h':4}}
            {'o':{'g':2,'h':1}}      ; {'o.g':3}                 ; {'o':{'g':3,'h':1}}
            {'o.g':null,'o':{'g':2}} ; {'o':{'g':3}}             ; {'o.g':3,'o':{}}
            {'o.g':2}                ; {'o.g':null,'o':{'g':3}}  ; {'o.g':3}
            {'o.g':2,'o.h':2}        ; {'o':null,'o.g':3}        ; {'o.g':3,'o':null}
            {'o.g':2}                ; {'o':{}}                  ; {'o.g':2,'o':{}}
            {'o.g':2}                ; {'o':5}                   ; refused
            {}                       ; {'u.v':1,'u':{'v':2}}     ; refused
            {'u.v':[1,2]}            ; {'u':{'v':[3]}}           ; {'u.v':[3]}
            {'o.g':1,'o.h':2}        ; {'o':null}                ; {'o':null}
            {'1.2.3':[{'v':1}]}      ; {'1.2':[{'v':3}]}         ; refused
            {'1.2.3':[1,2]}          ; {'1.2':[]}                ; refused
            {'x.com.au':2}           ; {'x.com':null}            ; refused
            {'x.com':{},'x.com.au':{}} ; {'x.com':null}          ; refused
            {'x.com.au':null}        ; {'x.com':null}            ; {'x.com.au':null,'x.com':null}
            {'u.v':2}                ; {'u':null,'u.v':null}     ; {'u.v':null,'u':null}
            {'x.com':null}           ; {'x.com.au':2}            ; {'x.com':null,'x.com.au':2}
            {'map':{'x.com.au':2}}   ; {'map':{'x.com':null}}    ; {'map':{'x.com.au':2,'x.com':null}}
            {'map':{'1.2.3':[{}]}}   ; {'map':{'1.2':[{}]}}      ; {'map':{'1.2.3':[{}],'1.2':[{}]}}
            {'map':{'1.2':[{}]}}     ; {'map':{'1.2.3':[{}]}}    ; {'map':{'1.2':[{}],'1.2.3':[{}]}}
            {'map.x':1}              ; {'map':null}              ; {'map':null}
            {'o.g.au':2}             ; {'o.g':null}              ; {'o.g.au':2,'o.g':null}
            {'o.g.au':2}             ; {'o.g':1}                 ; refused
            {'o':5}                  ; {'o.g':3}                 ; refused
            {'o':5,'o.g':2}          ; {'o':null}                ; refused
            {'o':5}                  ; {'o':{'g':3}}             ; {'o':{'g':3}}
            {'o':[]}                 ; {'o.g':3}                 ; {'o.g':3}
            {'u.v':5}                ; {'u':{'v':{'w':1}}}       ; {'u':{'v':{'w':1}}}
            {'u':[{'v':1},{'v':2}]}  ; {'u':{'v':3}}             ; {'u':{'v':3}}
            {'u':[{'v':1},{'v':2}]}  ; {'u.v':3}                 ; refused
            {'u':[{'v':1},{'v':2}]}  ; {'u.0.v':null}            ; refused
            {'x.com.au':2}           ; {'x.com':1}               ; {'x.com.au':2,'x.com':1}
            {'x.com':1}              ; {'x.com.au':2}            ; {'x.com':1,'x.com.au':2}
            {'x.com.au':2,'x.com':1} ; {'x.com':null}            ; {'x.com.au':2,'x.com':null}
            {'':1,'.':2,'a.':3}      ; {'.':4,'..':5}            ; {'':1,'.':4,'a.':3,'..':5}
            """)
    void givesThisSource(String before, String patch, String after) throws IOException {
        mapping = Mapping.EMPTY;
        index(before);
        mapping = new Mapping(longs(List.of("o.g")).fields(), Map.of("map", Mapping.Dynamic.FALSE), "", 0, 1);
        WriteResult result = update(patch, true);

        assertThat(result instanceof WriteResult.Failed).isEqualTo(after.equals("refused"));
        assertThat(source()).isEqualTo(after.equals("refused") ? before : after);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noSpellingChangesWhatTheColumnsBecome(boolean mappedFromTheStart) throws IOException {
        mapping = mappedFromTheStart ? longs(LEAVES) : Mapping.EMPTY;
        DocumentParser columns = new DocumentParser(longs(LEAVES));
        Map<String, Long> due = new HashMap<>();
        for (int round = 0; round < 20_000; round++) {
            if (round % 8 == 0) {
                index("{}");
                due.clear();
            }
            String before = source();
            Map<String, Long> patched = new HashMap<>(due);
            String patch = drawPatch(patched);

            if (update(patch, true) instanceof WriteResult.Failed refused) {
                assertThat(!mappedFromTheStart && OBJECTS.stream().anyMatch(patched::containsKey))
                        .as(
                                "only the null of an unmapped object may be in doubt: %s with %s, %s",
                                before, patch, refused)
                        .isTrue();
            } else {
                patched.keySet().removeAll(OBJECTS);
                due.clear();
                due.putAll(patched);
            }
            assertThat(columns.parse(json(source())))
                    .as("%s with %s", before, patch)
                    .isEqualTo(LEAVES.stream().map(due::get).toArray());
        }
    }

    /** Also makes the patch's changes to the values by name. */
    private String drawPatch(Map<String, Long> values) {
        List<String> names =
                new ArrayList<>(Stream.concat(LEAVES.stream(), OBJECTS.stream()).toList());
        Collections.shuffle(names, random);
        ObjectNode patch = Model.JSON.createObjectNode();
        for (int changes = random.nextInt(4); changes > 0 && !names.isEmpty(); changes--) {
            String name = names.removeLast();
            names.removeIf(other -> other.startsWith(name + ".") || name.startsWith(other + "."));
            Long value = OBJECTS.contains(name) || random.nextInt(4) == 0 ? null : Long.valueOf(random.nextInt(3));
            values.keySet().removeIf(other -> other.startsWith(name + "."));
            values.put(name, value);
            spell(patch, name, value);
        }
        return patch.toString();
    }

    private void spell(ObjectNode object, String name, Long value) {
        for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
            if (random.nextBoolean()) {
                spell(object.withObjectProperty(name.substring(0, dot)), name.substring(dot + 1), value);
                return;
            }
        }
        object.put(name, value);
    }

    @Test
    void oneInAnOldLogStillMergesBySpellingAndIsAlwaysAWrite() throws IOException {
        index("{'o.g':2}");
        Write old = new Write.UpdateBySpelling("d", json("{'o':{'g':null}}"), Optional.empty(), Optional.empty());

        assertThat(List.of(apply(old), apply(old))).allMatch(WriteResult.Applied.class::isInstance);
        assertThat(source()).isEqualTo("{'o.g':2,'o':{'g':null}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {}                          ; true
            {'o.g':2,'s':'\\u00e9'}     ; true
            {'o':{},'t':[1,{'x':null}]} ; true
            {'t':[1,{'x':null},2]}      ; false
            {'t':[1]}                   ; false
            {'s':'e'}                   ; false
            {'new':null}                ; false
            {'new':{}}                  ; false
            {'s':{}}                    ; false
            """)
    void oneThatChangesNothingLeavesTheVersionToTheNextExternalOne(String patch, boolean noop) throws IOException {
        Write.Index next = external(6);
        var first = (WriteResult.Applied) apply(external(5));

        assertThat(update(patch, true).equals(new WriteResult.Unchanged(first.version())))
                .isEqualTo(noop);
        assertThat(one.shard.maxSeqNo()).isEqualTo(noop ? 0 : 1);
        assertThat(apply(next) instanceof WriteResult.Applied).isEqualTo(noop);
        assertThat(update(patch, false)).isInstanceOf(WriteResult.Applied.class);
    }

    private static Write.Index external(long version) {
        byte[] source = json("{ 'o': {'g': 2}, 's': 'é', 't': [1, {'x': null}] }");
        return new Write.Index("d", source, Optional.empty(), Optional.of(new Write.External(version, false)));
    }

    private void index(String source) throws IOException {
        assertThat(apply(new Write.Index("d", json(source), Optional.empty()))).isInstanceOf(WriteResult.Applied.class);
    }

    private WriteResult update(String patch, boolean detectNoop) throws IOException {
        return apply(new Write.Update("d", json(patch), Optional.empty(), Optional.empty(), detectNoop));
    }

    private WriteResult apply(Write write) throws IOException {
        return one.shard
                .apply(new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0), mapping, List.of(write))
                .getFirst();
    }

    private String source() throws IOException {
        return new String(((Lookup.Found) one.shard.get("d")).source(), StandardCharsets.UTF_8).replace('"', '\'');
    }

    private static Mapping longs(List<String> names) {
        return new Mapping(names.stream()
                .map(name -> new Mapping.Field(name, FieldType.LONG))
                .toList());
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }
}
