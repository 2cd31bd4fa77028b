# With every clock stopped, a failed write appeared after a later `GET` (412)

**How it showed.** A leader and its quorum are suspended, with all their clocks, while the sender's runs on. The write gets 503. The leader wakes, answers a `GET` with 404, and then logs or commits the write, which by its clocks has not expired.
Only [clocks](193-failed-write-after-a-read.md) kept that order. `ResendSimulationTest.norDoesItLetOneAppearAfterALaterRead` failed in all four of its cases.

**The fix.** A read takes its turn in the line of [tickets](../tickets.md). A write of its document that comes later with an older ticket is sent back, so its sender must look again. One that came earlier is waited for (`KeysInTheLog`).
`_count` and `_tombstones` do the same for all documents.

**The cost.** A `GET` of a document that is being written takes as long as that write. A write after a read through another node takes a round trip more.

## Why cuts, and so other documents, still go by clocks

The order of a failed write A against a write B of another document shows only in a cut that has B and lacks A. To rule that out with no clock, a system must break promise 4 or promise 8.

Let a node S be up and reachable, with messages that take *d* to arrive. By promise 8 it takes writes. Take two runs.

1. S sends A at time 0 and waits. A arrives at *d*, and must be applied, now or after some further exchange. Call the last message of S that it needs *m*, and count time from when that was sent.
2. The same, but just after *m* was sent all the other nodes are suspended, with their clocks, until S has answered with an error. A client then writes B through another node.

For all the others, run 2 is run 1 with an unrelated B. So in run 1 no cut may hold any write that was sent after *m* until *m* has arrived. They cannot know whether such an *m* is under way unless S has told them before, and then they wait from that moment.
So every write of S leaves the cuts at least *d* behind. With *d* of 2 s and steady writes, that breaks promise 4 in a healthy cluster. S could also never answer with an error, but then it holds its clients for as long as it is cut off.

**What could be had** is that order for near senders alone. Each cut would void every ticket, so most calls would be sent back, which [costs](../tickets.md#the-cost) about a third more CPU. Each cut would wait for the writes in the log, and all writes for the slowest near sender.
A sender that is late once would still fall back on clocks. That was reasoned through and not built. It would narrow a fault that takes the suspension of a whole quorum, wall clocks included, for 20 s, and would slow every cluster that never has it.

**Two peers could vouch for a leader,** as [for a query](440-neighbours-stop-together.md). Each entry and each cut would wait for the slower follower, and a suspension of three would do what one of two does. That was not built.

## Senders that cuts wait for

A sender notes each write that it gives up with no word from the leader that it has expired, before it tells its client (`GivenUpWrites`). It names that expiry in its reply to each cut's gate.
The assembler passes it on with the question, and the leader moves its own time on to it before it answers. The write is then refused if it comes, and if it is in the log, the leader vouches for no cut until it is decided.

- A later write B is sent after the client was told, and so after the note. Only a round that had closed the sender's gate before that, and closes B's after B, misses it. The suspension must then end within that round.
- The leader does the judging. Had the assembler withheld the group's cuts until the sender heard from the leader, one sender with a broken link could have stopped them.
- A group is named for as long as it is silent, and for 20 rounds more. It costs nothing while nothing fails.

**Tests.** `GivenUpWritesTest` of `cluster` has the sender and the leader, with the write in a link or in the log. That of `cut` has the way between them. It was not staged on real nodes.

**Left** is a sender that is also cut off from the assembler, or has restarted, by the proof above. `expectedToFail…` shows it.
