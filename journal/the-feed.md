# One feed of changes

**The problem.** An index keeps its shards and types for life, and a copy made by hand beside writes left 7,805 stale rows. Reshaping, continuous backup and a standby all need the same thing: a first copy that goes on into the later changes, and never skips one.

## What a page is

| option | verdict |
| --- | --- |
| Read the Raft log | No. It is trimmed at each checkpoint, and holds requests, not results: an update would have to be applied again. |
| Hold an old cut for the first copy, and send changes beside it | No. It keeps every superseded row for the whole copy. A prototype over the old API brought 824 deleted documents back. |
| The deleted scanner of changes ([views](deleting-views.md)) | No. It needs the old floor, and leaves out a row that came and went. |
| **A range of numbers, read at any cut that reaches its end: its live rows, and all its tombstones** | Chosen. A first copy is the feed from -1, and only tombstones must last. |

The follower's cuts must only advance. A page at cut 25 leaves out a row that was superseded at 20, so a later page that ended at cut 15 would call a copy whole that lacks it. The position therefore carries its cut's id.

## Knowing that no delete was missed

The plan was to keep the highest forgotten *number* in each shard's state. But tombstones expire by time and vanish in merges, so that number would have to be looked up at every entry, or differ between replicas.
The log's clock is already the same on all of them, and never falls. So a position carries a *time*: that of the next tombstone it needs, or the clock if there is none. It is good while that time is later than what the shard may have dropped. That needs no new state, and the check is made after the page is read.

A first copy needs no delete from before it began, or a copy of an index that ever had one could never start. It takes each shard's newest number and clock together, and then a cut that is at least that new.

A named feed logs its time once a minute. Merges then go by the earliest such time, and writers still go by their own. `gc_deletes` would have served, but it changes which versions writers may use.
The hold moves only to a position that the follower has sent back, since an answer may be lost.

## Who reads it

The plan was a new kind of scan, through the exchange. A page needs no hedge and no plan, and the tombstones were already read at the leader, so it is one more operation of `LeaderCall`, which has the failover. The cost is that followers do not share the work.

The first idea was to give each shard an equal share of a page. A scan reads up to 4,096 sources before it hands any over, so with 480 shards a page of 10,000 would have read 200 times what it gave. The shards that are furthest behind now take the whole page.

## Figures

One node on three busy cores, with 480 shards, a million documents of 90 bytes, and pages of 50,000. One run, with the node's whole CPU time.

| | |
| --- | --- |
| a first copy, three times | 4.8, 2.9 and 3.0 CPU-µs a document; 1.9 to 2.4 s |
| following 20,000 writes, a third of them deletes | 0.06 CPU-s, and 27 to 46 ms a page. The target was 0.5 |
| a position | 4.5 kB |

Real-size shards were not timed. There the first page of each segment builds its column of versions.

## Tests, and what is left

`FeedPropertyTest` follows two replicas that flush, merge and restart at different times, with pages that end anywhere. `ChangesTest` follows three real nodes through a death, and compares each whole page with SQL at its cut.
The target's side came with [reshaping](reshaping.md), through which the shards' pages are in the fault check's traffic. The endpoint and its cuts are not.
