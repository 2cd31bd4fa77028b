package io.cutline.raft;

/** The safeguards that a {@link ModelRaft} can be made to lack, so that a story shows what each is for. */
enum Bug {
    NONE,
    /** Plain Raft. */
    NO_GATE,
    /** A leader admits a replica on its own word. */
    MARKER_NOT_COMMITTED,
    /** An admitted replica votes before it has caught up. */
    TRUSTED_ON_ADMISSION,
    /** A recovery election needs only a majority. */
    ELECTION_BY_A_MAJORITY,
    RECOVERING_REPLICA_CONFIRMS,
    /** A replica is refilled with the entries that once made it the only voter. */
    REFILLED_WITH_ITS_TIME_ALONE,
    /** A voter that is joining or leaving gets entries as soon as any other. */
    NO_REPLICATION_LIMIT,
    /** A replica votes only if its own log names both the candidate and itself, as in Ratis. */
    VOTES_BY_CONFIGURATION,
    /** Likewise, and a recovery election is left out because of a voter that has stopped voting. */
    STOPPED_VOTER_COUNTED,
    /** A newcomer is made a voter before it may vote. */
    JOINS_UNTRUSTED,
    /** A recovery election asks only the voters that the log names. */
    LOGGED_VOTERS_SUFFICE,
    /** A learner is sent entries at once, and stands in for a voter in committing them. */
    LEARNER_COUNTED,
    /** A learner answers reads as soon as it has started, on whatever its disk holds. */
    LEARNER_TRUSTED_AT_ONCE
}
