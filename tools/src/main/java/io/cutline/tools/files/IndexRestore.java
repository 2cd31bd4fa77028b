package io.cutline.tools.files;

import io.cutline.tools.client.Router;
import io.cutline.tools.util.ProgressBar;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Creates one index of a backup, fills it, and reads it back. */
record IndexRestore(
        Manifest.Index index, List<Manifest.File> files, BackupFolder folder, Router router, CutReader reader) {
    /**
     * What is mapped before the documents, best first. A field that is mapped after them gives the same answers, but is read from their
     * sources. A backup does not know of every document that is older than a field, and would be refused for it now.
     */
    private enum Early {
        ALL,
        UNNESTED,
        NOTHING
    }

    private static final class Refused extends IllegalStateException {
        Refused(String message) {
            super(message);
        }
    }

    void run(Manifest backup) throws IOException, SQLException {
        System.out.println("Restoring " + index.name() + ". If this stops, delete the index before you try again.");
        Manifest.Dates dates = Objects.requireNonNullElse(
                index.dates(), Manifest.Dates.of(DateColumns.NONE, Fingerprint.EMPTY, DateColumns.NONE));
        Early early = dates.haveMisfits() && dates.withMisfits() == null
                ? Early.NOTHING
                : misfitDates().hasNested() ? Early.UNNESTED : Early.ALL;
        Sent sent = createAndFill(early, backup);
        // The other columns follow from sources and the mapping, so none is read, and every width is 0.
        CutReader.Contents found = reader.read(
                        Map.of(index.name(), new CutReader.Columns(List.of(), dates.columns())), (_, _) -> {})
                .get(index.name());
        requireEqual(found.documents(), sent.withoutWidths);
        if (!found.dates().equals(dates.values())) {
            throw new IllegalStateException(
                    index.name()
                            + " has the backup's documents, but reads some of their dates as other instants. Delete it."
                            + " Restore it on the JDK of the backup's cluster, or take a new backup there after finish-upgrade, or a snapshot");
        }
        System.out.printf(
                "%s: %,d documents, equal to the backup%s%n",
                index.name(),
                found.documents().documents(),
                index.dates() == null ? ", which is of a format that has no instants to compare" : "");
    }

    /** These must be younger than the documents, so that an ambiguous date is a misfit again. Any other keeps the guess that it had accepted. */
    private DateColumns misfitDates() {
        return Optional.ofNullable(index.dates())
                .map(Manifest.Dates::withMisfits)
                .orElse(DateColumns.NONE);
    }

    private Sent createAndFill(Early early, Manifest backup) throws IOException, SQLException {
        var target = UnfinishedIndex.create(remote(), index.settings());
        var mapping = new GrowingMapping(index, target);
        reader.requireSameOverHttp(index.name());
        try {
            return fill(target, mapping, early, backup);
        } catch (RuntimeException refused) {
            if (early == Early.NOTHING
                    || Stream.<Throwable>iterate(refused, Objects::nonNull, Throwable::getCause)
                            .noneMatch(Refused.class::isInstance)) {
                throw refused;
            }
            target.delete();
            boolean nested = early == Early.ALL && mapping.hasNested();
            System.out.printf(
                    "Starting again, with %s fields mapped last, since some documents are older than those.%n",
                    nested ? "the nested" : "all");
            return createAndFill(nested ? Early.UNNESTED : Early.NOTHING, backup);
        }
    }

    /** The mapping grows between files, so that no document meets a field that it is known not to fit. */
    private Sent fill(UnfinishedIndex target, GrowingMapping mapping, Early early, Manifest backup) throws IOException {
        if (early == Early.ALL) {
            mapping.addNested();
        }
        Sent sent = new Sent();
        var tombstones = new SavedTombstones(index, folder, backup.cut());
        var bar = new ProgressBar(index.contents().documents());
        long done = 0;
        int mostEarly = (int) index.fields().keySet().stream()
                .takeWhile(field -> !misfitDates().ofDocuments().contains(field))
                .count();

        for (int i = 0; i < files.size(); i++) {
            Manifest.File file = files.get(i);
            if (early != Early.NOTHING) {
                mapping.widenTo(
                        files.stream().skip(i).mapToInt(Manifest.File::width).reduce(mostEarly, Math::min));
            }
            long before = done;
            try (Rows rows = folder.documents(index.name(), file, document -> {
                sent.add(document);
                tombstones.sawDocument(document.id());
            })) {
                done += importer(file.isEarlier() ? target::bindEarlier : target::bind)
                        .run(rows, count -> bar.show(before + count))
                        .saved();
            }
        }
        requireEqual(sent.asFiled, index.contents());
        tombstones.sendThrough(importer(target::bind));
        awaitCuts();
        mapping.complete();
        return sent;
    }

    private void requireEqual(Fingerprint found, Fingerprint expected) {
        if (!found.equals(expected)) {
            throw new IllegalStateException("%s differs from the backup: it has %,d documents, and the backup %,d"
                    .formatted(index.name(), found.documents(), index.contents().documents()));
        }
    }

    /** Otherwise the first queries would get a cut that lacks the last documents. Each refresh waits for some seconds. */
    private void awaitCuts() {
        long start = System.nanoTime();
        while (remote().refresh().at("/_shards/failed").asInt() > 0) {
            if (System.nanoTime() - start > Importer.PATIENCE.toNanos()) {
                throw new IllegalStateException("no cut has all the documents of " + index.name());
            }
        }
    }

    private Importer importer(UnaryOperator<String> binding) {
        return new Importer(router, index.name(), Importer.OnClash.SKIP, bad -> {
                    throw new Refused("a document of " + index.name() + " was refused: " + bad.reason());
                })
                .boundBy(binding);
    }

    private RemoteIndex remote() {
        return new RemoteIndex(router.node(0).rest(), index.name());
    }

    /** The documents that have been read from the backup. */
    private static final class Sent {
        Fingerprint asFiled = Fingerprint.EMPTY;
        Fingerprint withoutWidths = Fingerprint.EMPTY;

        void add(CutReader.Document document) {
            asFiled = asFiled.with(document);
            withoutWidths = withoutWidths.with(new CutReader.Document(
                    document.index(),
                    0,
                    document.id(),
                    document.source(),
                    OptionalLong.of(document.version().orElse(1))));
        }
    }
}
