package io.cutline.snapshot.archive;

import io.cutline.snapshot.store.BlobStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;

/**
 * One party's side of the race between a snapshot's maker and the nodes that take it for dead. All get one verdict, whoever dies at whatever
 * step. This is Aspnes's lean consensus: each round raises a flag for a verdict, and one that gets two rounds ahead of the other has won.
 * Flags are pieces, which any sweep keeps until the snapshot has ended. So a verdict counts only if it has not ended afterwards.
 */
final class Flags {
    private final BlobStore store;
    private final SnapshotName snapshot;
    private final List<String> raised = new ArrayList<>();

    Flags(BlobStore store, SnapshotName snapshot) {
        this.store = store;
        this.snapshot = snapshot;
    }

    /** Where the maker puts its outcome before it asks for a success, so that another can record that. */
    String proposalKey() {
        return keyOf("proposal");
    }

    /** Whether it is a success. */
    boolean agree(boolean wanted) throws IOException {
        boolean verdict = wanted;
        for (int round = 1; ; round++) {
            boolean otherIsUp = isUp(round, !verdict);
            if (!isUp(round, verdict)) {
                if (otherIsUp) {
                    verdict = !verdict;
                } else {
                    raised.add(keyOf(round + " " + verdict));
                    store.write(raised.getLast(), new byte[1], 1);
                }
            }
            if (round > 1 && !isUp(round - 1, !verdict)) {
                return verdict;
            }
        }
    }

    /** Only once the snapshot has ended. What stays is mere garbage. */
    void lower() {
        raised.add(proposalKey());
        raised.forEach(key -> IOUtils.closeWhileHandlingException(() -> store.delete(key)));
    }

    private boolean isUp(int round, boolean verdict) throws IOException {
        return store.read(keyOf(round + " " + verdict), _ -> true).isPresent();
    }

    private String keyOf(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return new Piece(snapshot.id(), Piece.sumOf(bytes, bytes.length)).key();
    }
}
