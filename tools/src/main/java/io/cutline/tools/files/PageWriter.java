package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Writes the pages of an import, and leaves a note of each for the check that follows. Thread-safe. */
final class PageWriter {
    private final Supplier<Importer> importers;
    private final ImportRound round;
    private final SentPages unchecked;

    /** Only their columns keep fewer digits than OpenSearch's. */
    private final Map<String, ObjectNode> fineTimes;

    private final AtomicLong copied = new AtomicLong();
    private final AtomicLong passedOver = new AtomicLong();

    PageWriter(
            Supplier<Importer> importers,
            ImportRound round,
            SentPages unchecked,
            JsonNode mappings,
            List<String> rounded) {
        this.importers = importers;
        this.round = round;
        this.unchecked = unchecked;
        fineTimes = RemoteIndex.fieldsOf(mappings);
        fineTimes.values().removeIf(field -> !field.path("type").asText().equals("date_nanos"));
        rounded.forEach(fineTimes::remove);
    }

    /** Gives the number of documents that were rejected. */
    long write(OpenSearchIndex.Page page, int readIn) {
        AtomicLong rejected = new AtomicLong();
        passedOver.addAndGet(round.write(readIn, page.documents(), (documents, binding) -> {
            List<String> late = new ArrayList<>();
            rejected.addAndGet(
                    send(page, documents, importers.get().boundBy(binding).passingLate(late::add)));
            return late;
        }));
        return rejected.get();
    }

    private long send(OpenSearchIndex.Page page, List<Row.Document> documents, Importer importer) {
        List<Row.Document> fitting =
                documents.stream().filter(this::keepsItsDigits).toList();
        List<SentPages.Sent> written = new ArrayList<>();
        Importer.Tally tally;
        try {
            tally = importer.telling((document, seqNo) -> written.add(SentPages.Sent.of(document, seqNo)))
                    .send(fitting);
        } finally {
            unchecked.add(new SentPages.Page(page.range(), page.documents().size(), written));
        }
        copied.addAndGet(tally.saved());
        passedOver.addAndGet(tally.present());
        return tally.rejected() + documents.size() - fitting.size();
    }

    private boolean keepsItsDigits(Row.Document document) {
        if (fineTimes.isEmpty()) {
            return true;
        }
        var digits = new Digits(fineTimes, NewFields.none(), _ -> false);
        digits.see(document);
        digits.fieldsThatLose()
                .forEach(field -> System.err.printf(
                        "rejected %1$s: %2$s has nanoseconds, which its column would drop; give --round '%2$s'%n",
                        document.id(), field));
        return digits.fieldsThatLose().isEmpty();
    }

    long copied() {
        return copied.get();
    }

    long passedOver() {
        return passedOver.get();
    }
}
