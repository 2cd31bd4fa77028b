# `accept-data-loss` gave up a node that was just joining

**How it showed.** `TwoHistoriesTest` failed once in CI. `accept-data-loss` followed `accept-metadata-loss` at once, and began a group empty though the node with its only replica was running.
That node then moved ten acknowledged writes to `forgotten/`.

**The causes.** Sixty runs on three crowded cores never failed, but in seven of them the first command returned while that node was still listed as down.

1. The node rests for 20 times its work between attempts to cross into the new history, and its wait for that history's first leader counted as work. So it could rest for 15 s, where the override waits 10.
2. A node that is listed as down counts as gone if it misses one call by name, unless a greeting has lately shown it to be in another history. In the midst of a crossing neither holds. Nor does it for a node that has just started.

Which message the failing run missed is not known, since its log does not say.

**The fix.** Only the verdict counts as work. And each survey first greets the nodes that are down, by address. That passes between histories, and is answered from a process's first moment. One that answers is waited for, and then named in the refusal.
Asking for two misses in a row was the other option. It only makes the window smaller, and a node may take many seconds to start.

**The test.** `aNodeThatRunsButHasYetToJoinIsNotTakenForGone` holds a node in that state. Without the fix the override succeeded. The test that failed is unchanged.
