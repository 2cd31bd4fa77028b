# A replica that could answer but not call blocked an election

Found by the outside check of f5f98ea.

**How it showed.** One node of three was dead, and a second could answer the third but not call it, as behind a firewall that works one way. The groups that it had led saved no write until the link was mended
(`repro/fixed/candidate_that_cannot_call_blocks_election.py written`).

**Cause.** It had logged a write that it could not send. So it refused its vote to the shorter log, and could ask for none itself. It cannot just give way, since what it alone holds may have been committed with the dead node.

**The fix.** Its calls now have a way. A candidate offers to collect the calls of each node that it asks for a vote. That node tries to call it, and if that fails, leaves its calls in a `Mailbox` for as long as the candidate keeps coming and cannot be called.
So the longer log is elected, and leads. To Raft this is only another path for the same messages, and no rule of voting changed.

Recovery elections do not use it. A node that [was replaced under its name](02-woken-predecessor.md) could collect its successor's calls, and a promise names no nonce that would give it away.

**Test.** `OneWayCallsTest`, on real Ratis, with acknowledged writes that only the barred replica holds. It failed without the fix. The script now says `ok`, with and without its argument.

**Cost.** Two small calls for each peer in an election, shared by the node's groups. There are three new calls, and with a node of the older build the group waits as before.

**Attacked.** Someone who had not written the fix had a woken predecessor collect its successor's calls, on real Ratis, beside a voter that could reach nobody else. The mailbox was in use, and the two neither committed nor confirmed anything,
whichever node had led. Nothing was lost. Lost packets were not tried.

## Its clients' writes

**How it showed.** It was first only read (K64). With the argument `barred` the script sends its writes to the node that cannot call, and 11 of 12 groups saved none.

**Cause.** Only Raft's own calls went by the mailbox. And only a candidate came to collect them, so where the other node led already, nobody did.

**Fix.** Writes and `GET`s use the mailbox too, once their leader has answered no call for 2 s and no detour is known. And a node offers to collect for any peer whose reply to a ping says that its own pings go unanswered.

A replaced process could collect those requests. That is no more than a client can do by connecting to it, so it meets the same checks of quorum and lease.
That was staged on real nodes, with a predecessor that had led two of six groups. It collected its neighbour's questions about who leads, but was sent no write. All 24 writes and 24 `GET`s got 503, and none took effect after the partition.

**Test.** `OneWayCallsTest.itPassesOnItsClientsRequests`, which fails without the offer. The script now says `ok` with `barred`.

**Cost.** No message changed. An older node fails such a request, which is then tried again until its time is up, as before.

**Left.** The barred node still cannot poll the metadata. Like any node that is cut off from that, it refuses SQL after 10 s and writes after 60. Replies by mailbox carry no reading of a second clock, which its leases rest on,
so we did not send polls that way. Two voters that have both restarted still wait for the link.
