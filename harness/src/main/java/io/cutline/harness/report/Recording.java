package io.cutline.harness.report;

import io.cutline.harness.history.Answer;
import io.cutline.harness.load.Sample;
import java.io.Serializable;
import java.util.List;
import java.util.function.Function;

/** All that was observed in one run, warm-up included. It holds samples, not summaries, so recordings merge exactly. */
public record Recording(
        Setup setup,
        List<Sample.Join> joins,
        List<Sample.Bulk> bulks,
        List<Answer> answers,
        List<Usage> usage,
        List<Outage> outages)
        implements Serializable {

    /** Joins the recordings of generators that ran together. The first of them is the one that watched the nodes. */
    public static Recording merge(List<Recording> parts) {
        Recording first = parts.getFirst();
        return new Recording(
                first.setup,
                all(parts, Recording::joins),
                all(parts, Recording::bulks),
                all(parts, Recording::answers),
                first.usage,
                all(parts, Recording::outages));
    }

    private static <T> List<T> all(List<Recording> parts, Function<Recording, List<T>> part) {
        return parts.stream().map(part).flatMap(List::stream).toList();
    }
}
