package io.cutline.exec.coordinator;

import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.knob.Chance;
import io.cutline.core.memory.Memory;
import io.cutline.core.wire.WireLevel;
import io.cutline.exec.operator.Context;
import io.cutline.exec.task.ByNumbers;
import io.cutline.exec.task.ScanReply;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.NumberedSide;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.plan.physical.StageSplit;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The scans by numbers that one pipeline tries. If a node declines one, none of them counts, and the pipeline goes by its keys. */
final class NumberedScans {
    private final Scans scans;
    private final List<ScanReport> reports = new CopyOnWriteArrayList<>();

    /** The kinds of the sides that this try has sent as classes. */
    private final List<ClassTries.Kind> byClasses = new CopyOnWriteArrayList<>();

    private volatile boolean mayTryClasses = true;

    /** Ends the try. */
    static final class Declined extends RuntimeException {
        private static final long serialVersionUID = 1;

        Declined(String why) {
            super(why, null, false, false);
        }
    }

    NumberedScans(Scans scans) {
        this.scans = scans;
    }

    /** None of its scans so far counts. */
    void markDeclined() {
        reports.forEach(ScanReport::decline);
    }

    /** After a decline, says whether it was of classes. The next try then goes by numbers. */
    boolean giveUpClasses() {
        byClasses.forEach(scans.coordinator().tries().classes()::noteDeclined);
        byClasses.forEach(scans.coordinator().summaries()::noteDeclined);
        boolean any = !byClasses.isEmpty();
        byClasses.clear();
        mayTryClasses &= !any;
        return any;
    }

    /** After a try that no node has declined. */
    void markServed() {
        byClasses.forEach(scans.coordinator().tries().classes()::noteServed);
        byClasses.forEach(scans.coordinator().summaries()::noteServed);
        scans.coordinator().counters().byClasses().increment(byClasses.isEmpty() ? 0 : 1);
    }

    Scans scans() {
        return scans;
    }

    ScanReport remember(ScanReport report) {
        reports.add(report);
        return report;
    }

    /**
     * Asks the origins for members, which stay charged to the context.
     *
     * @param shown the pipeline of the plan that the scan stands for
     */
    Members select(Pipeline.Scan origin, ByNumbers.Select asked, Pipeline shown, Context context) {
        return Members.of(origin.types(), ask(origin, asked, List.of(), shown, List.of(), context, giveUp(origin)));
    }

    /**
     * The same, as classes if they can be given so and workers are likely to take them.
     *
     * @param joined the scan that they are for
     */
    Members selectClasses(
            Pipeline.Scan origin,
            Column key,
            Pipeline.Scan joined,
            double expectedSize,
            Pipeline shown,
            Context context) {
        var kind = new ClassTries.Kind(
                joined.index(),
                joined.spec().columns(),
                scans.originOf(origin, key),
                origin.spec().columns(),
                origin.spec().output());
        int demand = demandOf(kind);
        Optional<Members> fromSummary = demand == 0
                ? Optional.empty()
                : scans.coordinator()
                        .summaries()
                        .select(scans, kind, origin, key)
                        .flatMap(selected ->
                                take(selected, new ClassMembers(scans, origin, expectedSize, demand), shown, context));
        if (fromSummary.isPresent()) {
            byClasses.add(kind);
            return fromSummary.get();
        }
        // Some shards may have answered by numbers only because others were still waiting for their first.
        for (int tries = demand > 0 ? 2 : 0; tries > 0; tries--) {
            var asked = new ByNumbers.Select(key, Optional.empty(), true);
            List<Selection> selections = ask(origin, asked, List.of(), shown, List.of(), context, giveUp(origin));
            selections.removeIf(selection ->
                    selection.classes().isEmpty() && selection.sets().isEmpty());
            if (selections.stream().allMatch(selection -> selection.classes().isEmpty())) {
                return Members.of(origin.types(), selections);
            }
            Optional<Members> members = new ClassMembers(scans, origin, expectedSize, demand).of(selections);
            if (members.isPresent()) {
                byClasses.add(kind);
                return members.get();
            }
            if (tries == 1) {
                scans.coordinator().tries().classes().noteDeclined(kind);
            }
            reports.stream()
                    .filter(report -> report.scan.equals(shown.source()))
                    .forEach(ScanReport::decline);
        }
        return select(origin, new ByNumbers.Select(key, Optional.empty(), false), shown, context);
    }

    /** Accounts for a holder's answer as for the scan that it stands for. */
    private Optional<Members> take(
            SummaryClient.Selected selected, ClassMembers members, Pipeline shown, Context context) {
        if (!context.memory().part().trySet(selected.classes().sizeInBytes())) {
            return Optional.empty();
        }
        Optional<Members> made = members.of(List.of(new Selection(selected.classes())));
        if (made.isPresent()) {
            var report =
                    new ScanReport((Pipeline.Scan) shown.source(), new StageSplit(List.of(), shown.steps()), List.of());
            report.tookOneRequest(selected.traffic());
            scans.noteScan(members.origin());
            scans.reports().add(remember(report));
        }
        return made;
    }

    /** As {@link ClassTries#demandOf}. */
    private int demandOf(ClassTries.Kind kind) {
        if (!mayTryClasses
                || scans.isAtPin()
                || !WireLevel.allows(9)
                || !scans.coordinator().host().store().joinIndices().takesClasses()
                || Chance.NO_CLASSES.isForced()) {
            return 0;
        }
        return scans.isForced() ? 1 : scans.coordinator().tries().classes().demandOf(kind);
    }

    /** As {@link #select}, among some numbers. */
    Members fetch(Pipeline.Scan origin, Column key, List<NumberSet> sets, Pipeline shown, Context context) {
        var asked = new ByNumbers.Fetch(key, sizeOf(sets), false, Optional.empty(), false);
        return Members.of(origin.types(), ask(origin, asked, sets, shown, List.of(), context, giveUp(origin)));
    }

    /**
     * The same among the numbers that a join index has for some keys, and any newer ones. A shard that does not know that index's
     * epoch finds the keys by itself, so that one such never sends all the others to look them up in their columns.
     */
    Members fetchLocated(
            Pipeline.Scan origin,
            Column key,
            Vector keys,
            List<NumberSet> sets,
            KeySet.Located sent,
            Pipeline shown,
            Context context) {
        List<ShardCursor> declined = new ArrayList<>();
        var located = new LocatedKeys(key, keys, sets);
        var byNumbers = new ByNumbers.Fetch(key, sizeOf(sets), true, Optional.empty(), located.canSpell());
        List<Selection> found =
                ask(origin, byNumbers, located.numbers(), shown, List.of(sent), context, declined::addAll);
        if (located.canSpell()) {
            found.replaceAll(selection -> located.spell(selection, origin.spec()));
        }
        if (!declined.isEmpty()) {
            declined.sort(Comparator.comparingInt(ShardCursor::shard));
            var rest = new Pipeline.Scan(
                    origin.index(),
                    origin.spec(),
                    origin.keys(),
                    origin.estimate(),
                    Optional.of(new Pipeline.Rest(declined)));
            var byKeys = new ByNumbers.Fetch(key, keys.size(), true, Optional.of(keys), false);
            found.addAll(
                    ask(rest, byKeys, List.of(), new Pipeline(rest, List.of()), List.of(), context, giveUp(origin)));
            scans.note(declined.size() + " shards of " + origin.index() + " found the keys' numbers themselves");
        }
        return Members.of(origin.types(), found);
    }

    /** The same among those that a join index of another index has for some keys. */
    Members fetchKeys(
            Pipeline.Scan origin, Column key, Vector keys, IndexInfo joined, Pipeline shown, Context context) {
        Locator locator = scans.coordinator().locator();
        var question = new Locator.Question(scans.originOf(origin, key), keys);
        var located = scans.resultOf(locator.locate(question, joined))
                .orElseThrow(() -> new Declined("no node knew the numbers of " + origin.index()));
        List<NumberSet> sets = located.reply().sets();
        long bytes = sets.stream().mapToLong(NumberSet::sizeInBytes).sum();
        var sent = new KeySet.Located(NumberedSide.NO_TABLE, keys.size(), bytes);
        Members found = fetchLocated(origin, key, keys, sets, sent, shown, context);
        locator.notice(question.origin(), located, Lists.map(found.sets(), NumberSet::extent));
        return found;
    }

    private static long sizeOf(List<NumberSet> sets) {
        return sets.stream().mapToLong(NumberSet::size).sum();
    }

    private static Consumer<List<ShardCursor>> giveUp(Pipeline.Scan origin) {
        return shards -> {
            throw new Declined(
                    "shard " + shards.getFirst().shard() + " of " + origin.index() + " had no numbers at this cut");
        };
    }

    private List<Selection> ask(
            Pipeline.Scan origin,
            ByNumbers asked,
            List<NumberSet> fetched,
            Pipeline shown,
            List<KeySet> sent,
            Context context,
            Consumer<List<ShardCursor>> onDecline) {
        List<Selection> selections = new ArrayList<>();
        Memory held = context.memory().part();
        NumberedScan reader = new NumberedScan() {
            @Override
            public ByNumbers asked() {
                return asked;
            }

            @Override
            public List<NumberSet> fetched() {
                return fetched;
            }

            @Override
            public ScanReport report(StageSplit split, List<KeySet> keys) {
                return remember(new ScanReport(
                        (Pipeline.Scan) shown.source(),
                        new StageSplit(List.of(), shown.steps()),
                        Lists.concat(keys, sent)));
            }

            @Override
            public void take(ScanReply.Rows page) {
                if (!page.declined().isEmpty()) {
                    onDecline.accept(page.declined());
                }
                // Members cannot spill, and a table of keys can.
                if (!held.trySet(held.used()
                        + page.selections().stream()
                                .mapToLong(ScanReply.Rows::bytesOf)
                                .sum())) {
                    throw new Declined("the rows of " + origin.index() + " did not fit in memory");
                }
                selections.addAll(page.selections());
            }
        };
        scans.run(origin, List.of(), List.of(), context, new Scans.Reader(reader), _ -> true);
        return selections;
    }
}
