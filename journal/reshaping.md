# Reshaping a live index

**The problem.** An index kept its shards, groups and types for life. One that was made on three nodes could never use more than nine, and a copy by hand beside writes left 7,805 stale rows.
[Splitting groups in place](splitting-groups.md) could delete a last copy. So a reshape makes a second whole index, with its own uuid and ordinary groups, and recovery learns nothing new.

## One number orders everything

A *turn* is a version of the metadata. Each new driver, each attempt at a switch, each switch and each attempt that is given up begins one. The metadata refuses a step of an earlier turn, and a shard an order of one.
A shard's `Seal` is open or closed: it takes clients' writes and reads, or copies, and never both. The study had seals, voids, flows and positions for this. They turned out to be one rule.

All of these were weighed by argument, so they have no numbers.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How is a late copy kept out? | It has its turn and its page's number, and a shard keeps the highest | A position for each source shard in each target shard: 460,000 numbers for 480 shards into 960 |
| Where is the position? | In the metadata, up to 5 s behind. To begin too early is harmless, since what was copied beyond it is copied again | In the target, which would make every group log every page |
| At which numbers is a page read? | Each leader's newest. Only the check takes a cut | At cuts. That adds 300 ms to what a seal must drain, and a drain that is given up would leave the position ahead of them |
| Who lifts a seal? | Anybody, by repeating the metadata's last word. A writer does after 250 ms | Only the driver. An adopted index, or one whose loss was accepted, would stay sealed with no driver |
| Where is a refused write sent again? | Below the wait for new fields | Above it, where a refused write could land after a later one to its document |
| What of a value that does not fit? | The copy fails, and its id is listed until a later change succeeds | To store it as NULL. The check could not tell, and nothing is NULL in silence |
| How are join indices made ready? | Recent queries are replayed on metadata in which the hidden index has the name | To translate `WarmHints`. They name the origin's numbers, which the new index does not share |
| Who copies? | The metadata's leader alone | A copier for each group. That scales, but needs a turn and a position for each |

**After a loss of metadata** it may have forgotten a switch. Each seal remembers when it was last opened, and an index is opened only once it has every write. So both are closed, and the one that was opened last gets the name.

**No epoch is used twice** among the indices of one name, so their terms differ and an old `if_seq_no` never matches by chance. One more than the source's was not enough: a revert and a second reshape would repeat it. A restored index needs [the clock too](bugs/621-a-reshape-used-a-term-again.md).

**What is deleted.** Only the hidden index, by an ordinary deletion into `deleted/`, and only just after each group of the other has answered. A reshape that has stopped deletes nothing by itself.

## The read view

The review proposed one view that would replace `HeldAliases`, `NamesOfThen`, `FormerNames` and both loops. What a reshape needed was less: one place that says whether a name is the cut's.
`ReadView` is that, for SQL, searches, named cuts, snapshots and the feed, and it replaced `CutCatalog`. The others hold the fixes of 33 bugs, and stay.
A transaction or a named cut gets the state with the names traded back. A cut that is asked for by its id or key does not, since its statement is planned before the cut is known.

## How we know

`ReshapeSimulationTest` runs the real driver, changes of the metadata and seals over shards that are lists. Clients write by any state that there ever was, drivers depose one another within any call, messages are lost, late or repeated, and the metadata may go back to any earlier state.
A shard that takes a write must have had the last one. It catches the model's five planted bugs, and a sixth in which late copies are applied. They are planted in the simulated shards and metadata, and not in the product. It has no cuts, and no resending of clients' writes.

Its first run failed in 8 of 1,500 seeds. After a loss of metadata the driver opened the index once, and did not try again if that failed. A writer would have, but the driver now does too.

`cutline check --beside reshapes` deals each fault when it has just seen a seal.
Both runs had `--no-timing` and the light load of the tests, on a machine with 200 to 400 runnable threads.

| seed | nodes | faults, and those at a seal | switches | verdict |
| --- | --- | --- | --- | --- |
| 2 | 3, on three cores | 20, 20: kills, pauses, partitions, old and empty disks, and kills of all nodes | 107 | No violation, in 38,266 versions, 4,247 `GET`s and 7,545 joins of the two indices |
| 3 | 4, at low priority, beside named cuts and transactions, with the join index forced | 15, 13: mostly of the metadata's leader | 44 | No wrong answer and no loss. **Promise 6 broke** for 223 of 13,152 queries |

In seed 3 the failures that were shown were of other indices, whose cuts were over 30 s old, and the nodes logged pauses of up to 1.5 s. So starvation is the likely cause, but no run without reshapes has shown that.
Its client for snapshots had a bug of its own, and gave up, so snapshots beside a switch are untested. So are real losses of power, and a loss of metadata on real nodes.

## Timed on `standard`

Three runs of 7f302f4d, beside 300 joins and 20,000 writes a second, with [these raw lines](../results/reshape-standard.txt). Each doubles the shards and groups, changes a type, and reverts, first for orders and then for suppliers. No answer was checked, and no node was killed.

| | must | measured |
| --- | --- | --- |
| failed joins and bulks | none | none |
| the longest wait of a write | 1 s | 0.16 to 0.21 s |
| the copy of 4 million orders | 2 minutes | 31 to 34 s, and 48 to 54 s until the switch |
| disk | the new index and its merges | 2.2 GB became 6.2 to 6.3, with the logs of both |
| the joins' p99, from 23 to 29 ms | at most doubles | **63 to 87 ms** for orders, and **120 to 311** in the shorter phases |

The p99 is missed. Its figures fit one wait of 0.3 to 0.45 s at each switch, for all the joins that arrive in it: about 100 joins, which are 3% of a short phase and 0.6% of the long one. That is about as long as the next cut takes.
We infer this from the percentiles, and did not look at single joins. The mend would be to answer from the old index until a cut has the new one.
At this speed, one copying node would need nine hours for 4 billion orders.

## What is left

- No index above `standard` has been reshaped, and the checks under faults used about a hundred documents.
- One node copies. It should be one for each source group, before an index of billions is reshaped.
- Nothing checks beforehand that the disks have room, or the nodes for a second join index. Copies stop before clients' writes do.
- A cut key from before the switch fails for the rest of its window, as it does when an alias moves.
