package io.cutline.metadata;

import com.google.common.collect.ImmutableSortedMap;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Two whole indices with one name. The <i>holder</i> has it, and a hidden <i>follower</i> gets a copy of each change. At a switch they
 * trade places. At most one of them takes clients' writes, and that one has every write that was acknowledged.
 *
 * @param turn the version of the metadata in which its driver or its seals last changed. Shards obey only the highest that they have seen
 * @param history that of the metadata in that turn. Another may have forgotten a switch
 * @param wanted the index that should hold the name
 */
@Since(9)
public record Reshape(Terms terms, long turn, long history, UUID wanted, Stage stage, Progress progress) {
    /** The first five follow one another, and the last of those leads to KEEPING, or back to READY. */
    @Since(9)
    public enum Stage {
        @Tag(0)
        COPYING,
        @Tag(1)
        CHECKING,
        /** The follower's join indices are being built. */
        @Tag(2)
        WARMING,
        @Tag(3)
        READY,
        /** The holder takes no write, until the metadata logs a switch or another turn. */
        @Tag(4)
        SEALING,
        /** The follower is the former holder, and the way back. */
        @Tag(5)
        KEEPING,
        /** The metadata was lost, and only the shards can say which of the two took the last write. */
        @Tag(6)
        RECOVERING,
        /** The follower gets no more changes. It is kept until an operator discards it. */
        @Tag(7)
        STOPPED
    }

    /**
     * What the request asked for.
     *
     * @param original the index that held the name then
     * @param keepMillis for how long a former holder follows
     * @param pauseMillis after so long under a seal, an attempt at a switch is given up
     * @param changedFields empty if it began at wire level 9
     */
    @Since(9)
    public record Terms(
            UUID original,
            long keepMillis,
            long pauseMillis,
            @Since(10) @Added(tag = 0) Optional<ChangedFields> changedFields) {
        /** For one that changes no field. */
        public Terms(UUID original, long keepMillis, long pauseMillis) {
            this(original, keepMillis, pauseMillis, Optional.of(new ChangedFields(List.of(), List.of())));
        }
    }

    /**
     * @param names of the fields and sub-fields that the two indices define differently, or that only one has
     * @param keepingValues those among them whose values the request has not asked to change
     */
    @Since(10)
    public record ChangedFields(List<String> names, List<String> keepingValues) {}

    /**
     * How far the follower has got. It may have got further.
     *
     * @param position in the holder's feed of changes. Empty until that has begun
     * @param misfits by id, why the follower could not take a document's newest version before that position
     * @param documents the holder's, and {@code copied} the follower's
     * @param problem what last held it up, or empty
     */
    @Since(9)
    public record Progress(String position, Map<String, String> misfits, long documents, long copied, String problem) {
        public static final Progress NONE = new Progress("", Map.of(), 0, 0, "");

        public Progress {
            misfits = ImmutableSortedMap.copyOf(misfits);
        }

        public Progress withProblem(String text) {
            return new Progress(position, misfits, documents, copied, text);
        }
    }

    /** Whether the shards may know of a switch that this state does not. */
    public boolean isInDoubt(ClusterState state) {
        return stage == Stage.RECOVERING || history != state.history().id();
    }

    /** Whether the follower may have writes that the holder lacks. */
    boolean needsForceToDiscard(IndexInfo holder, ClusterState state) {
        return isInDoubt(state) || holder.lostWrites() || hasAcceptedLoss();
    }

    /** Whether the follower may have writes that the holder has given up. */
    boolean hasAcceptedLoss() {
        return progress.problem().equals(ReshapeChange.LOSS_ACCEPTED);
    }

    Reshape at(Stage next, Progress reached) {
        return new Reshape(terms, turn, history, wanted, next, reached);
    }

    Reshape inTurn(long next) {
        return new Reshape(terms, next, history, wanted, stage, progress);
    }

    Reshape stopped(String why) {
        return at(Stage.STOPPED, progress.withProblem(why));
    }
}
