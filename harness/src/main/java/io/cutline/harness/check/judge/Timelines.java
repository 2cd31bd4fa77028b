package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Event.Applied;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Shard;
import io.cutline.harness.check.seen.Span;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every applied write by shard and number, for asking what lies on either side of a cut. */
final class Timelines {
    private final Map<Shard, Timeline> shards = new HashMap<>();

    /** What is asked of the writes that a cut leaves out. */
    enum Moment {
        REVEALED,
        ACKNOWLEDGED;

        long of(Applied write) {
            return this == REVEALED ? write.revealed() : write.acknowledged();
        }
    }

    Timelines(Stream<Applied> writes) {
        writes.collect(Collectors.groupingBy(Applied::shard))
                .forEach((shard, own) -> shards.put(shard, new Timeline(own)));
    }

    /** Of the writes that the cut holds, the one that was sent last. */
    Optional<Applied> lastSentIn(Position cut) {
        return cut.shards()
                .filter(shards::containsKey)
                .flatMap(shard -> shards.get(shard).lastSentUpTo(cut.of(shard)).stream())
                .max(Comparator.comparingLong(Applied::sent));
    }

    /** Of the writes that the cut leaves out, the first to be revealed or acknowledged, if that was before this time. */
    Optional<Applied> missing(Position cut, Moment moment, long before) {
        return cut.shards()
                .filter(shards::containsKey)
                .flatMap(shard -> shards.get(shard).firstAfter(cut.of(shard), moment).stream())
                .min(Comparator.comparingLong(moment::of))
                .filter(write -> moment.of(write) < before);
    }

    /** A write that was answered with an error comes before every write to its shard that was sent after that answer. */
    void judgeOrderOfFailed(Applied failed, long answered, Findings findings) {
        Applied last = shards.get(failed.shard()).lastSentUpTo(failed.seqNo()).orElseThrow();
        findings.check(
                Promise.DURABLE,
                "writes that were applied though they failed",
                last.sent() <= answered,
                () -> "%s failed at %s, yet came after %s"
                        .formatted(describe(failed), Span.seconds(answered), describe(last)));
    }

    /** No two writes share a number, and none has a lower one than a write that was revealed before it was sent. */
    void judgeNumbers(Findings findings) {
        for (Timeline timeline : shards.values()) {
            for (int i = 0; i + 1 < timeline.writes.length; i++) {
                Applied write = timeline.writes[i];
                Applied next = timeline.writes[i + 1];
                Applied higher = next.seqNo() == write.seqNo()
                        ? next
                        : timeline.firstFrom.get(Moment.REVEALED)[i + 1];
                findings.check(
                        Promise.RISING_NUMBERS,
                        "writes",
                        higher.seqNo() > write.seqNo() && higher.revealed() >= write.sent(),
                        () -> describe(write) + " and " + describe(higher));
            }
        }
    }

    static String describe(Applied write) {
        return "%s #%d (sent %s, revealed %s)"
                .formatted(write.shard(), write.seqNo(), Span.seconds(write.sent()), Span.seconds(write.revealed()));
    }

    private static final class Timeline {
        private final Applied[] writes;
        private final Applied[] lastSentUpTo;
        private final Map<Moment, Applied[]> firstFrom = new EnumMap<>(Moment.class);

        Timeline(List<Applied> unordered) {
            writes = unordered.stream()
                    .sorted(Comparator.comparingLong(Applied::seqNo))
                    .toArray(Applied[]::new);
            lastSentUpTo = writes.clone();
            Arrays.parallelPrefix(lastSentUpTo, (a, b) -> a.sent() > b.sent() ? a : b);
            for (Moment moment : Moment.values()) {
                Applied[] first = writes.clone();
                for (int i = first.length - 2; i >= 0; i--) {
                    first[i] = moment.of(first[i]) < moment.of(first[i + 1]) ? first[i] : first[i + 1];
                }
                firstFrom.put(moment, first);
            }
        }

        Optional<Applied> lastSentUpTo(long seqNo) {
            int count = countUpTo(seqNo);
            return count == 0 ? Optional.empty() : Optional.of(lastSentUpTo[count - 1]);
        }

        Optional<Applied> firstAfter(long seqNo, Moment moment) {
            int count = countUpTo(seqNo);
            return count == writes.length
                    ? Optional.empty()
                    : Optional.of(firstFrom.get(moment)[count]);
        }

        private int countUpTo(long seqNo) {
            int low = 0;
            int high = writes.length;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (writes[middle].seqNo() <= seqNo) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }
}
