package io.cutline.shard.store;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.date.ZoneNameMatching;
import io.cutline.core.memory.Turns;
import io.cutline.shard.Shard;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.Cells;
import io.cutline.shard.document.DocumentParser;
import io.cutline.shard.document.Patch;
import io.cutline.shard.feed.Seal;
import io.cutline.shard.part.Newest;
import io.cutline.shard.part.RowZones;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;

/** Applies the writes of one log entry to a view's open memtable. A write is checked in full before it changes anything. */
final class EntryApplier {
    /** The old source, its text, its tree, the new source, and then all that any document takes. */
    private static final int MEMORY_PER_PATCHED_BYTE = 8;

    /** A sub-field has its own string, that as UTF-8, and a place in the row. */
    private static final long MEMORY_PER_COPIED_BYTE = 4;

    /** A refusal may quote a key or a value, and is kept in case the write is sent again. */
    private static final int LONGEST_REASON = 1000;

    private static final int MOST_HELD_BYTES = 16 << 10;

    private final View view;
    private final DocumentParser parser;
    private final RowZones zones;
    private final int wireLevel;
    private final long term;
    private final Turns.Turn turn;
    private final Turns reads;
    private final WriteDigest digest;
    private Progress progress;
    private long rewrittenBytes;

    /** @param turn grows with what the updates rewrite, which the entry's own size does not tell */
    EntryApplier(
            View view,
            DocumentParser parser,
            RowZones zones,
            Progress before,
            Shard.Stamp stamp,
            Turns.Turn turn,
            Turns reads) {
        this.view = view;
        this.parser = parser;
        this.zones = zones;
        this.wireLevel = stamp.wireLevel();
        this.term = stamp.term();
        this.turn = turn;
        this.reads = reads;
        this.digest = new WriteDigest(before.writesDigest());
        this.progress = before.entering(stamp, parser.mapping().keepDeletesMillis());
    }

    long rewrittenBytes() {
        return rewrittenBytes;
    }

    Progress progress() {
        return progress.withWritesDigest(digest.value());
    }

    WriteResult apply(Write write) throws IOException {
        try {
            if (progress.seal().isClosed() && write.needsOpenShard()) {
                throw Seal.refusal();
            }
            DocumentParser.checkId(write.id());
            Newest old = view.newest(write.id(), progress);
            return switch (write) {
                case Write.Index index -> {
                    requireRound(index.id(), index.importRound());
                    check(index.id(), old, index.expected());
                    yield put(
                            index.id(),
                            old,
                            index.source(),
                            index.importRound() > 0,
                            numberAfter(index.id(), old, index.external()));
                }
                case Write.Create create -> create(create, old);
                case Write.Update update -> update(update, doc -> Patch.byPath(doc, parser), old);
                case Write.UpdateBySpelling update -> update(update.request(), Patch::bySpelling, old);
                case Write.Delete delete -> delete(delete, old);
                case Write.Renumber renumber -> renumber(renumber);
                case Write.Pinning pinning -> pin(pinning);
                case Write.KeepDeletes hold -> keepDeletes(hold);
                case Write.SetSeal order -> setSeal(order);
                case Write.Copy copy -> copy(copy, old);
                case Write.PinZones _ -> new WriteResult.Unchanged(new Version(progress.maxSeqNo(), term, 0));
            };
        } catch (CutlineException refused) {
            return new WriteResult.Failed(refused.code(), shortened(refused.getMessage()));
        }
    }

    /**
     * For work on a document that changes nothing and depends only on the log. Even a bug in it is only a refusal: thrown, it would stop
     * every replica at this entry for ever.
     */
    static <T> T failingAlone(Supplier<T> parsing) {
        try {
            return parsing.get();
        } catch (CutlineException refused) {
            throw refused;
        } catch (RuntimeException e) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    "the document cannot be parsed (", e.getClass().getSimpleName(), ")");
        }
    }

    private <T> T parsing(Supplier<T> work) {
        return ZoneNameMatching.atWireLevel(wireLevel).call(() -> zones.call(() -> failingAlone(work)));
    }

    private static String shortened(String reason) {
        return reason.codePointCount(0, reason.length()) <= LONGEST_REASON
                ? reason
                : reason.substring(0, reason.offsetByCodePoints(0, LONGEST_REASON)) + "...";
    }

    private WriteResult renumber(Write.Renumber renumber) {
        progress = progress.with(progress.epochs().after(renumber, progress.maxSeqNo()));
        return new WriteResult.Unchanged(new Version(progress.maxSeqNo(), term, 0));
    }

    private WriteResult pin(Write.Pinning pinning) {
        progress = progress.with(progress.pins().after(pinning, progress.maxSeqNo()));
        return new WriteResult.Unchanged(new Version(progress.maxSeqNo(), term, 0));
    }

    private WriteResult keepDeletes(Write.KeepDeletes hold) {
        progress = progress.with(progress.keptDeletes().with(hold.feed(), hold.sinceMillis()));
        return new WriteResult.Unchanged(new Version(progress.maxSeqNo(), term, 0));
    }

    private WriteResult setSeal(Write.SetSeal order) {
        progress = progress.with(progress.seal().after(order));
        return new WriteResult.Unchanged(new Version(progress.maxSeqNo(), term, 0));
    }

    private WriteResult copy(Write.Copy copy, Newest old) {
        progress = progress.with(progress.seal().after(copy));
        if (copy.source().isEmpty()) {
            return remember(copy.id(), old, copy.version());
        }
        byte[] source = copy.source().get();
        turn.growTo(bytesOfCopies(source.length));
        return put(copy.id(), old, parsing(() -> parser.cellsOfAccepted(source)), copy.version());
    }

    private void requireRound(String id, int round) {
        if (round > 0 && round < parser.mapping().firstImportRound()) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error("[", id, "]: a query may have deleted it since it was read");
        }
    }

    private WriteResult create(Write.Create create, Newest old) {
        requireRound(create.id(), create.importRound());
        if (old instanceof Newest.Row) {
            throw conflict(
                    create.id(),
                    "document already exists (current version [" + old.version().number() + "])");
        }
        if (old != null && create.external().isPresent()) {
            throw conflict(
                    create.id(),
                    "document was deleted (current version [" + old.version().number() + "])");
        }
        return put(
                create.id(),
                old,
                create.source(),
                create.importRound() > 0,
                numberAfter(create.id(), old, create.external()));
    }

    private WriteResult update(Write.Update update, Function<byte[], Patch> reading, Newest old) throws IOException {
        long keyBytes = Patch.bytesOfKeys(update.doc());
        turn.growTo(keyBytes);
        Patch patch = parsing(() -> reading.apply(update.doc()));
        if (!(old instanceof Newest.Row) && update.upsert().isEmpty()) {
            throw ErrorCode.DOCUMENT_MISSING.error("[", update.id(), "]: document missing");
        }
        check(update.id(), old, update.expected());
        long number = numberAfter(update.id(), old, Optional.empty());
        if (!(old instanceof Newest.Row row)) {
            return put(update.id(), old, update.upsert().orElseThrow(), false, number);
        }
        if (rewrittenBytes > Shard.MOST_REWRITTEN_BYTES) {
            throw ErrorCode.OVERLOADED.error(
                    "[",
                    update.id(),
                    "]: the updates before it have rewritten ",
                    Shard.MOST_REWRITTEN_BYTES >> 20,
                    " MB of this shard's documents at once; send it again");
        }
        byte[] narrow = row.part().source(row.row(), reads);
        long size = narrow.length;
        // A wide one is read again, so that it is not held during the wait.
        narrow = size > MOST_HELD_BYTES ? null : narrow;
        turn.growTo(keyBytes
                + 2 * rewrittenBytes
                + MEMORY_PER_PATCHED_BYTE * size
                + bytesOfCopies(size + update.doc().length));
        byte[] before = narrow != null ? narrow : row.part().source(row.row(), reads);
        rewrittenBytes += before.length;
        Patch.Result patched = parsing(() -> patch.applyTo(before));
        Cells cells = parsing(() -> {
            requireObjects(update.doc());
            return parser.parsePatched(patched.source(), update.doc(), wireLevel < 10);
        });
        // An import takes back a document that still has the number it gave it, and a noop would keep that.
        return patched.changed() || !update.detectNoop() || parser.mapping().isBeingImported()
                ? put(update.id(), old, cells, number)
                : new WriteResult.Unchanged(old.version());
    }

    /** What sub-fields add to a document of this size, which its entry's size does not tell either. */
    private long bytesOfCopies(long sourceBytes) {
        return MEMORY_PER_COPIED_BYTE * (parser.mostCopies() - 1) * sourceBytes;
    }

    private WriteResult delete(Write.Delete delete, Newest old) {
        check(delete.id(), old, delete.expected());
        long number = numberAfter(delete.id(), old, delete.external());
        boolean found = old instanceof Newest.Row;
        // A delete can overtake the write that it undoes, if writes carry versions or are being copied from elsewhere.
        boolean remembered =
                found || delete.external().isPresent() || parser.mapping().keepDeletesMillis() > 0;
        if (!remembered) {
            return new WriteResult.NothingToDelete(Optional.ofNullable(old).map(Newest::version));
        }
        return remember(delete.id(), old, number);
    }

    /** Leaves a tombstone, whether or not there was a document. */
    private WriteResult remember(String id, Newest old, long number) {
        boolean found = old instanceof Newest.Row;
        Version version = supersede(old, found ? -1 : 0, number);
        BytesRef key = new BytesRef(id);
        if (wireLevel >= WriteDigest.FIRST_WIRE_LEVEL) {
            digest.addTombstone(key, version);
        }
        view.openMemtable().addTombstone(key, version, progress.clock().millis());
        return found
                ? new WriteResult.Applied(WriteResult.Effect.DELETED, version)
                : new WriteResult.NothingToDelete(Optional.of(version));
    }

    private WriteResult put(String id, Newest old, byte[] source, boolean isCopy, long number) {
        turn.growTo(bytesOfCopies(source.length));
        return put(id, old, parsing(() -> isCopy ? parser.cellsOfCopy(source) : cellsOfNew(source)), number);
    }

    private Cells cellsOfNew(byte[] source) {
        requireObjects(source);
        return parser.cellsOf(source);
    }

    private void requireObjects(byte[] source) {
        if (wireLevel >= 10) {
            parser.requireObjects(source);
        }
    }

    private WriteResult put(String id, Newest old, Cells cells, long number) {
        boolean replaces = old instanceof Newest.Row;
        Version version = supersede(old, replaces ? 0 : 1, number);
        BytesRef key = new BytesRef(id);
        if (wireLevel >= WriteDigest.FIRST_WIRE_LEVEL) {
            digest.addRow(key, version, cells);
        }
        view.openMemtable().add(key, version, cells, parser.mapping());
        return new WriteResult.Applied(replaces ? WriteResult.Effect.UPDATED : WriteResult.Effect.CREATED, version);
    }

    /** Takes the next sequence number, and ends the old row at it. */
    private Version supersede(Newest old, int documentsAdded, long number) {
        progress = progress.afterWrite(documentsAdded);
        if (old instanceof Newest.Row row) {
            row.part().endings().add(row.row(), progress.maxSeqNo());
        }
        return new Version(progress.maxSeqNo(), term, number);
    }

    /** The document's version after a write, or a conflict. */
    private static long numberAfter(String id, Newest old, Optional<Write.External> external) {
        if (old == null) {
            return external.isPresent() ? external.get().version() : 1;
        }
        long current = old.version().number();
        if (external.isEmpty()) {
            return current == Long.MAX_VALUE ? current : current + 1;
        }
        long given = external.get().version();
        if (given < current || (given == current && !external.get().orEqual())) {
            String relation = external.get().orEqual() ? "higher than" : "higher or equal to";
            throw conflict(
                    id, "current version [" + current + "] is " + relation + " the one provided [" + given + "]");
        }
        return given;
    }

    private static void check(String id, Newest old, Optional<Write.Expected> condition) {
        if (condition.isEmpty()) {
            return;
        }
        Write.Expected expected = condition.get();
        String required = "required seqNo [" + expected.seqNo() + "]"
                + (expected.term() == Write.Expected.ANY_TERM ? "" : ", primary term [" + expected.term() + "]");
        if (!(old instanceof Newest.Row)) {
            throw conflict(id, required + ", but no document was found");
        }
        Version found = old.version();
        if (!expected.isMetBy(found)) {
            throw conflict(
                    id,
                    required + ". current document has seqNo [" + found.seqNo() + "] and primary term [" + found.term()
                            + "]");
        }
    }

    private static CutlineException conflict(String id, String reason) {
        return ErrorCode.VERSION_CONFLICT.error("[", id, "]: version conflict, ", reason);
    }
}
