package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Misfit;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.part.MappingHistory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A reader names a misfit if and only if it sees one, whatever the shard has noted of earlier readers. */
class MisfitPropertyTest {
    private static final Mapping.Field NUMBER = new Mapping.Field("p", FieldType.LONG);

    /** @param fields of which the last is asked about */
    private record Case(List<Mapping.Field> fields, List<String> fitting, List<String> misfits) {}

    private record Held(ShardReader reader, Set<String> misfits) {}

    private static final List<Case> CASES = List.of(
            new Case(
                    List.of(NUMBER),
                    List.of("'p': 5", "'q': 1.5", "'p': null", "'p': []", "'p': {'x': null}"),
                    List.of("'p': 19.99", "'p': [1]", "'p.x': 1", "'p': {'x': false}")),
            new Case(
                    List.of(new Mapping.Field("o.p", FieldType.LONG, Map.of(FieldOption.ARRAY, ""))),
                    List.of("'o': {'p': [1, 2]}", "'o': 5", "'o': [{'q': 1}]"),
                    List.of("'o': [{'p': 1}, {'p': 'x'}]", "'o.p': true")),
            new Case(
                    new Mapping.Field("o.p", FieldType.LONG)
                            .within(List.of("o"))
                            .withThoseAround(),
                    List.of("'o': [{'p': 1}, {}]", "'o': {'q': 'x'}"),
                    List.of("'o': [{'p': 1}, {'p': 'x'}]", "'o.p': 1", "'o': [{'p': 1}, 5]")));

    @TempDir
    Path folder;

    private final Set<String> misfits = new TreeSet<>();
    private final List<Held> held = new ArrayList<>();
    private Mapping mapping = OneShard.MAPPING;
    private OneShard one;

    static Stream<Integer> seeds() {
        return Stream.iterate(0, seed -> seed + 1).limit(30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void readersAgreeWithAModel(int seed) throws IOException {
        Random random = new Random(seed);
        Case given = CASES.get(seed % CASES.size());
        int mappedAt = 1 + random.nextInt(30);
        one = new OneShard(folder, OneShard.ROOMY);
        try {
            for (int step = 0; step < 70; step++) {
                mapping = step == mappedAt ? mapping.with(given.fields()) : mapping;
                act(random, given);
                held.add(new Held(Scans.open(one.shard, one.shard.maxSeqNo()), Set.copyOf(misfits)));
                Held asked = random.nextBoolean() ? held.getLast() : held.get(random.nextInt(held.size()));
                Optional<String> found = asked.reader()
                        .findMisfit(given.fields().getLast().column())
                        .map(Misfit::id);
                assertThat(found.isPresent())
                        .as("step %d", step)
                        .isEqualTo(!asked.misfits().isEmpty());
                found.ifPresent(id -> assertThat(asked.misfits()).contains(id));
            }
        } finally {
            close();
        }
    }

    private void act(Random random, Case given) throws IOException {
        String id = "d" + random.nextInt(3);
        switch (random.nextInt(12)) {
            case 0, 1, 2 ->
                index(id, given.fitting().get(random.nextInt(given.fitting().size())), false);
            case 3, 4 ->
                index(id, given.misfits().get(random.nextInt(given.misfits().size())), true);
            case 5, 6, 7, 8 ->
                apply(new Write.Update(id, json("'n': " + random.nextInt()), Optional.empty(), Optional.empty(), true));
            case 9 -> {
                apply(new Write.Delete(id, Optional.empty()));
                misfits.remove(id);
            }
            case 10 -> one.settle(1);
            default -> {
                one.settle(1);
                close();
                one = new OneShard(folder, OneShard.ROOMY);
            }
        }
    }

    private void index(String id, String members, boolean isMisfit) throws IOException {
        if (apply(new Write.Index(id, json(members), Optional.empty())) instanceof WriteResult.Applied) {
            misfits.remove(id);
            if (isMisfit) {
                misfits.add(id);
            }
        }
    }

    private WriteResult apply(Write write) throws IOException {
        return one.shard
                .apply(new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0), mapping, List.of(write))
                .getFirst();
    }

    private void close() {
        held.forEach(each -> each.reader().close());
        held.clear();
        one.close();
    }

    private static byte[] json(String members) {
        return ("{" + members.replace('\'', '"') + "}").getBytes(StandardCharsets.UTF_8);
    }

    /** Or every row would be read from its source from then on. */
    @Test
    void rowsStayParsedForAFieldThatGainsIgnoreMalformed() {
        Mapping strict = OneShard.MAPPING.with(List.of(NUMBER));
        Mapping lenient = strict.ignoringMalformedAs(
                List.of(new Mapping.Field("p", FieldType.LONG, Map.of(FieldOption.IGNORE_MALFORMED, ""))));
        MappingHistory history = MappingHistory.decode(MappingHistory.Encoded.EMPTY);
        history.change(strict, 3);
        history.change(lenient, 9);

        assertThat(lenient.fields().getLast().has(FieldOption.IGNORE_MALFORMED)).isTrue();
        assertThat(lenient.isNewerThan(strict)).isTrue();
        assertThat(strict.including(lenient)).isEqualTo(lenient);
        assertThat(lenient.including(strict)).isEqualTo(lenient);
        assertThat(lenient.fields())
                .allMatch(field -> history.firstSeqNo(field.column()).orElseThrow() == 3);
    }
}
