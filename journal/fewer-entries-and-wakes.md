# Fewer entries, and fewer wakes for each

## The problem

On [48 machines](where-the-time-goes.md), 20,000 writes a second took 50 cores, and doing nothing took 24 of those. A bulk of 550 documents goes to 112 groups, so each group made about 30 entries a second, of six documents each.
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

## What changed

**A bulk's patience grows with its spread.** Each request says to how many groups its bulk goes, over all its indices. Once writers overlap, a leader keeps entries a millisecond apart for each group beyond eight, and 75 ms at most.
A batch goes by its least patient part, so a single write takes it along at once. So does a size of 8 kB, where the documents cost as much as the entry. The field is skippable, so it works before `finish-upgrade`.

**News of a commit waits 90 ms** for an entry to carry it, where it waited 50. Otherwise each spaced entry would be followed by a message of its own. No node hears of a cut until 150 ms after its instant.

**Among more than 16 nodes a leader asks one follower for its term,** and the other after 10 ms, as small nodes already did. Smaller clusters still ask both, since those replies stand in for [probes of the voters](bugs/706-suspended-nodes-use-lapsed-leases.md).

**Three kinds of wake did no work.**

- Ratis woke a thread of its pool to make the reply to each append. The log's writer now does that, and a heartbeat never leaves the replica's own thread.
- Each commit woke both replicators, only to set a timer. They now set it when they send.
- The thread that applies polled ten times a second, because Ratis's signal is lost if it comes just before the wait. Ours is kept. A replicator could lose one in the same way, and then sat on an entry until its next heartbeat.

| option | why not |
| --- | --- |
| The same spacing for every write among many nodes | Single writes that overlap would wait too, and their clients' rate would fall with that |
| By the groups of the request's own index | The suppliers' groups, a seventh of all, would go on making 30 entries a second |
| Leave the spaced mode after one batch without company, as small nodes do | Built first. Bulks come at random, so a quarter of the batches had one part, and it left 15 to 18 entries a second. Overlap is now remembered for half a second |
| Spacing of 100 ms or more | A follower would apply a commit at about the time that its cut arrives |
| One log and one sync for all the groups of a set | It would save most of what is left, but Ratis owns each group's files. It needs a Raft core of our own |
| A direct executor in place of Ratis's whole pool | That also sends the call to stand in a hand-over, which blocks |
