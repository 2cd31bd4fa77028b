# Reaching with a few rows what takes millions

**The problem.** Some 40,000 random queries missed bugs 101, 102 and 111. Their paths begin at millions of rows, after a decline in mid-stream, or when memory is short.

**The choice.** A `Knob` is a threshold that a test's seed may shrink, and a `Chance` an event that it may force. `TunedPlansTest` runs random plans so on four
nodes in one process, and compares order too. `StrainedTest` does it for the SQL cases and `RandomSequences`, on three real nodes beside PostgreSQL. Both have fixed
seeds, and take others:

```sh
bin/test -Dquick -pl exec -am -Dtest=TunedPlansTest -Dknobs.seed=100 -Dknobs.seeds=50
```

A seed fixes the data, the plans, the knobs and how often each chance comes. Which page meets it still depends on the threads.

**Turning the knobs was not enough.** Each row is a run of `TunedPlansTest` with the three fixes taken out.

| change | found | why |
| --- | --- | --- |
| Knobs and chances on 400 rows | none | A shortage was forced only above a query's assured memory, and the sorted results had a dozen rows |
| Any growth may fail; whole sorts; 1,500 rows | 111 | |
| Joins whose keys are not read again, eight runs each, under seeds that decline one page in three | 101, by seeds 9, 18, 23 and 24 | A join must be declined before it divides, and then served and declined again within a task |
| A chance that the planner sifts a top-N | 102, by seeds 48 and 55 | On small indices it never pays. Seeds that force shortages missed it, since candidates that spill are dropped |

**What is left.** The planner's limits, the thresholds of merges and of numbering, and failovers are not turned.

**Under faults.** `FaultCheckTest` runs every `--beside` client on the join index with the knobs of seed 14, in place of a run with `--cache on` that tested nothing
more. Seeds 2 and 3 broke promise 6 there, with joins of 208 s and no wrong row. They let a declined join pause a millisecond for each document and not for each 150,000,
and twelve doubled pauses come to 205 s. So that test takes a seed which leaves this knob and the size of a page alone. CI's fault checks no longer draw their seed.

**A lead that was no bug.** `KeyInOrder` clears a mask by its last row, and was thought to lose rows at the border of two shards. But a run is sorted by sequence
number first, and then by shard, so no such border exists. `JoinIndexTest.oneKeyIsReadInOrderAPageAtATime` resumes pages of one key over two shards.

**Two leads that were mended as read.** A join by numbers that was declined left its side's tables filled, and a further try of an export's part took its early
selection again. `PipelineRunner.freeTablesOf` and `NumberedJoinRun.answerAsPart` no longer do. Neither was seen to give a wrong row.

**Longer and larger runs.** Forty more seeds of `TunedPlansTest`, from 1000, found nothing. Nor did the fault check with the knobs of seeds 1, 14, 87 and 121.
`bin/cutline bench --seed 1 --nodes 3 --write-rate 4000 --check-all --check-writes` ran at f19480e9 on eight cores, with exports in the mix. No query failed.

| profile | replicas of a shard | answers checked | of which exports | wrong |
| --- | ---: | ---: | ---: | ---: |
| `standard` | 3 | 1,772 | 17 | 0 |
| `explosion` | 2 | 10 | 4 | 0 |
| `slice` | 2 | 262 | 4 | 0 |
