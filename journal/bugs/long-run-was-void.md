# Half an hour at full load was called void

**The run.** `repro/soak.py 1800 --seed 2601` on 017985a9: 300 joins and 20,000 writes a second on six nodes, with three kills, three pauses and three partitions of 40 s each, and a drain.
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
