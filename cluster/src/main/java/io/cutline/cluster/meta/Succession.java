package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.History.Weight;
import io.cutline.metadata.LastServed;

/** Makes the next state from a command, with the version and the records that every change brings. */
public final class Succession {
    private Succession() {}

    /**
     * The same state if the command changes nothing. A refusal is thrown.
     *
     * @param reign that of the leader which logged it, or 0 if that was of a build which kept no history
     */
    public static ClusterState next(ClusterState state, Command command, long reign) {
        ClusterState base = command instanceof Command.BeginHistory loss ? loss.baseGiven(state) : state;
        ClusterState changed = command.applyTo(base);
        if (changed.equals(state)) {
            return state;
        }
        ClusterState next = changed.withVersion(changed.version() + 1);
        return reign == 0
                ? next
                : next.withHistory(base.ancestry().leadingTo(next, reign, weightOf(command)))
                        .withLastServed(LastServed.between(base, next));
    }

    /** A command that is not named here is taken for a client's, which can only make a node wait for an operator. */
    private static Weight weightOf(Command command) {
        return switch (command) {
            case Command.SeeNodes _,
                    Command.Testify _,
                    Command.NoteStops _,
                    Command.Resume _,
                    Command.EndLeases _,
                    Command.Freeze _,
                    Command.Thaw _,
                    Command.ChangeCuts(CutChange.Adopt _),
                    Command.ChangeCuts(CutChange.GiveUp _),
                    Command.ChangeCuts(CutChange.Forget _) -> Weight.NOTHING;
            case Command.SetVoters _,
                    Command.ChangeGroups _,
                    Command.FinishDeletion _,
                    Command.MarkForced _,
                    Command.NoteLoss _ -> Weight.PLACEMENT;
            default -> Weight.CLIENTS_CHANGE;
        };
    }
}
