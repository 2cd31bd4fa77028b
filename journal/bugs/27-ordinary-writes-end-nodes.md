# Ordinary writes ended nodes

Found by the outside check of f5f98ea.

Three things grew with writes, and had no bound in bytes.

## Refusals

`refused_documents_end_nodes.py`. Every replica keeps its last 50,000 results, in case a write is sent again, and a refusal quoted the whole of a wide key.

A reason now ends after 1,000 characters. All a node's replicas share one budget for their results (`Shares`). While there is room any may take it, and
after that a replica that holds more than an equal share forgets its oldest. It already knew how to say that it has forgotten.
`RecentOutcomesTest` and `WideDocumentsTest.aRefusalQuotesOnlyTheStartOfAWideKey` fail without that.

The cost: on a node with many busy groups, a write that is resent after a failover may find its result forgotten sooner. It then gets 503, and is never applied twice.

## A projection's text

`projection_keeps_wide_text.py`. A projection copied the text of each later write onto the heap, and was rebuilt by the number of writes alone.

It now asks before it grows, and is charged to `columns` at once. All such text may have a quarter of the columns' limit. A projection that is refused stops
following, as it does when a dictionary is full, and scans read the shards until it is built again.
`WideDocumentsTest.aProjectionStopsCopyingTextThatItHasNoRoomFor` fails without that.

## Raft's caches

`raft_caches_end_node.py`. Ratis keeps each log's open file and the one before on the heap, 4 to 8 MB a group. After a start it also keeps every file that it replays,
until it next closes one.

The logs now share a budget in the same way. `LogCache` drops the closed files of a log that is over its share. Ratis cannot read an open file back, so that is closed
early, as Ratis itself does after a snapshot. Ratis has no setting for either, so `LogCache` uses reflection, and a new version of Ratis must pass `LogCacheTest`, which fails without the fix.

The cost falls only on a node that is over the budget. Its log files are smaller, so the eight spare ones cover a shorter absence, and a follower that
lags is fed from disk. No format or protocol changed.

All three scripts say `ok`. With the logs' budget set to nothing, so that files were closed several times a second, the fault check found no violation
in one untimed run of five faults.

## Waiting behind wide texts

`wide_texts_hold_up_other_writes.py`. The [turns that bound the memory of flushes](22-wide-documents-end-every-start.md) have a lane for small jobs, but an ordinary full
memtable is not small. So it queued behind every text of 15 MB, each of which takes seconds, and its writers soon had to wait for it. The two threads that flush in the background could both be in that queue too.

A memtable with a document of over 2 MB now waits in a queue of its own (`Turns.takeAside`), on threads of its own. Both new cases in `FlushMemoryTest` fail without that.
On busy cores the slowest ordinary write took 20 s in one run before, when two got 503, and 2.4 and 2.3 s in two runs after, when none failed.

The cost: a wide flush and an ordinary one can now run together, so the wide one is charged to the pool in full, and caches give way by a tenth of the pool more. Of the wide texts, 9 of 15 were saved in time before, and 6 of 14 and 7 of 15 after.
Ordinary flushes of different indices still wait for one another, and wide writes can still fill a leader's `writes`, which no run showed.

**That fixed only a part.** A later run of it failed, with 12.9 s where 4 are allowed. A copy that takes thread dumps when a write is late then ran seven times, with three nodes on three cores of a busy machine.
It failed four times of five on b9623d1b, and both times on bcb5404, so nothing between those two caused it. Each failure was one stall, of 10 to 18 s. No ordinary write failed, and no node ended. Only 1 to 3 wide texts were saved in time, of 9 to 33.

Flushes had queues of their own, but all memtables still shared one budget. A wide text takes 30 MB of it while it waits to be flushed, and was added before anyone asked for room. In the one stall whose metrics were read,
memtables held up to 188 MB of their 134. `MemtableMemory` then made the writers of other shards flush too: those above the average, and all of them once it was a quarter over.
In every failed run the dumps show an applier inside such a flush of an ordinary memtable. Where they were read closely, it first waited for the flush under way, and then for a second one of what had arrived meanwhile. Each takes seconds on those cores.
No collection in these runs paused for more than 0.4 s, and three of them stalled with no lead moving.

**Wide documents now have a share of their own.** It is the quarter by which memtables could already overrun their limit, so the bound on them all stays. Other writers are flushed and paced by the rest alone.
While the share is full, an entry with a source of over 1 MB stays in its log. It holds no turn meanwhile, so large entries of other groups pass it. Such entries then go one at a time, in order, and one may pass the share.
They wait only for flushes in the background, which wait for no entry. A replay does the same. An update is found to be wide only as it is applied, so if the share was full it waits for its own flush.

Four new cases in `FlushMemoryTest` and one in `GroupCopyTest` failed with the share turned off. The other scripts of bugs 22 and 27 still say `ok`. These are all the runs of this one, on a busy machine:

| cores | slowest ordinary write at bcb5404 | with the share | wide texts saved in time at bcb5404 | with the share |
| --- | --- | --- | --- | --- |
| three | 2.8 s | 0.6 and 0.5 s | 8 of 14 | 5 of 13, and 26 of 26 |
| two | **4.6 s** | 1.3 s | 3 of 17 | 2 of 11 |
| three, shared with other work | not run | 2.2 s | not run | 3 of 11 |

So the long stall did not show in these runs of the old build either. We also sent texts of 1 to 15 MB, and updates of them, to 12 groups on nodes of 512 MB, and killed one node and then all. None ended by itself, and all 23 confirmed texts were there.

The wide texts themselves are no faster. One took about 12 s to flush on the busy cores, so most still got 503 there. They held up to 60 MB of a leader's 64 MB of `writes`, where a large bulk could then get 429.
A shard that is given two such texts in a row still flushes them within its entry's turn, and bulks of over 3 MB wait for that.

The cost: an entry with a source of over 1 MB is read from the log once more. With a heap of 1 GB, two texts of 15 MB are taken at once and the next waits for a flush, where about four were.
A group that got one such document waited behind those of every other group, [which was a bug](one-large-document-stalls-its-group.md). No format or protocol changed.

**Attacked.** That wait broke promises 8 and 6. Beside eight clients that sent texts of 15 MB to another index, one document of 1.1 MB held its group's small writes for 20 s (0.7 s at bcb5404), and its cuts for 14 s when its leader then died.
Nothing else broke on three nodes of 512 MB, with texts of 1 to 10 MB, updates, refused writes, a held cut, deleted indices, removed shard folders, an emptied disk and a kill of all: no node ended, no share stayed taken, and all 25 documents had their last confirmed write.
Deleting an index took up to 10.5 s. Beside wide texts SIGTERM took its full 15 s, as at bcb5404. The locks' order was only read, and moves were not tried.

## What is left

The two budgets are bounded, but lie in the heap's slack. What a projection has yet to follow is [now bounded too](32-memory-charged-to-nothing.md).

**Attacked.** Someone who had not written the fix found by reading that an early close was unsafe. As Ratis closes a file it counts every entry in it as synced, but it ignores a sync that fails, and our sync of
the file's name is passed over. No write was seen lost. A file is now closed early only when all of it is synced, and `LogCacheTest.aFileIsNotClosedEarlyWhileItHasEntriesToSync` fails without that. Ratis's own close of a full file ignores
a failed sync too, but that can lose nothing. Its writer syncs whenever its next task is not an entry, and does nothing more once that fails, so a close finds nothing left to sync (`DamageTest.aFullFileIsClosed…`). The run with kills that [bug 22](22-wide-documents-end-every-start.md) tells of ended with 1,329 of 1,396 log files under 3 MB, and lost nothing. A node that had missed 5,000 small writes
caught up under load. Power cuts were not tried. `many_groups_take_thousands_of_threads.py` shows the threads, nine for each group.

## Groups

On three nodes, 200 idle groups cost a node 1,900 threads, 4,000 memory maps, 400 files, 31 MB of heap and half a core. That is one run, on a busy machine. Each also has a direct buffer of 256 KB. Ratis starts most of those
threads itself, so they cannot be shared without changing it, and that was not tried.

Each node now works out how many groups it can run in half of its cores, direct memory, threads, memory maps and files (`GroupRoom`), and says so when it joins. An index that would give a node more is refused with 400, and so
are more replicas than the nodes have room for. The message names both numbers. A node of 15 cores and 1.5 GB whose system allows enough still takes 3,000, and any node still takes 3,000 shards in fewer groups.
`RoomForGroupsTest` has two cases that failed without the refusals. The script took 3,000 for granted. It now asks the node for one group more than its own limit on threads allows, and goes by the refusal. It says `ok`.

**The cost.** A node takes 200 groups for each core, and 1,638 with Linux's usual `vm.max_map_count`. Indices that exist are not affected. A node's description has one more field, which earlier builds skip.

**Left.** The threads are as many as before. The check comes before the metadata's log, so indices that are created at the same moment can pass it together. Replicas that move after a node's loss or drain are not checked.
