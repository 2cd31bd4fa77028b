package io.cutline.exec.scale;

import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.disk.RosterDisk;
import io.cutline.metadata.ClusterState;
import java.util.Optional;

/** What a machine remembers of its cluster from one process to the next. */
final class ModelRosterDisk implements RosterDisk {
    ClusterState state = ClusterState.EMPTY;
    private Optional<Roster> roster = Optional.empty();

    @Override
    public Optional<Roster> readRoster() {
        return roster;
    }

    @Override
    public void writeRoster(Roster next) {
        roster = Optional.of(next);
    }

    @Override
    public boolean isVouchedFor() {
        return true;
    }

    @Override
    public void vouch() {}
}
