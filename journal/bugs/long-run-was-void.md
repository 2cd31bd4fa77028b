# Half an hour at full load was called void

**The run.** `repro/checks/soak.py 1800 --seed 2601` on 017985a9: 300 joins and 20,000 writes a second on six nodes, with three kills, three pauses and three partitions of 40 s each, and a drain.
The nodes, the generator and its relays shared 20 cores of a busy machine, where the reference set-up has 32. It was run once.

- **The nodes stayed level.** From the second quarter to the last, their memory went from 20.9 to 21.3 GB, threads from 1,778 to 1,782, files from 2,241 to 2,271 and disk from 7.6 to 7.5 GB. The drain finished in 144 s.
- **Promises 4 and 6 were missed.** The cores were often full, also with no fault, and 21,163 of some 540,000 joins were refused. The p99 of `age_ms` was 3.5 s over the whole run, and the oldest cut was 6.8 s.
- **The replay called 93,323 of 527,480 answers wrong,** all from about second 850 on.

**The cause lay in the checker,** as far as we can tell. Its history lacked 740 sequence numbers, all given as a pause or a partition began or ended. We started the nodes again and read every document.
Exactly 740 were live in the history and gone from the cluster, and as many in each shard as that shard had gaps. No other document differed, and no number had been given twice. So the history lacked 740 deletes.
With those added, we replayed 898 of the 68,656 "wrong" answers that came after the last gap, drawn by lot, in DuckDB. **All 898 were right.**

The checker looks up writes of unknown outcome every three minutes, since a delete's number is kept for ten. A round ends at the first `GET` that fails, and the next came three minutes later. With a fault every 200 s, round after round met one.

**Fix.** A round that was cut short is repeated after 5 s. `DoubtsTest.aRoundThatAFaultCutShort…` fails without that. Someone who had not written the change found the checker as strict as before. It sends more `GET`s during faults.

**What is not shown.** The run was not repeated, so there is **no half hour that the checker has passed.** The other "wrong" answers were not replayed again. The writes in doubt and their look-ups were not logged,
so that the 740 were among them is an inference, and tombstones that went early would have looked the same.

## Before the second try

- **The script judged too little.** Failed queries, stalls and old cuts were only in the report, and no total was held against the last writes. It now judges those too.
- **The loops passed over every version ever written,** six times the live ones by the end. They now answer 10,000 answers at a time, over a copy of the versions that those can see.
  On a sixth of the data and writes, on four cores, 10,000 took 2.1 s with the copy, against 12.5 scaled from 2,000. The replay also gets the nodes' cores.
- **Rounds of look-ups were a load of their own:** 128 readers asked about every write in doubt, and left the nodes 130 more threads. Only deletes are forgotten, so 16 readers now ask about those. All are still looked up at the end.

Three rehearsals ran `small` on six nodes that shared four cores, with 2,000 writes a second. Every answer of each was replayed and right.
The first, of 300 s beside a compiler, was starved: 234 joins were refused, and a kill stalled writes for 11 s. It showed [two heirs](../dead-leaders.md#silent-leaders).
The others had 480 s, 20 joins a second in place of 30, and only the JVM's quick compiler. In the second a paused node woke early and shut down, in the second in which the shell that had started the run ended, so we take it for a signal from outside.
The third had the same seed. No query or bulk to a sound node failed, the slowest such bulk took 1,046 ms, and the oldest cut was 1,751. **Its disk was not level:** 361 MB in the second quarter and 513 in the last.
Logs were 402 MB of it, and none was beyond its bound. At a tenth of the rate they were still filling their spare files, and no tombstone was old enough to go.

## The second try

[It ran](../../results/half-an-hour.txt) on the reference cores, with three kills, three pauses and three partitions of 40 s each, and a drain. All 548,892 answers were replayed and right, as were the indices' totals.
No query to a sound node failed, p99 was 38.5 ms, the oldest cut 1.9 s and the longest stall of writes 1.2 s. From the second quarter to the last, memory grew by 7% and the disk by 12%, while threads and files stayed level.

**The script still said `BUG`,** because a bulk to a sound node failed. Every bulk that failed had gone to the latest fault's victim. But after two of the partitions, the victim turned bulks away for up to 0.3 s after its network was back, when it already counts as sound.
[Its door took the writes that had waited for a flood](k49-refused-after-a-partition.md). The script was not changed, and the run was not repeated.

`buyer`'s p99 rose from 34 ms to 124 in the course of the run, as the rows that the clients read doubled.

## Two smaller runs

Both had the whole half hour, the nine faults, the drain and seed 2601. Every answer was replayed and right.

| share of the load and orders | cores | verdict |
| --- | --- | --- |
| an eighth | five for all, beside builds | `BUG`: 132 joins were refused, all before the first fault, while six cold nodes compiled ([bug 44](44-cold-nodes.md)). The p99 of `age_ms` was 1,669 |
| [a quarter](../../results/half-an-hour-at-a-quarter.txt) | eleven, and two for the clients | **`ok`**. p99 was 56 ms, and the oldest cut 1.9 s |

## What grows

- **`buyer`'s answers.** Deletes take orders of any age, and each new one is of today, so ever more lie after a query's date. At a quarter, the p99 of its rows went from 6,393 in the first five minutes to 15,719 in the last.
  Answers of 500 to 2,000 rows took 11.7 ms at the median at first, and 10.2 in the end. So the workload drifts, and the engine does not slow down.
- **Logs.** Each fills eight spare files of 4 MB before it drops one, which takes a quiet group longer than the run. At a quarter, the metadata's logs went from 5 to 73 MB and the others from 711 to 937.
  The disk grew by 19% from the second quarter to the last. Shards swung between 355 and 587 MB, and segments between 1,647 and 2,897.
- **Memory** follows the collector, which widens a heap and keeps it. At an eighth, one node's live heap stayed between 99 and 121 MB while its process swung between 0.6 and 1.5 GB. At a quarter, memory fell by 3% from the second quarter to the last.
  One thing did grow steadily: [the records of log entries](245-small-entries-fill-the-heap.md). Neither run had that fix.
- **Threads** stayed level. On the node that we looked at, the HTTP pool grew from 5 to about 20, and stayed there.
