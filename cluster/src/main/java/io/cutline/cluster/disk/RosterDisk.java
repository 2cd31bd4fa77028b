package io.cutline.cluster.disk;

import java.io.IOException;
import java.util.Optional;

/** What a node's disk says of the cluster that it belongs to. */
public interface RosterDisk {
    /** Empty until the node has heard of a cluster. */
    Optional<Roster> readRoster() throws IOException;

    void writeRoster(Roster roster) throws IOException;

    /** Whether the node has been seen not to be a sole seed on a disk from before its cluster grew. */
    boolean isVouchedFor();

    void vouch() throws IOException;
}
