package io.cutline.ingest;

import io.cutline.cluster.write.ComingBulk;
import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.Portion;
import io.cutline.core.CutlineException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Asks for room in each index that one bulk writes to, and holds it until the bulk is sent or this is closed.
 *
 * <p>An index that has none refuses its own items. If hardly anything else is left, the rest may be refused with them, which
 * spares a flood its parsing.
 */
public final class BulkRoom implements AutoCloseable {
    /** This little is taken beside a flood of bulks, like a single write: refusing it would cost nearly as much. */
    private static final int LIGHT_BYTES = 1 << 10;

    /** Up to this share of a bulk is hardly anything. */
    private static final double TRIFLE = 1.0 / 16;

    private final Documents documents;
    private final Map<String, Integer> bytesByIndex = new HashMap<>();
    private final Map<String, Integer> writesByIndex = new HashMap<>();
    private final Map<String, CutlineException> refusals = new HashMap<>();
    private final Map<String, ComingBulk> held = new HashMap<>();

    /** The index behind each name that the bulk uses. */
    private final Map<String, String> indexByName = new HashMap<>();

    private int allBytes;
    private int allWrites;

    /** Of all its indices. 0 until it is first asked for. */
    private int allGroups;

    BulkRoom(Documents documents) {
        this.documents = documents;
    }

    /** Counts one write. */
    public void count(String name, int bytes) {
        String index = indexByName.computeIfAbsent(name, documents::likelyTarget);
        bytesByIndex.merge(index, bytes, Integer::sum);
        writesByIndex.merge(index, 1, Integer::sum);
        allBytes += bytes;
        allWrites++;
    }

    /** Forgets a rough count, before the exact one. Room that was found is kept, and the other indices are asked again. */
    public void recount() {
        bytesByIndex.clear();
        writesByIndex.clear();
        indexByName.clear();
        refusals.clear();
        allBytes = 0;
        allWrites = 0;
    }

    /** Once all items are counted. Completes when the bulk may go on to {@link #awaitTurn}. */
    CompletableFuture<Void> turnIn(WriterShares shares, WriteRequest request) {
        return shares.turn(request.team(), allWrites, allBytes, bytesByIndex.keySet(), this::isOfAFlood);
    }

    /** Just before the bulk is sent, which must be followed by {@link #close}. */
    void awaitTurn() {
        ask();
        Map<String, CompletableFuture<Boolean>> turns = new HashMap<>();
        held.forEach((index, bulk) -> turns.put(index, bulk.turn()));
        turns.forEach((index, turn) -> {
            if (!turn.join()) {
                refusals.put(index, Documents.tooFast(index));
            }
        });
    }

    /** Whether most of the bulk is for indices that are refusing bulks. */
    private boolean isOfAFlood() {
        return bytesByIndex.keySet().stream()
                        .filter(documents::isFlooded)
                        .mapToDouble(this::shareOfIndex)
                        .sum()
                > 0.5;
    }

    /** Once all items are counted. Gives a refusal if nearly all are refused. */
    public Optional<CutlineException> ask() {
        int lightBytes = bytesByIndex.values().stream()
                .filter(bytes -> bytes <= LIGHT_BYTES)
                .reduce(0, Integer::sum);
        // A bulk may be made of nothing but light parts, for many indices.
        boolean sparesLight = lightBytes <= Math.max(LIGHT_BYTES, allBytes * TRIFLE);
        bytesByIndex.forEach((index, bytes) -> {
            if (!held.containsKey(index) && (bytes > LIGHT_BYTES || !sparesLight)) {
                askFor(index, bytes);
            }
        });
        double refusedShare =
                refusals.keySet().stream().mapToDouble(this::shareOfIndex).sum();
        return refusals.values().stream().findFirst().filter(_ -> refusedShare >= 1 - TRIFLE);
    }

    private void askFor(String index, int bytes) {
        try {
            documents.requireRoom(index);
            documents.expect(index, bytes).ifPresent(bulk -> held.put(index, bulk));
        } catch (CutlineException refusal) {
            refusals.put(index, refusal);
        }
    }

    /** Throws OVERLOADED if the index behind this name had no room. */
    void require(String name) {
        String index = indexByName.get(name);
        if (refusals.containsKey(index)) {
            throw refusals.get(index);
        }
    }

    /** Once all items are counted. */
    Portion portionOf(String name) {
        if (allGroups == 0) {
            allGroups = writesByIndex.keySet().stream().mapToInt(this::groupsOf).sum();
        }
        String index = indexByName.get(name);
        return new Portion(shareOfIndex(index), Math.max(0, allGroups - groupsOf(index)));
    }

    private int groupsOf(String index) {
        return documents.mostGroupsFor(index, writesByIndex.get(index));
    }

    private double shareOfIndex(String index) {
        return (double) bytesByIndex.get(index) / allBytes;
    }

    /** Doing so again does nothing. */
    @Override
    public void close() {
        held.values().forEach(ComingBulk::close);
        held.clear();
    }
}
