package io.cutline.server.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.cluster.meta.Command;
import io.cutline.core.CutlineException;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.Reshape.Stage;
import io.cutline.metadata.ReshapeChange;
import io.cutline.metadata.SavedView;
import io.cutline.server.http.Json;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reshape changes the definition of an index only as it was asked to, whatever happens to that index meanwhile. */
class ReshapeRequestTest {
    private static final String NAME = "orders";
    private static final String ARRAY = ", 'meta': {'array': 'true'}";
    private static final String WITH_RAW = ", 'fields': {'raw': {'type': 'keyword'}}";

    private ClusterState state;

    private static ObjectNode json(String text) {
        return Json.parse(text.replace('\'', '"').getBytes(UTF_8), "a body");
    }

    private static Mapping mapping(String properties) {
        return MappingJson.parse(json("{'properties': {" + properties + "}}"), Mapping.EMPTY);
    }

    private static IndexInfo index(IndexSettings settings, Mapping mapping) {
        GroupInfo group = new GroupInfo(UUID.randomUUID(), 0, 1, List.of("n"), List.of("n"));
        return new IndexInfo(NAME, UUID.randomUUID(), 0, true, settings, mapping, List.of(group));
    }

    private void create(String properties) {
        state = new ClusterState(
                1,
                Map.of("n", new NodeInfo("n", "", "", "", "", true, false)),
                Map.of(NAME, index(new IndexSettings(1, 0, 1), mapping(properties))));
    }

    private IndexInfo holder() {
        return state.requireIndex(NAME);
    }

    private ReshapeChange plan(String properties) {
        var asked = ReshapeRequest.of(json("{'mappings': {'properties': {" + properties + "}}}"), holder());
        return new ReshapeChange.Begin(index(asked.settings(), asked.mapping()), asked.terms(), true);
    }

    private void apply(Command command) {
        state = command.applyTo(state).withVersion(state.version() + 1);
    }

    private void apply(ReshapeChange change) {
        apply(new Command.ChangeReshape(change));
    }

    private void put(String properties) {
        apply(new Command.PutMapping(NAME, mapping(properties), 0));
    }

    private void switchTo(boolean original) {
        apply(new ReshapeChange.Want(NAME, original));
        for (Stage next : List.of(Stage.READY, Stage.SEALING)) {
            Reshape now = holder().reshape().orElseThrow();
            apply(new ReshapeChange.Advance(NAME, now.turn(), now.stage(), next, now.progress()));
        }
        apply(new ReshapeChange.Switch(NAME, holder().reshape().orElseThrow().turn(), Reshape.Progress.NONE));
    }

    private void assertMapping(String properties) {
        assertThat(holder().mapping().fields()).isEqualTo(mapping(properties).fields());
    }

    @Test
    void aSubFieldThatIsNotListedGoesAndComesBackWithARevert() {
        String old = "'tag': {'type': 'text'" + ARRAY + WITH_RAW + "}, 'n': {'type': 'long'}";
        create(old);
        apply(plan("'tag': {'type': 'keyword'}"));

        switchTo(false);
        assertMapping("'tag': {'type': 'keyword'}, 'n': {'type': 'long'}");
        switchTo(true);
        assertMapping(old);
    }

    @Test
    void aRevertLeavesOutTheReshapesSubFieldButNoLaterOne() {
        create("'code': {'type': 'keyword'}");
        apply(plan("'code': {'type': 'keyword'" + ARRAY + ", 'fields': {'number': {'type': 'long'}}}"));
        switchTo(false);
        put("'code': {'type': 'keyword'" + ARRAY + WITH_RAW + "}");

        switchTo(true);

        assertMapping("'code': {'type': 'keyword'" + WITH_RAW + "}");
    }

    @Test
    void whatIsAcknowledgedBetweenThePlanAndItsEntryStays() {
        create("'n': {'type': 'integer'}");
        ReshapeChange begin = plan("'n': {'type': 'long'}");
        apply(new Command.SetReplicas(NAME, 2, false));
        put("'m': {'type': 'long'}");

        apply(begin);

        assertThat(Followers.of(holder(), state).orElseThrow().settings().replicas())
                .isEqualTo(2);
        switchTo(false);
        assertThat(holder().settings().replicas()).isEqualTo(2);
        assertMapping("'n': {'type': 'long'}, 'm': {'type': 'long'}");
    }

    @Test
    void aSubFieldIsGivenWithItsParent() {
        create("'tag': {'type': 'text'" + WITH_RAW + "}");

        assertThatThrownBy(() -> plan("'tag.raw': {'type': 'long'}")).hasMessageContaining("definition of [tag]");
    }

    @Test
    void aViewKeepsASubFieldAndIsNotNamed() {
        create("'tag': {'type': 'text'" + WITH_RAW + "}");
        var source = new SavedView.Source(NAME, false, List.of(new SavedView.Attribute("tag.raw", Type.TEXT)));
        state = state.withViews(Map.of("secret", new SavedView("secret", "", "UTC", List.of(), List.of(source))));

        assertThatThrownBy(() -> apply(plan("'tag': {'type': 'text'}")))
                .hasMessageContaining("a view needs field [tag.raw]")
                .hasMessageNotContaining("secret");
    }

    @Test
    void bothMappingsAlwaysParseFromTheirOwnJsonAndOnlyGrow() {
        Random random = new Random(702);
        int added = 0;
        for (int run = 0; run < 300; run++) {
            create(definition(random) + ", 'n': {'type': 'long'}");
            apply(plan(definition(random)));
            for (int step = 0; step < 4; step++) {
                String more = definition(random);
                Throwable refusal = catchThrowable(() -> put(more));
                assertThat(refusal == null || refusal instanceof CutlineException)
                        .isTrue();
                added += refusal == null ? 1 : 0;
                Mapping hidden = Followers.of(holder(), state).orElseThrow().mapping();
                switchTo(step % 2 == 1);

                Mapping now = holder().mapping();
                String rendered = MappingJson.render(now).toString();
                assertThat(now.startsWith(hidden)).isTrue();
                assertThat(rendered).doesNotContain("array_as_parent");
                assertThat(MappingJson.parse(json(rendered), Mapping.EMPTY).fields())
                        .containsExactlyInAnyOrderElementsOf(now.fields())
                        .hasSizeLessThanOrEqualTo(2 + Mapping.MAX_SUB_FIELDS);
            }
        }
        assertThat(added).isGreaterThan(100);
    }

    private static String definition(Random random) {
        String subFields = IntStream.range(0, 7)
                .filter(_ -> random.nextInt(3) == 0)
                .limit(Mapping.MAX_SUB_FIELDS)
                .mapToObj(sub -> "'s" + sub + "': {'type': 'text'}")
                .collect(Collectors.joining(", "));
        return "'tag': {'type': 'keyword'" + (random.nextBoolean() ? ARRAY : "") + ", 'fields': {" + subFields + "}}";
    }
}
