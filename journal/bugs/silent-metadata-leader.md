# Nodes were slow to find the metadata's next leader

Found by the developers, in their own tests and reviews.

**How it showed.** In the fault check of the [refused work](../refused-work.md), a node learned of a change a second after another had, when the metadata's leader had fallen silent.

**Cause.** A node whose poll had timed out went round the voters, found none leading yet, and came back to the silent one, which cost it 1.5 s more. Its first poll of the new leader was then held for half a second like any other.

**Fix.** The silent voter is polled on the side, and a poll that looks for the leader is held only briefly.

**Test.** All seven cases of `SilentLeaderTest` failed before.

**Cost.** While there is no leader, the voters that do answer are polled more often.

**Attacked.** By reading only: the side poll goes through the same checks as any other, so a deposed leader can give it no older state and no longer lease than before. Nothing was found.
