package io.cutline.tools.files;

import java.io.IOException;
import java.util.stream.LongStream;

/**
 * A reading of a file to its end, before anything is changed.
 *
 * @param lines the line of its last row
 * @param makesIds whether some row's id is made by the load, and not named by an action
 * @param hasActions whether some row is an action that names its id, so that their order matters
 * @param hasUpserts whether some row {@link Row.Document#differsIfRepeated}
 * @param repeated among the ids of actions, and of rows that replace
 */
record Rehearsal(long lines, boolean makesIds, boolean hasActions, boolean hasUpserts, RepeatedIds repeated) {
    /** @param replacing whether a row is to replace the document that has its id, so that no two rows may share one */
    static Rehearsal of(DataFile file, Ids ids, boolean replacing, Digits digits, MissingColumns missing)
            throws IOException {
        long actions = 0;
        boolean hasUpserts = false;
        boolean hasIdentities = replacing;
        LongStream.Builder idHashes = LongStream.builder();
        long last = 0;
        long good = 0;
        long bad = 0;
        String firstFault = null;
        try (Rows rows = file.open(ids)) {
            for (var row = rows.next(); row.isPresent(); row = rows.next()) {
                last = row.get().line();
                switch (row.get()) {
                    case Row.Rejected(long line, String reason) ->
                        firstFault = bad++ == 0 ? "line " + line + ": " + reason : firstFault;
                    case Row.Document document -> {
                        good++;
                        actions += document.action().isPresent() ? 1 : 0;
                        hasUpserts = hasUpserts || document.differsIfRepeated();
                        hasIdentities = hasIdentities
                                || document.action()
                                        .flatMap(BulkAction::identity)
                                        .isPresent();
                        for (String source : document.documents()) {
                            Leaves.forEach(source, (name, token, text) -> {
                                var cell = new Cell(document.line(), name, text);
                                digits.see(cell, token);
                                missing.see(cell);
                            });
                        }
                        if (replacing || document.action().isPresent()) {
                            idHashes.add(Sha256.brief(document.id()));
                        }
                    }
                }
            }
        }
        if (bad > good) {
            throw new IOException("%,d of its %,d rows are bad, from %s".formatted(bad, bad + good, firstFault));
        }
        missing.requireNone();
        digits.requireAllKept();
        RepeatedIds repeated = RepeatedIds.among(idHashes.build());
        if (hasIdentities) {
            repeated.requireOneDocumentEach(file, ids);
        }
        return new Rehearsal(last, good > actions, actions > 0, hasUpserts, repeated);
    }
}
