package io.cutline.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * The part of a replica's log that no leader can contradict, unless the group has lost committed entries. Voters that return with
 * old disks go through the same terms again, so an entry is known by its writer as well as by its term.
 *
 * @param end the index of the last
 * @param lastTerm of the whole log, or of the state if there is no log
 */
record CommittedEntries(RaftLog log, long end, long lastTerm) {
    /** The run of Ratis that wrote an entry. Empty if there is no entry, or it is one of Ratis's own. */
    static Optional<UUID> writerOf(LogEntryProto entry) {
        return Optional.ofNullable(entry)
                .filter(LogEntryProto::hasStateMachineLogEntry)
                .map(ours -> UUID.nameUUIDFromBytes(
                        ours.getStateMachineLogEntry().getClientId().toByteArray()));
    }

    boolean areContradictedBy(AppendEntriesRequestProto append, Optional<UUID> previousWriter) throws IOException {
        for (LogEntryProto entry : append.getEntriesList()) {
            if (entry.getIndex() <= end && differs(TermIndex.valueOf(entry), writerOf(entry))) {
                return true;
            }
        }
        return append.hasPreviousLog()
                && append.getPreviousLog().getIndex() <= end
                && differs(TermIndex.valueOf(append.getPreviousLog()), previousWriter);
    }

    private boolean differs(TermIndex theirs, Optional<UUID> writer) throws IOException {
        TermIndex own = log.getTermIndex(theirs.getIndex());
        if (own == null) {
            return theirs.getTerm() > lastTerm;
        }
        return !own.equals(theirs) || (writer.isPresent() && !writer.equals(writerOf(log.get(own.getIndex()))));
    }
}
