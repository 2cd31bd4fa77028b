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

A node that has returned gets its leads back after its 30 s of probation, and not after 5. In the runs above the busiest node had no CPU to spare for the first 20 s. That was not timed, so [the bug](bug-new-leads-handed-back.md) stays open.

## Slow voters

- A promise gets twice as long after each that timed out, up to 80 s.
- A slow newcomer's late report could not be trusted, since it might have been filled since. It is now heard again once every voter has promised, when nothing more can be committed. Doubling its timeout would have widened the window of that loss.
- A connection that was accepted and then closed for silence makes the next one wait twice as long for its first reply, up to 32 s. That has no test. A TCP handshake must still take under 1.5 s: waiting longer would slow the healing of a partition.

## "No leader vouches" for a new index

A count with `latest` failed after 1 s, twice in 162 tries on busy nodes, and worked a second later. A group that had been silent for 6 s was taken for lost, and a new one began with 1.5 s against it.
Now a new one begins with none, and a group with a majority up is waited for until 9.5 s. `CutServiceTest` stages that. Why that group was silent for some 7 s was not found, and the real failure was not staged again.
