# Fewer entries, and fewer wakes for each

## The problem

On [48 machines](the-whole-by-classes.md), 20,000 writes a second took 50 cores, and doing nothing took 24 of those. A bulk of 550 documents goes to 112 groups, so each group made about 30 entries a second, of six documents each.
An entry costs three syncs, two checks of the term, two appends and about 25 wakes, whatever it holds. [Group commit](group-commit.md) hardly helps, since an entry is answered before the next bulk comes.

## How it was measured

Three local nodes with the same groups as a node of the whole (six of orders, one of suppliers) took 1,250 writes a second in bulks of 35. Wakes are voluntary switches in `/proc`, and packets are from `ss`.
Its groups' threads woke 1,970 times a second, and the real ones 1,920. A patched build counted each group 14 times, so that a bulk seemed to go to as many as on the whole.
The machine's load was 50 to 220 on 32 cores, so **only the counts mean much.** The same build's CPU differed by half between runs.

| a node and second, one run each | wakes | packets | appends | checks of the term |
| --- | ---: | ---: | ---: | ---: |
| before | 3,560 | 1,035 | 176 | 132 |
| without the idle wakes | 3,503 | 1,065 | 182 | 145 |
| and with patience | 2,775 | 906 | 147 | 98 |
| and with commits told after 90 ms | 2,562 | 812 | 107 | 101 |
| and with one follower asked | 2,355 | 648 | 94 | 48 |
| later, before | 3,275 | 961 | 161 | 122 |
| and all of it, with overlap remembered | 2,105 | 593 | 80 | 41 |

About 1,000 of the wakes and 310 of the packets are there without any write. In the second row entries were answered sooner, so there were more of them. For each append it had 5% fewer wakes, and an idle node had 906 against 973.
In the last pair a node took 986 and 596 CPU-ms a second, without its compiler. The bulks' median was 87 and 80 ms there, on cores that were nearly full. With cores to spare it had been 34, so expect it to rise by up to 50 ms.
These runs had no queries. The fault check judged answers and writes under the same patched build, through six kinds of fault.

## What changed

**A bulk's patience grows with its spread.** Each request says to how many groups its bulk goes, over all its indices. Once writers overlap, a leader keeps entries 4 ms apart for each group beyond two, up to 20 ms. Beyond 20 groups it is a millisecond for each, and 75 at most.
A batch goes by its least patient part, so a single write takes it along at once. So does a size of 8 kB, where the documents cost as much as the entry. The field is skippable, so it works before `finish-upgrade`.

**News of a commit waits 90 ms** for an entry to carry it, where it waited 50. Otherwise each spaced entry would be followed by a message of its own. No node hears of a cut until 150 ms after its instant.

**Among more than 16 nodes a leader asks one follower for its term,** and the other after 10 ms, as small nodes already did. Smaller clusters still ask both, since those replies stand in for [probes of the voters](bugs/706-suspended-nodes-use-lapsed-leases.md).

**Three kinds of wake did no work.**

- Ratis woke a thread of its pool to make the reply to each append. The log's writer now does that, and a heartbeat never leaves the replica's own thread.
- Each commit woke both replicators, only to set a timer. They now set it when they send.
- The thread that applies polled ten times a second, because Ratis's signal is lost if it comes just before the wait. Ours is kept. A replicator could lose one in the same way, and then sat on an entry until its next heartbeat.

| option | why not |
| --- | --- |
| A millisecond for each group beyond eight | Built first. It does nothing for many small bulks on a few nodes, as below |
| The same spacing for every write among many nodes | Single writes that overlap would wait too, and their clients' rate would fall with that |
| By the groups of the request's own index | The suppliers' groups, a seventh of all, would go on making 30 entries a second |
| Leave the spaced mode after one batch without company, as small nodes do | Built first. Bulks come at random, so a quarter of the batches had one part, and it left 15 to 18 entries a second. Overlap is now remembered for half a second |
| Spacing of 100 ms or more | A follower would apply a commit at about the time that its cut arrives |
| One log and one sync for all the groups of a set | It would save most of what is left, but Ratis owns each group's files. It needs a Raft core of our own |
| A direct executor in place of Ratis's whole pool | That also sends the call to stand in a hand-over, which blocks |

## Many small bulks on few nodes

One group of orders took 150 bulks a second, of four documents, on three nodes. The two settings ran in turn, twice.

| patience | wakes | packets | a node's CPU-ms a second | bulks' p50 in ms |
| --- | --- | --- | --- | --- |
| none | 2,848, 2,819 | 770, 762 | 811, 825 | 26, 29 |
| 20 ms | 2,089, 2,151 | 593, 614 | 653, 644 | 31, 30 |

With seven groups and 100 bulks a second the cores were full, and about as much patience changed nothing: 3,746 wakes against 3,904. Entries are then 25 ms apart anyway. `rides`, `helpdesk` and `bank` were not timed.

**The cost** falls on a few writers that each wait for their answer, and send small bulks to three groups or more. They make a round at most once in that patience, until together they bring a group 8 kB. That was not timed. A lone writer never waits.

## The probes of the voters

Six nodes took 15 bulks and 3 joins a second. A node answered 1.9 probes a second under 5ab525a0, and 10.6 with [the fix of 706](bugs/706-suspended-nodes-use-lapsed-leases.md), among some 210 calls in both. Packets were 501 and 506.
So it costs less than a probe for each request of a write, and nothing that we could see. Among three nodes it costs none, and above 16 a write needs no voter. We left it as it is.

## What is left

An idle node's wakes are spread thin. Of 973 on three nodes, its replicas' own threads had 132, the control lane 112, the write lane 93, the replicators 82, Raft's timers 59, cuts 53, and Ratis's watch for pauses 29. No caller had a tenth of the CPU.
Its calls were appends 40, checks of the term 36, cuts 24 and pings 20. Pings, heartbeats and cuts set how soon a failure is noticed and how old a cut is, so we slowed none of them.
Heartbeats could share a message for each peer, but entries replace them under any load of writes. Each bulk still makes a call to each of its groups, 75 a second on a node, of which two or three go to one node at once.
