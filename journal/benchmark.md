# A benchmark that checks its answers

Figures here come from a 32-core machine that was busy with other work (load average 35 to 90), each from one run. Take
them as sizes, not as measurements.

## The problem
A join benchmark under writes has no fixed right answers, and a fast wrong answer must not count. So every answer has to
be judged against exactly the writes in its own cut, with 20,000 writes a second going on and some of them ending without
a reply.

## Replay: one table of versions
Each write is logged with its shard and sequence number. DuckDB turns the log into one row for each version, valid from
its number until the next write to the same id, and a query at a cut is the same SQL over
`cut[shard] BETWEEN first AND last`. Answers can then be checked in any order, in parallel, and by sample. Applying the
writes cut by cut would allow none of those, and was not built.

The load is not logged at all. A loaded document is computed from the seed and its id, is valid from the start, and its
shard is needed only once a write supersedes it, which tells the shard. That is also why a later run can skip the load.

Checking was slower than hoped. I guessed that the look-up in the cut's 480 numbers, once for each of 4 million rows, was
the cost. It was not. On `standard` with 600,000 logged writes, 8 cores, all kinds of query in turn:

| | CPU-ms an answer |
| --- | --- |
| database file, cut looked up for every row | 339, and 417 in a second sitting |
| the same, but rows outside the cut's lowest and highest number skip the look-up | 478 |
| the same with no filter at all (wrong, as a floor) | 341 |
| in memory (second sitting) | 279 |
| **in memory, one thread a query, one query a core** (second sitting) | **211** |

What remains is DuckDB's own scan and join on text keys. Coding the keys as integers would cut that, but the replay would
no longer run the very SQL that the cluster ran, so I left it. The price: all 45,000 answers of a 150-second run take
about 2.6 CPU-hours, so by default only `small` is checked in full. [Handwritten loops](fault-check.md) came later, for runs
with faults.

## Writes of unknown outcome
An id has one write in flight at most, and an id whose write got no clear reply is never written again. A `GET` after the
last query then shows that write or the one before. My first plan was to compare its sequence number with the last known
one, which means remembering a number for each of 40 million ids. Comparing the *source* with what was sent needs no
memory, and is sound even when both versions are alike: either way the id holds that document from that number on.
Deletes are forgotten after ten minutes, so doubts are also looked up every three.

## Keeping the data the same shape
A thousand supplier changes a second turn over all of `standard`'s suppliers in a minute. Had changes accumulated, the
changes of domain and the deletes would have cut suppliers off from their orders, and a long run would have got easier
as it went. So each change starts from the supplier as loaded, and undoes the one before.

## Samples, not histograms
The plan was HdrHistogram. But a fault's window is known only afterwards, and so is which queries were on the victim.
Keeping every sample gives any window exactly, and merging generators is concatenation.

## How the checker was checked
Before the engine existed, the benchmark ran against PostgreSQL 15 holding the `small` data, with a constant for
`cutline.last_cut` and a stub that acknowledged bulks. All 1,965 answers of nine kinds agreed with the replay, which shows
that the digest is the same through both drivers. With the replay on another seed, 18 of 19 were flagged and the run was
void. `ReplayTest` plants stale, early, duplicated, altered and missing rows.

Against that stub the generator sent `standard`'s 4,080,000 documents in 10 s for 33 CPU-seconds, and used 1.6 cores for
2,000 joins and 20,000 writes a second.

## The generator's own pauses
With G1 the generator paused for up to 34 ms at 2,000 joins a second, and such pauses land in the measured p99. ZGC cut
the p99 of its lateness from 6.5 to 1.9 ms in one pair of short runs at 1,000 a second. But in another run, with a 50 GB
heap limit, one ZGC collection took 16 s and the run broke down, for a reason I did not find. G1 stays for now. Read the
report's `sent late by` before believing a p99 of a few tens of milliseconds.

## First runs against the real thing
No answer was wrong: 471 of 471 on `small`; 1,530 of 1,530 on `small` while a node was killed and came back; 621 checked
of 4,097 on `standard`, on a machine so overloaded that leaders changed and bulks got 503s. In the run with the kill, some
light queries took over 4 s after the node was started again. The cause is not yet known.

## Options that are off

None of these was timed. They are off so that one plain command does a whole run and prints one report.

- `--check-writes` holds sums over each whole index against the acknowledged writes. The replay alone sees a lost write only if a checked join reads it.
- `--progress` prints a line every ten seconds, so that a long run which has gone wrong can be stopped.
- The dashboard workloads' `--load-only` and `--skip-load` let several runs share one load.
