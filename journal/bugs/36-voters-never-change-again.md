# A group could not change its voters again in that term

Found by the outside check of f5f98ea.

**How it showed.** A group stayed short of a replica on a healthy cluster, until its leader was restarted (`repro/fixed/group_cannot_get_a_voter_back.py`).

**Cause.** A Ratis leader that is elected during a removal completes it, but keeps its sender for the voter that went. Adding that node again then fails halfway, and so does every later change.
That sender also gave the leaver entries which the others might lack, and the simulation's model assumed that it was gone.

**The fix.** Such a `Replicator` sends nothing, and has Ratis drop it as it starts. So the leader need not resign.

**Test.** `MoveTest.aLeaderThatWasElectedDuringARemovalCanAddThatVoterAgain`.

**Cost.** None.

**Attacked.** Someone who had not written the fix undid it, and the script still said `ok`: a removal now waits for the voter that it stalled. The script now stalls that voter just after it has answered,
and requires an election during the removal. It shows the bug with the fix undone, and says `ok` with it.
