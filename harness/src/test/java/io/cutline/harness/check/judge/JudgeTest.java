package io.cutline.harness.check.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Event.Kind;
import io.cutline.harness.check.seen.Event.Mode;
import io.cutline.harness.check.seen.Event.Outcome;
import io.cutline.harness.check.seen.Key;
import io.cutline.harness.check.seen.Period;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.check.seen.Version;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An honest record, and for each promise the events that a cluster would add to it by breaking that promise. Times are in
 * milliseconds. The two documents are in different indices, each of one shard.
 */
class JudgeTest {
    private static final Key A = new Key("left", "a");
    private static final Key B = new Key("right", "b");
    private static final Version A1 = new Version(A, 0, 0, 1);
    private static final Version B1 = new Version(B, 0, 0, 2);
    private static final Version A2 = new Version(A, 0, 1, 3);
    private static final long REFUSED_TOKEN = 4;
    private static final long DOUBTFUL_TOKEN = 5;
    private static final Version B2 = new Version(B, 0, 1, DOUBTFUL_TOKEN);
    private static final Period KILL = new Period("kill", OptionalInt.of(1), nanos(10_000), nanos(20_000));

    private static final List<Event> HONEST = List.of(
            saved(100, A1, 1),
            saved(200, B1, 1),
            new Event.Write(span(300), A, Kind.UPDATE, A2.token(), true, new Outcome.Saved(A2, 2)),
            new Event.Write(span(400), A, Kind.IF_OUTDATED, REFUSED_TOKEN, false, new Outcome.Refused(409)),
            new Event.Write(span(500), B, Kind.INDEX, DOUBTFUL_TOKEN, false, new Outcome.Unknown(true)),
            read(250, Mode.REFRESH, cut(0, -1), 100, A1),
            read(260, Mode.LATEST, cut(0, 0), 0, A1, B1),
            after(cut(0, 0), 270, Mode.REPEAT, cut(0, 0), A1, B1),
            after(cut(0, 0), 450, Mode.MIN_CUT, cut(1, 0), A2, B1),
            // A write in doubt may show at any time.
            get(600, B1, 1, false),
            get(700, B2, 2, false),
            get(30_000, A2, 2, true),
            get(30_000, B2, 2, true),
            new Event.Fault(KILL),
            new Event.FailedRead(new Span(1, nanos(11_000), nanos(11_001)), Mode.REFRESH, "the victim may fail"),
            new Event.Bulk(span(11_000), 0, false),
            new Event.Bulk(span(15_000), 100, true),
            new Event.Doubt(A1.shard(), nanos(21_000), nanos(22_000)),
            new Event.WriteAlone("writes", 201, ""),
            new Event.WriteWithoutLease(503, "its lease has lapsed"),
            timedWrites(35, 110),
            new Event.Conversation(0, List.of(cut(0, 0), cut(0, 0), cut(1, 0))),
            // Until a deletion is acknowledged, the old index may be read and written.
            new Event.Deletion(
                    nanos(12_000),
                    List.of(look(11_999, true), look(12_001, false)),
                    List.of(look(11_999, false), look(12_001, true))),
            new Event.LostShardQuery(span(12_000), "left", 503, "no copy of shard 0 of left"),
            new Event.Uncovered(span(20_100), 300, "the cut was made during the fault"),
            flood(70, 4_000, Optional.empty()),
            new Event.Fault(new Period("flood", OptionalInt.empty(), nanos(50_000), nanos(80_000))),
            stalledClients(120, Optional.empty()),
            join(51_000, 1_000, 5_000),
            new Event.FailedRead(span(51_000), Mode.REFRESH, "53000 a probe may be refused"),
            new Event.Bulk(span(51_000), 100, true),
            join(57_000, 100, 100),
            new Event.Bulk(span(57_000), 100, true),
            join(71_000, 3_000, 100),
            join(73_000, 100, 100),
            new Event.Bulk(span(73_000), 100, true),
            named(450, cut(1, 0), A2, B1),
            restored(450, cut(1, 0), A2, B1),
            new Event.Trial(Promise.SCHEMA, "new indices", 1, List.of()),
            new Event.Trial(Promise.TOOLS, "loads", 1, List.of()),
            new Event.Trial(Promise.RESHAPES, "switches", 1, List.of()),
            new Event.Trial(Promise.RECOVERS, "faults", 1, List.of()));

    @Test
    void theHonestRecordKeepsEveryPromise() {
        Findings findings = Judge.of(HONEST, true);
        assertThat(findings.broken()).as("%s", findings).isEmpty();
        assertThat(findings.judged()).containsExactlyInAnyOrder(Promise.values());
    }

    static Stream<Arguments> lies() {
        return Stream.of(
                lie(Promise.NAMED_CUTS, "a merge has dropped a row", named(450, cut(1, 0), A2)),
                lie(Promise.NAMED_CUTS, "a name has moved", named(450, cut(0, 0), A1, B1)),
                lie(Promise.NAMED_CUTS, "it lacks an earlier write", named(460, cut(0, 0), A1, B1)),
                lie(Promise.SNAPSHOTS, "a restore did not rewind", restored(305, cut(0, 0), A2, B1)),
                lie(Promise.SNAPSHOTS, "it lacks an earlier write", restored(460, cut(0, 0), A1, B1)),
                lie(Promise.EXACT, "a row is missing", read(450, Mode.REFRESH, cut(1, 0), 100, A2)),
                lie(Promise.EXACT, "a row comes twice", read(450, Mode.REFRESH, cut(1, 0), 100, A2, B1, B1)),
                lie(Promise.EXACT, "a row is from past the cut", read(305, Mode.REFRESH, cut(0, 0), 100, A2, B1)),
                lie(Promise.NEVER_TORN, "an effect without its cause", new Event.JoinCut(cut(-1, 0))),
                lie(
                        Promise.NEVER_TORN,
                        "the cause was only seen by a GET",
                        new Event.Applied(A1.shard(), 2, nanos(800), nanos(810), nanos(810)),
                        new Event.JoinCut(cut(2, 0))),
                lie(Promise.NEVER_BACKWARDS, "two cuts cross", new Event.JoinCut(cut(0, 1))),
                lie(
                        Promise.NEVER_BACKWARDS,
                        "a connection goes back",
                        new Event.Read(
                                span(280), nanos(260), Mode.REFRESH, cut(0, -1), 100, Optional.empty(), List.of(A1))),
                lie(
                        Promise.NEVER_BACKWARDS,
                        "an HTTP connection goes back",
                        new Event.Conversation(0, List.of(cut(1, 0), cut(0, 0)))),
                lie(
                        Promise.DURABLE,
                        "a write goes to a deleted index",
                        new Event.Deletion(nanos(12_000), List.of(), List.of(look(12_001, false)))),
                lie(
                        Promise.SCHEMA,
                        "a deleted index answers",
                        new Event.Deletion(nanos(12_000), List.of(look(12_001, true)), List.of())),
                lie(Promise.INDEPENDENT_SHARDS, "a slow node slows all writes a little", timedWrites(36, 36)),
                lie(Promise.INDEPENDENT_SHARDS, "a slow node slows some writes a lot", timedWrites(10, 111)),
                lie(Promise.FRESH, "an old cut while healthy", read(3_000, Mode.REFRESH, cut(1, 1), 1_500, A2, B2)),
                lie(Promise.DURABLE, "an acknowledged write is gone at the end", get(31_000, A1, 1, true)),
                lie(Promise.DURABLE, "a write is lost and then overwritten", saved(800, new Version(A, 0, 2, 6), 2)),
                lie(
                        Promise.AVAILABLE,
                        "another node fails a query",
                        new Event.Join(span(12_000), 0, Optional.of("no"))),
                lie(Promise.AVAILABLE, "cuts stall", new Event.Join(span(16_000), 5_001, Optional.empty())),
                lie(
                        Promise.AVAILABLE,
                        "writes stall",
                        new Event.Bulk(new Span(0, nanos(15_500), nanos(20_600)), 100, true)),
                lie(Promise.NO_COLLAPSE, "the rate falls", flood(69, 4_000, Optional.empty())),
                lie(Promise.NO_COLLAPSE, "refusals come late", flood(70, 4_001, Optional.empty())),
                lie(Promise.NO_COLLAPSE, "the excess times out", flood(70, 4_000, Optional.of("no answer"))),
                lie(
                        Promise.NO_COLLAPSE,
                        "a probe fails in a flood",
                        new Event.FailedRead(span(51_000), Mode.REFRESH, "58000 no cut")),
                lie(
                        Promise.NO_COLLAPSE,
                        "light joins are refused",
                        new Event.Join(span(51_000), 0, Optional.of("53000 too many"))),
                lie(Promise.NO_COLLAPSE, "light joins wait", join(51_100, 1_001, 100), join(51_200, 1_001, 100)),
                lie(Promise.NO_COLLAPSE, "cuts stall in a flood", join(51_000, 10, 5_001)),
                lie(Promise.NO_COLLAPSE, "queries crowd out writes", new Event.Bulk(span(51_000), 0, false)),
                lie(
                        Promise.NO_COLLAPSE,
                        "refusals outlast the flood",
                        new Event.FailedRead(span(57_000), Mode.REFRESH, "53000 too many")),
                lie(Promise.NO_COLLAPSE, "slowness outlasts the flood", join(57_000, 101, 100)),
                lie(
                        Promise.NO_COLLAPSE,
                        "stalled clients take all the memory",
                        new Event.Join(span(71_000), 0, Optional.of("53200 no memory"))),
                lie(Promise.NO_COLLAPSE, "they slow a large query", stalledClients(121, Optional.empty())),
                lie(Promise.NO_COLLAPSE, "they fail a large query", stalledClients(10, Optional.of("no memory"))),
                lie(Promise.NO_COLLAPSE, "stalled clients slow others", join(73_000, 101, 100)),
                lie(
                        Promise.NO_COLLAPSE,
                        "nobody was there to be harmed",
                        new Event.StalledClients(nanos(77_000), nanos(78_000), nanos(79_000), List.of(), List.of())),
                lie(Promise.INDEPENDENT_SHARDS, "no write was timed", new Event.WriteTimes(1, List.of(), List.of())),
                lie(Promise.REPEATABLE_READ, "40001 while healthy", new Event.Uncovered(span(3_000), 300, "no")),
                lie(Promise.NO_STALE_VOICE, "doubtful copies answer", get(21_500, A2, 2, false)),
                lie(
                        Promise.INDEPENDENT_SHARDS,
                        "a whole shard waits for others",
                        new Event.WriteAlone("writes", 503, "no metadata")),
                lie(Promise.INDEPENDENT_SHARDS, "a lease never lapses", new Event.WriteWithoutLease(200, "")),
                lie(
                        Promise.AT_MOST_ONCE,
                        "a write has two numbers",
                        get(800, new Version(B, 0, 2, DOUBTFUL_TOKEN), 3, false)),
                lie(Promise.AT_MOST_ONCE, "a version is skipped", saved(800, new Version(A, 0, 3, 6), 4)),
                lie(
                        Promise.REFUSED_IS_NOT_APPLIED,
                        "a refused write shows",
                        get(800, new Version(A, 0, 2, REFUSED_TOKEN), 3, false)),
                lie(
                        Promise.CONDITIONS,
                        "a met condition is refused",
                        new Event.Write(span(800), A, Kind.IF_CURRENT, 6, false, new Outcome.Refused(409))),
                lie(
                        Promise.RISING_NUMBERS,
                        "a number is used twice",
                        new Event.Applied(A1.shard(), 1, nanos(305), nanos(310), nanos(310))),
                lie(
                        Promise.RISING_NUMBERS,
                        "a later write has a lower number",
                        new Event.Applied(A1.shard(), 9, nanos(800), nanos(810), nanos(810)),
                        new Event.Applied(A1.shard(), 8, nanos(820), nanos(830), nanos(830))),
                lie(Promise.REAL_TIME_GET, "a GET takes back what another showed", get(800, B1, 1, false)),
                lie(
                        Promise.REAL_TIME_GET,
                        "a document is missing",
                        new Event.Get(span(800), A, Optional.empty(), 0, false)),
                lie(Promise.TRUE_AGE, "the age is too small", read(250, Mode.REFRESH, cut(0, -1), 30, A1)),
                lie(Promise.MAX_STALENESS, "a cut is too old", read(40_000, Mode.REFRESH, cut(1, 1), 30_001, A2, B2)),
                lie(Promise.LATEST, "latest does not wait", read(250, Mode.LATEST, cut(0, -1), 100, A1)),
                lie(Promise.MIN_CUT, "min_cut is ignored", after(cut(0, 0), 280, Mode.MIN_CUT, cut(0, -1), A1)),
                lie(Promise.WAIT_FOR, "wait_for does not wait", read(450, Mode.REFRESH, cut(0, 0), 200, A1, B1)),
                lie(
                        Promise.REPEATABLE_READ,
                        "a transaction's cut moves",
                        after(cut(0, 0), 450, Mode.REPEAT, cut(1, 0), A2, B1)),
                lie(
                        Promise.LOST_SHARD_IS_NAMED,
                        "a partial answer",
                        new Event.LostShardQuery(span(12_000), "left", 200, "shard 0 of left")),
                lie(
                        Promise.LOST_SHARD_IS_NAMED,
                        "no name",
                        new Event.LostShardQuery(span(12_000), "left", 503, "timed out")));
    }

    @ParameterizedTest(name = "{0}: {1}")
    @MethodSource("lies")
    void aLieIsCaught(Promise promise, String story, List<Event> lie) {
        Findings findings =
                Judge.of(Stream.concat(HONEST.stream(), lie.stream()).toList(), true);
        assertThat(findings.broken()).as("%s%n%s", story, findings).contains(promise);
    }

    @Test
    void aFailedQueryIsCaughtAlsoWhereTimesAreNotJudged() {
        var failed = new Event.Join(span(12_000), 0, Optional.of("no"));
        assertThat(Judge.of(HONEST, false).broken()).isEmpty();
        assertThat(Judge.of(Stream.concat(HONEST.stream(), Stream.of(failed)).toList(), false)
                        .broken())
                .containsExactly(Promise.AVAILABLE);
    }

    @Test
    void onlyAWriteThatGotNoAnswerMayComeAfterALaterOne() {
        Version late = new Version(new Key("left", "late"), 0, 3, 7);
        for (boolean answered : List.of(false, true)) {
            List<Event> record = List.of(
                    new Event.Write(
                            span(800), late.key(), Kind.INDEX, late.token(), false, new Outcome.Unknown(answered)),
                    saved(900, new Version(new Key("left", "later"), 0, 2, 6), 1),
                    get(1_000, late, 1, false));
            assertThat(Judge.of(record, false).broken())
                    .containsExactlyElementsOf(answered ? List.of(Promise.DURABLE) : List.of());
        }
    }

    private static Arguments lie(Promise promise, String story, Event... events) {
        return arguments(promise, story, List.of(events));
    }

    private static Event saved(long at, Version version, long count) {
        return new Event.Write(
                span(at), version.key(), Kind.INDEX, version.token(), false, new Outcome.Saved(version, count));
    }

    /** Writes took 10 ms before the fault. In it, two of three take the usual time. */
    private static Event timedWrites(long usualMillis, long slowestMillis) {
        var usual = new Span(0, 0, nanos(usualMillis));
        return new Event.WriteTimes(1, List.of(span(0)), List.of(usual, usual, new Span(0, 0, nanos(slowestMillis))));
    }

    /** Two seconds of queries, to a cluster that can answer 100 a second. Two more are not answered. */
    private static Event flood(int answeredInSecondHalf, long millisToRefuse, Optional<String> failure) {
        var answer = new Event.Reply(span(51_500), 1, Optional.empty());
        var other = new Event.Reply(new Span(0, nanos(50_000), nanos(50_000 + millisToRefuse)), 0, failure);
        return new Event.Flood(
                Event.Excess.QUERIES,
                100,
                nanos(50_000),
                nanos(52_000),
                Stream.concat(Collections.nCopies(answeredInSecondHalf, answer).stream(), Stream.of(other, other))
                        .toList());
    }

    /** The large query took 10 ms before they came. */
    private static Event stalledClients(long largeQueryMillis, Optional<String> failure) {
        return new Event.StalledClients(
                nanos(70_000),
                nanos(72_000),
                nanos(80_000),
                List.of(new Event.Reply(span(69_000), 1, Optional.empty())),
                List.of(new Event.Reply(new Span(0, 0, nanos(largeQueryMillis)), 1, failure)));
    }

    private static Event join(long at, long millis, long ageMillis) {
        return new Event.Join(new Span(0, nanos(at), nanos(at + millis)), ageMillis, Optional.empty());
    }

    private static Event.Look look(long at, boolean found) {
        return new Event.Look(span(at), "a document", found);
    }

    private static Event get(long at, Version version, long count, boolean last) {
        return new Event.Get(span(at), version.key(), Optional.of(version), count, last);
    }

    /** On a connection of its own, which is numbered by the time. */
    private static Event read(long at, Mode mode, Position cut, long ageMillis, Version... rows) {
        return new Event.Read(span(at), nanos(at), mode, cut, ageMillis, Optional.empty(), List.of(rows));
    }

    private static Event after(Position reference, long at, Mode mode, Position cut, Version... rows) {
        return new Event.Read(span(at), nanos(at), mode, cut, 200, Optional.of(reference), List.of(rows));
    }

    private static Position cut(long left, long right) {
        return Position.parse("{\"left\": [%d], \"right\": [%d]}".formatted(left, right));
    }

    private static Span span(long at) {
        return new Span(0, nanos(at), nanos(at + 10));
    }

    private static long nanos(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }

    private static Event named(long askedFor, Position cut, Version... rows) {
        return new Event.NamedRead(
                Promise.NAMED_CUTS, span(9_000), "at " + askedFor, nanos(askedFor), cut, List.of(rows));
    }

    private static Event restored(long askedFor, Position cut, Version... rows) {
        return new Event.NamedRead(
                Promise.SNAPSHOTS, span(9_000), "of " + askedFor, nanos(askedFor), cut, List.of(rows));
    }
}
