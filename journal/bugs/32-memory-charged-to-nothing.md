# Bug 32: some memory was charged to nothing

Found by the outside check of f5f98ea.

[The pool](../memory-pool.md#what-is-still-open) leaves some uses of the heap to its slack, and a node ends if they outgrow that. Before these fixes the fuzzer ended a node of 1 GB about once in 400 rounds, and one froze
for five minutes. Neither came back when its seed was run again.

## The key of a view

`key_of_a_view_ends_node.py`. A query uses a parameter of 1 MB a thousand times. With the cache off it is answered, eight times over. With the cache on, it ended
a node of 512 MB with `OutOfMemoryError`. The cause, from reading the code: `BoundQuery.key` writes out each use of a constant, and nothing is charged for it. No heap dump was taken.

A query whose constants, counted at each use, pass 8 MB gets no view, and runs in full each time, which is all that it costs.
`BoundQueryTest` failed without that, and the script now says `ok`. With the constants in `WHERE` on three nodes, the query gets 53200 and no node ends.

**Attacked.** Someone who had not written that fix broke it. It bounded one key, but an owner keeps up to 4,096 keys and their plans for 90 s. In `keys_of_many_views_end_node.py`, queries that come one at a time,
each just under the bound and asked twice, ended a node of 512 MB at the 39th. So did 60 clients at once.

A key of over 2 KB is now charged to the views' memory, eight times over for the sake of its plan, and is dropped when that memory is wanted. A query whose key finds no room runs in full, which is the cost.
`ViewTest.aQueryWithALongConstant…` failed without that, and the node now lives through both attacks.

**Attacked again.** The bound counted constants, but a key also has the name of each column of each scan. In `names_in_a_key_end_node.py` six repeats of one short query ended a node of 256 MB. `PlanSize` now counts those names, and an
entry is charged for its key and its plan as measured, if that is over 4 KB. A query is also charged to the views' memory while it is bound, keyed and sent, until its call ends, and at its owner until it has been dealt with (`Transit`).
Up to 32 KB is free. Without room it runs in full, which is the cost. `BoundQueryTest.namesThat…` and `ViewTest.aLongQueryIsNotSent…` failed without that, and the script says `ok`.
Keys within the bound ended no node even before: 240 clients on three nodes of 512 MB, and 48 on nodes of 256 MB that were paused in turn, though on so few cores that only 203 and 71 queries were answered.

## Memtables that scans hold

`slow_scans_hold_memtables.py` starts a slow scan after every 16 MB of writes. Each kept the memtables that it began with, and the sixteenth ended a node of 256 MB and 12 cores. A node of 512 MB with one shard lived,
as admission let no more than 19 scans in.

A flushed memtable now falls due once 12% of the pool has been flushed after it. A scan that still holds one starts its page over, at the same cut. A reader takes only the memtables that have rows for it, so the new one reads segments.
Both cases of `OverdueReadersTest` failed without that, and the script says `ok`. The cost is that page's work, done twice. A scan notices only when it has a core.

## What a projection has yet to follow

A projection holds every later write, whole, until it has followed it. It follows on the threads of merges, and not at all while it is being built. **This could not be made to end a real node**: two tries wrote only 180 and 20 MB
beside the merges, on a busy machine. But nothing bounded it.

`ChangeBacklog` now breaks the chain of writes where it is further behind the node's newest than memtables may be large. The projection then stops, as when it has no room, and scans read the shards.
`WideDocumentsTest.aProjectionThatFallsTooFarBehindLetsGoOfTheDocumentsAndServesNoMore` failed without that. The cost: a node that is sent more than 24% of its pool during each build gets no projection.

## Checksums

The checksums of open files took 0.8% of their size on the heap, so some tens of gigabytes would have filled a heap of 1 GB, and again at each start. **That was worked out and not staged**, for lack of disk.
Those of a file over 1 MB are now in native memory, where nothing limits them but the data. `BlockChecksumsTest` failed with them on the heap. The cost to a read was not measured.

## Parsing, and Lucene's buffers

These [take turns](22-wide-documents-end-every-start.md), by estimates. `documents_outgrow_their_estimates.py` sends the worst legal documents that we could think of. Four of its five cases ended a node, **and the first three again at its next start**.

| case | cause | now |
| --- | --- | --- |
| one document of 5.5 million different words, on 256 MB | Lucene keeps about 48 bytes for each, and a segment cannot end within a document | its tables may take 24% of the pool. The rest of such a text is searched word by word, as [one whose words collide](20-colliding-values.md) is |
| a bulk of small documents, with 1,000 fields mapped | each took 4 KB in its memtable, which its turn did not reckon | a missing field takes one bit |
| empty documents in 32 shards, with names of 126 steps | each shard's parser had a node for each step | it has one entry for each field |
| queries of a late field over documents of 16 MB, on 512 MB | each core parsed one, in no turn, and at over ten times its size | that takes a turn. A long source is decoded as it is read, and a stored one's other strings are passed over |
| an update with 1.6 million keys | it ended no node, but the door kept every key | the door keeps none, and the shard finds duplicates. A value in a bulk's action line may have 65,536 characters |

Two more were found by reading. Lucene reads any source through a buffer as wide as the segment's widest, so a `GET` and an update now take a turn for that. And a flush is reckoned at 16 KB more for each field, a figure that was not measured.

**Tests.** All eight cases of `DocumentMemoryTest` and one of `BulkParserTest` failed with these parts turned off together. One guards the estimate itself: parsing a wide text allocates under eight times its size in all.
None shows the turn for a late field. The four cases now pass, each with a kill and a replay. Three nodes of 512 MB also lived through 40 s of such documents of 16 MB and updates of them, from ten clients to 12 groups, and one through its replay. On those busy cores most got 429.
Merges were not staged apart from that, and `FlushMemoryTest` guards their bound.

**Cost.** On 1 GB, a `match` reads through any text that has more than some 1.4 to 2.8 million different words. A key is looked up in a tree where it was hashed, and a memtable's value by counting bits. Neither was timed.
An update's `upsert` that is not used is no longer checked for duplicate keys or bad UTF-8. The turns stay in the slack, and are still estimates. What shards keep for each field [has its own entry](fields-of-many-shards.md).

**Attacked.** Someone who had not written this ran the parser beside that of f5f98ea, on 1.3 million random documents, a million stored ones and a million updates of them. They had dotted, nested and empty names, duplicates, escapes,
half surrogates, bad UTF-8, nulls and wrong types, on both sides of the size at which a source is decoded as it is read. Every value and every code of refusal was the same. Messages were not compared.
The memtable's layout and the reading of wide texts were read, and no fault was found.

## Looked at, and left

Parsing a statement is charged ([bug 29](29-copies-of-a-statement.md)), and so are [its plan](plans-larger-than-statements.md) and [a join's many keys](wide-self-join.md).
A scan's request is charged by its worker only once it runs. Sixty clients with requests of 15 to 30 MB for one node of 512 MB did not end it. A scan holds Lucene's buffer for a wide text uncharged, one for each core.
By reading, the pages of an idle divided join are charged to its query, though they are not dropped. That was not staged.

None of these fixes changed a format or a protocol. The two new bounds lie in the slack, as Raft's caches do, and all such bounds together are more than a small heap's slack.

## The fuzzer

`HungryTest` now also sends connections that stop halfway, colliding keywords and words, and slow scans and look-ups on the index that is being written. The requests that a seed sent before are the same.
With `-Dhungry.seed=9001 -Dhungry.rounds=100 -Dhungry.connections=1500` it passed, in ten minutes on three busy cores. The old failure came once in 400 rounds, so that alone does not show that it is gone.
The aim is 1,200 rounds. These are the later runs, each of 100 rounds with the same options, and none is left out:

| seed | commit | result |
| --- | --- | --- |
| 9101 | bcb5404 | passed |
| 9102, 9103, 9104 | 85066c7 | passed |
| 9105 | db30c35 | passed |
| 9106 | b9623d1 | passed |
| 9107 | 5607fb3 | passed |
| 9108 | 6762f10 | passed |
| 9109, 9110 | 7cc2350 | passed |
| 9111 | 077c334 | passed |

**Attacked.** Someone who had not written these fixes ran six slow sorts with a limit and aggregates on a node of 256 MB, while wide writes had its memtables flushed. All were right, but nothing showed whether a page had
started over. By reading, a sort's bound outlives a page that is thrown away and still holds, and only a projection follows the chain of writes.

**The turns and the new parser were attacked** by someone who had not written them. **The turn for a late field could deadlock.** It is awaited under a column's lock, and its holder takes memory back from columns, for which it waited for their locks.
That needs a source of several megabytes, a short pool, and a cached column that is being extended or built again. It was found by reading, and not staged on a node. Memory is now taken back only from columns that are not being built.
`ColumnCacheTest` hung without that. The cost is a second lock for each column. The script's case of the late field still says `ok`.

22,500 random documents and updates, with dotted, empty and overlapping names, bad UTF-8 and fields mapped late, got the same statuses and rows as on f5f98ea. So did queries of up to 60,000 parameters on 256 MB.
On 512 MB, 120 padded HTTP queries whose answers nobody read kept out neither a join nor a bulk. The existing tests that changed are as strict as before. The charges for plans were otherwise only read.

**Attacked.** The second lock of a column was tried on a node of 320 MB, for a minute: 47 fields were mapped late over documents of up to 12 MB, beside rewrites, scans and joins, and 930 MB were taken back from columns.
Nothing hung, 565 answers were right and 68 queries got 429. By reading, a build can still take back its own column, which does no harm.
