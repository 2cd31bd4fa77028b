package io.cutline.raft;

import io.cutline.raft.ModelCalls.Entry;
import java.util.ArrayList;
import java.util.List;

/** The disk of a {@link ModelRaft}. Everything is synced at once. Losing it is a separate fault. */
final class Disk {
    long term;
    long promisedTerm;
    boolean everTrusted;
    String vote = "";
    final List<Entry> log = new ArrayList<>();

    /** The index of the last configuration, or -1. */
    int configured() {
        int index = log.size() - 1;
        while (index >= 0 && log.get(index).current().isEmpty()) {
            index--;
        }
        return index;
    }

    Disk duplicate() {
        Disk replica = new Disk();
        replica.term = term;
        replica.promisedTerm = promisedTerm;
        replica.everTrusted = everTrusted;
        replica.vote = vote;
        replica.log.addAll(log);
        return replica;
    }
}
