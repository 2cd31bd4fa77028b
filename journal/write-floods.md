# Floods of writes

## The problem

A leader refused writes only when 64 MB were under way, which is seconds of work. Six virtual machines of 4 cores could save about 130,000 writes a
second. Offered 400,000, they acknowledged 15,500 a second within 2 s and refused none; the rest waited, or never left the generator. Followers fell over
1,000 entries behind, and the node that had 2 GB of heap, not 3, made three full collections.

## Where to refuse

A leader's refusal comes too late: the bulk has been parsed, and its other parts are applied. So the node that takes a bulk decides, by the index of its first
item, before it parses the rest. ([That was not enough](bugs/43-floods-of-writes.md), and every index now has a say.) The whole request gets 429. The memory pool still bounds what leaders and bodies hold, but no longer sets the wait.

| option | why not, or why |
| --- | --- |
| refuse while the oldest write is late | By arithmetic it swings: at five times capacity it lets in five times the limit, then shuts until all is drained. |
| a fixed number of bytes under way | The right number differs a hundredfold between clusters. |
| **no more under way to a group than it answered in the last 700 ms** | Chosen. By Little's law that is the wait, on any hardware. |

Only the last was built, as `WriteWindow`. It applies once writes have queued for 250 ms, so a burst on an idle node is taken whole. It never applies below 16 bulks, nor begins below 2 MB,
and single writes have [a rule of their own](bugs/43-floods-of-writes.md). A group that has stopped answering is left out, so that its fault gets no other group's writes refused.

With the first version, the same flood had **153,600 writes a second acknowledged within 2 s**, with no takeover and no pause over 70 ms, and all was well 5 s later
(one run each; answers not checked). The generator could not send a fifth of its bulks. **Joins suffered:** of 100 a second, a quarter were refused and p99 was 8.8 s,
against 2.4 s and none before. That build also had the new admission of queries, and we did not separate the two.

## What failed on the way

`bin/cutline check --faults write-flood` wants an answer or a refusal within 4 s at p99. It took three more changes.

1. **A stall looked like a fault** (p99 9.6 s). A group silent for 2 s was left out, and the door opened on the node that was least able to bear it. In a flood the limit is
   now 8 s. We inferred this from a cut 4.4 s old, and reproduced it only in simulation.
2. **Only late answers raised the alarm** (8.2 s). Taking in a flood can leave no CPU for answers. Writes that wait now count, unless there are no more of them than a failover
   would gather. And the door is asked again after parsing, since hundreds of bulks can pass it at once.
3. **The wait was in front of the door** (5.3 and 6.7 s on a busy machine, 1.7 s on a quiet one). We had blamed the window again, but no request had spent over 2 s inside a node. The event
   loop started a thread for each new connection, and starting a thread waits until it has run. So the loop stalled, and clients opened more connections: 700 a node. Other threads now do the starting.

After that, seed 226 had a p99 of 2.2 s on the busy machine and 1.9 s on the quiet one, and served 88% and 98% of capacity. Seed 218 had 1.1 s on the quiet one.

## Followers

A follower logs entries far faster than it applies them. It now says how far it has applied, and its leader sends it at most about 4 MB more. The rest stays in the leader's log, on disk.
A follower that is held back may make the cluster yellow for a while. The first version also held back a follower that the quorum needed, so that writes waited for its shards to catch
up. With no other follower in reach, the limit is now 64 MB.

`load` and `restore` already sent refused rows again, with a growing pause, and are unchanged.
