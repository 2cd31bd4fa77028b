package io.cutline.shard.projection;

import io.cutline.shard.part.Change;
import io.cutline.shard.part.ChangeBacklog;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The writes that arrive while a projection is built. A long build would fall behind what the {@link ChangeBacklog} keeps for a
 * whole node, so it gathers those of its own shards as it goes, and is charged for them. For one thread.
 */
final class WaitingWrites {
    private final Members members;
    private final Change[] last;
    private final List<List<Change>> byMember;
    private long bytes;

    /** @param at each member's last write that is among the sorted rows */
    WaitingWrites(Members members, Change[] at) {
        this.members = members;
        last = at.clone();
        byMember =
                Stream.<List<Change>>generate(ArrayList::new).limit(at.length).toList();
    }

    /**
     * Takes hold of the writes so far, and gives what they all take of the heap.
     *
     * @throws NoRoomException if some have been let go of, so that the projection could never be made current
     */
    long gather() throws NoRoomException {
        for (int member = 0; member < last.length; member++) {
            long end = members.get(member).lastChange().seqNo();
            while (last[member].seqNo() < end) {
                Change next = last[member].next();
                if (next.isLost()) {
                    throw new NoRoomException();
                }
                bytes += next.bytesSince(last[member]);
                byMember.get(member).add(next);
                last[member] = next;
            }
        }
        return bytes;
    }

    List<Change> of(int member) {
        return byMember.get(member);
    }
}
