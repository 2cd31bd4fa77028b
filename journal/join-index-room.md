# Who gets room for a join index

**The problem.** At the real ratio of rows to memory a node has room for one large join index. Nothing decided whether a second could be had. It learnt its keys, failed to build, emptied the columns outside the heap, and kept their room free for a day ([731](bugs/731-one-join-stops-all.md)). A new edition of the small side was such a second index ([732](bugs/732-new-edition-stops-joins.md)). Columns that then lacked room were sorted again for each query ([733](bugs/733-shortage-of-columns.md)). All three show on `repro/lib/scale_model.py`, two nodes at a tenth of the real size.

## Grants

A `RoomClaim` says what one join index would take and how much joins want it. `RoomGrants` weighs it before a key is learnt. A refused claim is a few numbers: it has no learner, reserves nothing and keeps no join waiting.

| the claim | must fit |
| --- | --- |
| the only large one | in the native memory that columns are not guaranteed |
| a further one | beside the others and the columns of the last minute, and its keys on the heap |
| a further one by another column, with half the use of the busiest | beside the others. Columns give way |

Use is counted in seconds that had a join, and fades over two minutes. Counting scans was rejected, since one query that waits for its index asks five times a second. A claim takes another's room once it has eight such seconds, and the other has a sixteenth of its use or has been idle for ten minutes. For the same column of another index, half a minute is enough. Otherwise its joins must also have come [for as long as the other takes to build](bugs/930-a-quiet-spell-costs-the-join-index.md). A factor of eight was tried first, and took the rows from an index that was still joined every ten seconds.

The tester's patch, which only asked whether an index could fit if the columns kept their guarantee, was not taken: one that just fitted would have starved them.

## One set of rows for two origins

| option | why not |
| --- | --- |
| drop the old index sooner, and build the new | a gap of a whole build, four minutes at the real size. The tester's trial of it did not recover |
| stop the reshape at `ready` | the small side could never be reshaped on a full node, and an alias has no such stage |
| two listings on one layout | slots, pointers and running sums all belong to one listing |
| **share the rows, and then inherit them** | chosen |

Rows lie at the homes of their keys' ids, and ids belong to the larger index's column. So a join with any origin can read them by numbers as soon as that origin's numbers are learnt, for about 12 bytes a key. Once joins have turned to it, and [if the rows suit it](bugs/901-two-dashboards-drop-the-join-index.md), it takes them over, and lists them by its own classes. No row is copied.

Keys whose class differs in the new edition are *strays*, and get pointers as after a burst of changes. With over a fifth of them the rows are laid out afresh. Without room for that they are dropped and built again, which is a gap as before. Moving strays in waves would avoid it, but a first listing of a wholly shuffled origin has a cell for each key, about 16 bytes, just when the heap is shortest. That was not built.

A new edition of the larger index has other rows and other ids, so nothing can be shared. Its reshape waits in `warming` and says why. After the move of its alias the old join index goes in half a minute.

## Thresholds

Joins waited for an index from 48 million rows on a node, and for a numbering from 16 million. A small node can be as full with a tenth of that, and its joins by keys then fill the heap and keep the index from being built. Both limits now fall with the node's memory, down to 8 and 4 million.

## A wrong turn

A build that lacked room for one more column at first emptied only as many columns as its estimate asked for, and idle ones before that. The estimate is too low for an index that is built, and each try rests 15 s for the collector. In one cold start a node lacked `_id` for three minutes. An index that precedes the columns empties them all again, and they may now come back as soon as its build has ended.

## What is left

The private fractions of the budget for columns stay. [Columns that lack room](columns-without-room.md) have an entry of their own. An index that is built may still grow by columns at the cost of the cached ones.
