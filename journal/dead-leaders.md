# A dead leader is replaced at once

## The problem

A killed process was noticed as a paused one is, by 1 to 1.4 s of silence. A shorter timeout would depose leaders that are only busy.

## The choice

The machine of a dead process closes its connections and refuses new ones. That of a busy or paused process does neither. So a node that has a connection closed tries a new one, and if that is refused, `PeerHealth` calls the peer *dead*.
Followers then use `Takeover`, as they do against a leader that lags: they stop taking appends, compare logs, and the best stands. No detector, timer or kind of election was added.

A firewall can refuse too. So each follower must find it for itself, and one that still reaches the leader ends the attempt. Safety does not rest on the verdict, since no read or cut relies on a leader's lease.

Six nodes of four cores in three zones, `standard`, 300 joins and 20,000 writes a second. One zone is killed, with the assembler in it, and returns 20 s later. One run of each, with [the raw lines](../results/thousand-nodes.txt).
The later build has other work in it too, which made its healthy joins slower.

| | 886b2548 | with this |
| --- | --- | --- |
| bulks, p99 and slowest, ms | 1,589, 1,692 | 86, 283 |
| oldest cut, ms | 2,692 | 1,084 |
| joins' p99, ms: healthy, the zone lost, back | 24, 32, 44 | 33, 80, 48 |
| failed requests on sound nodes | 0 | 0 |

The metadata had its new leader 0.2 s after the first takeover. A silent machine still takes an election.

## One way to hand over

There were three ways for a lead to move: Ratis's transfer, `Abdication` for a slow disk, and `Takeover`. The first two are now `HandOver`. It and `Takeover` both end by telling the heir to stand. They stay two classes, since one runs on the leader and the other without it.
Raft's election timer and the metadata's heartbeats are still detectors of their own.

A node that has returned gets its leads back after its 30 s of probation, and not after 5. In the runs above the busiest node had no CPU to spare for the first 20 s. That was not timed, so [the bug](bugs/leads-handed-back.md) stays open.

## Slow voters

- A promise gets twice as long after each that timed out, up to 80 s.
- A slow newcomer's late report could not be trusted, since it might have been filled since. It is now heard again once every voter has promised, when nothing more can be committed. Doubling its timeout would have widened the window of that loss.
- A connection that was accepted and then closed for silence makes the next one wait twice as long for its first reply, up to 32 s. That has no test. A TCP handshake must still take under 1.5 s: waiting longer would slow the healing of a partition.

## "No leader vouches" for a new index

A count with `latest` failed after 1 s, twice in 162 tries on busy nodes, and worked a second later. A group that had been silent for 6 s was taken for lost, and a new one began with 1.5 s against it.
Now a new one begins with none, and a group with a majority up is waited for until 9.5 s. `CutServiceTest` stages that.

**The cause** was found later, by doing the same from four clients on three nodes, which shared four cores with six busy loops. No count failed, but 3 of 215 writes waited out their 5 s. Each of those had a group whose first leader had lost its lead, and in two its log said that neither follower answered.
A follower's canvass had heard the leader before that took office, and heard itself after the leader's first entry. Its log seemed the best, so it claimed. Both followers promised, which made them refuse the leader, and the leader refused to promise.
The leader then had the best log, and sat out the 4 s of its inauguration. We have that order of events from reading, and `OvertakenCanvassTest` stages it.

Now a replica that has a leader by the end of its canvass does not claim. Then 476 tries lost no lead, and none waited.

## Checked on real processes

| | |
| --- | --- |
| several nodes in different sets, and their return | [on 128 machines](256-nodes.md), p99 went from 108 ms to 138 and 131, and no query failed. A whole zone was not run again |
| the assembler dies, with the other voters 250 ms apart | `next_assembler_is_far.py quorum` had cuts of 1.8, 1.6 and 1.6 s, where they had been 5.1 to 6.5. A silent assembler was not run |
| 20% of the assembler's packets lost | `lossy_node_stalls_cuts.py` had cuts of at most 1.7 s in seven spells, on four cores. [Its bug](bugs/42-lossy-node.md) needs cores far shorter, so it stays listed |
| a pause on [an eighth of the real size](../results/an-eighth.txt) | the requests of 20 s were those sent to the paused node, in a pause of 20 s. The bulks that were planned in the 10 s after it woke had a p99 of 102 ms |

In that last run a *kill* still held bulks for 1.7 s, as a pause does. Our guess is that Linux frees a process's memory before it closes its sockets, so that a node of 30 GB is silent for as long as an election takes. [The next section](#silent-leaders) tests that.

## Silent leaders

At real size a pause held bulks for up to 2.7 s, though the election timeout is 1 to 1.4. Ratis sleeps for a whole timeout, and only then asks whether the leader has been silent for that long. So it notices after 1 to 2.8 s, and a bulk waits for the unluckiest group.
Our models of Raft stand after 1 to 1.4 s, and never showed it.

Followers now use `Takeover` once the leader has sent no append and answered no call for 1 s. Each must find that for itself, over three of its own checks, so that one which was itself paused blames nobody. No message changed.
We did not go below 1 s. That is the soonest that an election could come before, and a shorter wait would cost leads to collections that cost none today.
A write that waited also looked for a later leader only every 200 ms, or 500 among small nodes. It now goes as soon as any poll has found one.

**A dying process is silent first.** One with 4 GB in small pages closed its socket 649 ms after SIGKILL, and one with 4 GB in huge pages after 29 ms. That was one try each, on a busy machine. A node's heap and large slabs ask for huge pages, but its mapped segments do not.
So a real-size kill costs about what a pause does. Only a second process that held a connection for the node could tell the two apart, and we did not build one.

**Two heirs.** On six starved nodes, one follower of the dead assembler named an heir, and three others then named another. The metadata had a leader after 3.7 s. A candidate raises its term only some time after it has begun to stand, and until then it answered that it could not be the heir.
It now refuses the motion, which ends the attempt.

**The twins' load** is as it was. A set's data lies on three nodes, so the two that are left each scan half as much again. Spreading that needs groups that overlap, and [then](sixteen-sets.md#choosing-replicas) two nodes walk the same slabs in every healthy join.
