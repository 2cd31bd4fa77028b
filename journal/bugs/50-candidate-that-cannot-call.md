# A replica that could answer but not call blocked an election

Found by the outside check of f5f98ea.

**How it showed.** One node of three was dead, and a second could answer the third but not call it, as behind a firewall that works one way. The groups that it had led saved no write until the link was mended
(`repro/candidate_that_cannot_call_blocks_election.py written`).

**Cause.** It had logged a write that it could not send. So it refused its vote to the shorter log, and could ask for none itself. It cannot just give way, since what it alone holds may have been committed with the dead node.

**The fix.** Its calls now have a way. A candidate offers to collect the calls of each node that it asks for a vote. That node tries to call it, and if that fails, leaves its calls in a `Mailbox` for as long as the candidate keeps coming and cannot be called.
So the longer log is elected, and leads. To Raft this is only another path for the same messages, and no rule of voting changed.

Recovery elections do not use it. A node that [was replaced under its name](02-woken-predecessor.md) could collect its successor's calls, and a promise names no nonce that would give it away.

**Test.** `OneWayCallsTest`, on real Ratis, with acknowledged writes that only the barred replica holds. It failed without the fix. The script now says `ok`, with and without its argument.

**Cost.** Two small calls for each peer in an election, shared by the node's groups. There are three new calls, and with a node of the older build the group waits as before.

**Left.** Only Raft's own calls go this way. The barred node still cannot send its clients' writes to the other, nor poll it for the metadata, and two voters that have both restarted still wait for the link.

**Attacked.** Someone who had not written the fix had a woken predecessor collect its successor's calls, on real Ratis, beside a voter that could reach nobody else. The mailbox was in use, and the two neither committed nor confirmed anything,
whichever node had led. Nothing was lost. Lost packets were not tried.
