package io.cutline.cluster.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What {@link ReplicaLife} has a replica do next. Until it is {@link Open} or {@link Finish}, or must {@link Wait}, it is decided about again. */
sealed interface ReplicaDecision {
    /** Find this out. */
    record Ask(Question question) implements ReplicaDecision {}

    /** Do this, and look at the disk again. */
    record First(Step step) implements ReplicaDecision {}

    /** Take these steps, and open the replica. */
    record Open(List<Step> steps) implements ReplicaDecision {}

    /** Stay closed for now. */
    record Wait(Reason reason) implements ReplicaDecision {}

    /** Get rid of these files, in this order. */
    record Finish(List<Disposal> disposals) implements ReplicaDecision {}

    /** What takes a call to peers, or a long read. */
    enum Question {
        /** Whether the {@link StartCheck} objects. */
        IS_IN_DOUBT,
        A_PEER_LEADS,
        /** Whether the group can do without whatever this replica held. */
        PEERS_HAVE_EVERY_WRITE,
        /** Whether a sound peer is proved to have every write of the replica's files. */
        A_PEER_CONTAINS_THE_FILES,
        A_PEER_CONTAINS_THE_ASIDE
    }

    /** None of these deletes a replica that was ever whole. */
    enum Step {
        SALVAGE_METADATA,
        SALVAGE,
        /** Stop the index, whose group has lost what this replica holds. */
        REPORT_LOSS,
        /** Have the metadata drop its note of where the replica last served. */
        WITHDRAW_NOTE,
        /** Stop telling peers and operators that the files are intact. */
        DECLARE_OUTDATED,
        KEEP_AS_OUTGROWN,
        KEEP_AS_FORGOTTEN,
        SET_ASIDE,
        /** Make a replica from a snapshot. If that is cut short, it does not open. */
        SOW,
        /** Make a folder for a leader to fill. */
        MAKE_BLANK,
        MARK_BEGUN_AFTER_RESCUE,
        /** Have the leader fill the blank from its files, and not from its log. */
        ASK_FOR_A_SNAPSHOT,
        MARK_WHOLE,
        NOTE_LEAVING
    }

    enum Reason {
        /** The metadata is to be made afresh here, and the state does not say so yet. */
        NOT_YET_REFOUNDED,
        AHEAD_OF_ITS_GROUP,
        IN_DOUBT,
        FORGOTTEN_MOVE,
        NO_SOURCE
    }

    /** A replica's folder, and the one that was set aside for it. */
    enum Place {
        FILES,
        ASIDE
    }

    sealed interface Disposal {
        Place place();
    }

    /** Move the files to {@code forgotten/}, where nothing opens or deletes them. */
    record Keep(Place place) implements Disposal {}

    /** @param lingers whether they first lie in {@code deleted/} for a day */
    record Delete(Place place, Proof proof, boolean lingers) implements Disposal {}

    /** Why files are not the only copy of a write that anyone still wants. */
    enum Proof {
        A_PEER_CONTAINS_THEM,
        /** They never caught up, and either hold no write or belong to a group that has gone on by Raft alone. */
        NEVER_COUNTED,
        /** Their index was deleted, or metadata that knows all that they do has replaced their group. */
        GIVEN_UP,
        /** They are the metadata's, whose own checks have admitted their successor. */
        SUCCEEDED
    }

    /** What has been found out and done since the first decision of this attempt. */
    record Progress(Map<Question, Boolean> answers, Set<Step> done) {
        static final Progress NONE = new Progress(Map.of(), Set.of());

        boolean lacks(Question question) {
            return !answers.containsKey(question);
        }

        boolean affirms(Question question) {
            return answers.getOrDefault(question, false);
        }

        Progress with(Question question, boolean answer) {
            Map<Question, Boolean> more = new HashMap<>(answers);
            if (more.put(question, answer) != null) {
                throw new IllegalStateException(question + " was asked twice");
            }
            return new Progress(more, done);
        }

        Progress after(Step step) {
            Set<Step> more = new HashSet<>(done);
            if (!more.add(step)) {
                throw new IllegalStateException(step + " was taken twice");
            }
            return new Progress(answers, more);
        }
    }
}
