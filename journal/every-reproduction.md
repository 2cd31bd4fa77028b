# Every reproduction, on the finished engine

`repro/` had not been run whole since c42886d8, before the join index, the lean segments, searches, views, named cuts and snapshots.

## The run

All 197 cases ran on a trained build of 10d010e9, up to nine at a time on six cores that also ran compilers and fuzzers. That is under a quarter of the CPU that `run_all` gives each.
At first nodes spent some 30 CPU-seconds each, and the run would have taken hours. So nearly all ran without eager compilation, and 118 that stage no load ran with only the quick compiler. **It says little about speed.**

**No case lost a write or gave a wrong answer.** Of the 190 that must say `ok`, 186 did so at the first try.

| the other four | cause | then |
| --- | --- | --- |
| `flood_stalls_on_flushes.py` broke promises 4, 6 and 9, with a cut of 24 s | It asks for four cores, and shared six with a full-size benchmark and two floods | `ok`, once, on four of its own and with the usual flags |
| `slow_relay_is_never_avoided_by_writes.py` could not be staged | 18 nodes on busy cores | `ok` on six of its own |
| `jdbc_statement_fails_for_good_after_new_field.py` could not be staged | It took any JDK that `JAVA_HOME` named | It finds one as the product does. `ok` |
| `late_accept_data_loss_drops_writes.py` could not be staged | The command waits for an only voter that has restarted, and so had nothing to force | Rewritten for a group that has lost a voter. That [found a race](known-losses.md#finding-the-loss-before-anything-is-served). `ok` |

The rewritten script was not run against a build that has its bug.

Of the seven cases that are expected to fail by chance, `long_flood.py` did, served at 57%, and so did `flood_of_new_connections.py`, with a p99 of 11.6 s. Three said `ok`.
`many_nodes_never_open_index.py` needs 400 GB, and `returning_node_gets_queries_refused.py` 26 cores, so they have no verdict.

`wide_self_join_ends_node.py` took 65 s, against 79 at ba9da66c. The twelve cases that first showed the known losses and wrong answers, `answers_differ.py` among them, ran again on 3c6356d8 and said `ok`.
`bin/cutline bench --profile small` in `America/St_Johns` had 406 of 406 answers right.

## Again, after the last fixes

Discovery, takeovers and the plans changed after that run. So the required cases ran again on the code of 43bb442f, trained and with the usual flags, up to twenty at a time on 16 to 28 cores.
The 20 guards passed in CI, and `rolling_upgrade.py` in [the independent check](promise-runs.md). Of the other 174, 173 said `ok`.

`mixed_bulks_collapse_writes.py` saved 64% of its capacity, and so said `BUG`. It compares two rates, on cores that were 6% idle and shared with a changing set of other cases. One more run, on the four cores of its own that `run_all` gives, said `ok`.
The seven cases that fail by chance were not run again.

## New attempts

Every one of three new scripts found a fault that no test had. Each lay where an older rule met a case that its tests had left out.

| script | found |
| --- | --- |
| `days_outside_utc_in_every_feature.py` | [A search's day ended an hour late](time-zones.md#the-newer-features) where clocks skip midnight |
| `stopped_clocks_in_every_feature.py` | [A transaction and an empty search](second-clock.md) answered as of before a pause |
| `one_flaw_in_each_kind_of_file.py` | [One bad byte emptied a shard](known-losses.md#a-damaged-shard), and a lost index was listed as green |

## Files

One table went through `load` in 174 spellings of CSV and JSON. One kind was misread: `"2024/01/31"` in JSON became text, which compares wrongly with `'2024-06-01'`. It is asked about.
The others gave the same values, were changed on purpose, or were refused by line and cause. Whole numbers written as `12.0` make a `double`. The one under an ASCII locale has no verdict for CSV, since our own script failed to print it.

## Fuzzers

| target | inputs | finds |
| --- | ---: | --- |
| `codecs` | 78,000, then 705,000 during and after the fixes | A text's code outside its vocabulary. A join table whose chains did not fit its rows, by which 22 bytes from a peer took 1 GB. Both are refused |
| `sql` | 166,000 | One, below |
| `pg`, `values`, `http`, `ports` | 79,000; 61,000; 15,000; 8,000 | none |

**`bin/fuzz sql` stopped,** after some 21,000 inputs, on seven calls of `to_regtype` beside an unknown function. Each call plans a subquery of the catalog, for 2.4 MB of garbage, and under the fuzzer's hooks the statement took 75 MB of the 64 allowed.
The cost grows with the number of calls and no faster, and 7,000 casts did not exhaust a heap of 512 MB, though they took about 15 s. Reading the table of types once, in place of three times, saved 17% and was not kept.
A statement with four or more such look-ups may now allocate 20 MB for each, and all others keep the bound. An independent check found that comments and strings counted too, so only words of the statement do. For those statements the bound is still looser than it was. Finds of too much allocation had one stack, so `--keep_going` hid all but the first. Each now has its own.
