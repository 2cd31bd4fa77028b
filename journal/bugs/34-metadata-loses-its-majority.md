# Removing a voter cost the metadata its majority

Found by the outside check of f5f98ea.

**How it showed.** With two of five nodes down, the planner cut the metadata's voters to three, and all SQL stopped, even after one of the two came back
(`repro/fixed/two_of_five_down_ends_metadata.py`). And the manual's steps from two nodes to one ended all SQL (`repro/fixed/drained_voter_ends_metadata.py`).

**Causes.** The planner kept the first three voters, up or not, and the leader removed the others in order of name. A change of voters that cannot be committed cannot be undone either.
In the second case the metadata never went below three voters, or two, so the drained node stayed one, and `_cat/nodes` did not count that replica.

**The fix.**

- The planner keeps voters that are up before those that are down, and chooses again if that changes during the move.
- What the planner knows is seconds old, so before each removal, in any group, the leader asks the voters. One that cannot vote goes first, and none goes unless a majority of the rest can vote.
- A drained node that holds no shard leaves the metadata even if nobody can replace it. `_cat/nodes` counts a draining node's replica of the metadata.

Going back to one voter needed care, since an old disk that says "I am alone" is the one kind that nobody can contradict. The step starts from two voters at rest and is never given up. The roster on disk says so before the log can,
so that the node waits for every seed if it starts from that disk, and its folder gets the mark that an index's replica gets. The step is counted in the metadata, or other nodes would take the new state for one from before the cluster grew.

**Tests.** `MoveTest.votersThatAreDownGo…` and `noVoterGoes…`, `PlacementPlannerTest.theMetadataKeeps…` and `aDrainedNodeLeaves…`, and `ShrinkingTest`. The simulation of moves uses the same rule for removals.
The planner's random histories now let the metadata lose a drained voter, and no other.

**Cost.** A removal takes a round of messages more, and a second more if a voter is silent. It waits while it would leave no majority up. Draining an empty node of three, or of two, lowers the metadata's voters at once,
so the cluster bears no further loss until that is undone.
The count is an added field.

**Left.** A voter that dies between the leader's question and the commit can still stop a group that had none to spare, until it returns. If the last voter loses its disk during the step to one, an operator has to accept the loss.

**Attacked.** Someone who had not written the fix found that the step to one voter, which was first recorded as a rescue, passed for a loss of metadata ever after. By the code, the node that left kept its replica in
`forgotten/` with a false warning, and adding a field needed a leader in every group. The step now has a count of its own, and `ShrinkingTest` asserts that it is no rescue. The way up from one voter [could lose an index](metadata-on-one-disk.md), and
[a sole seed could grow again](04-sole-seed.md); both are fixed. Nothing was lost with old disks from six moments in and just after the step, nor by `accept-metadata-loss` once the cluster had grown again.
