# A few legal documents ended every node, and again at every start

Found by the outside check of f5f98ea.

**How it showed.** `many_words_end_every_start.py`: documents of 15 MB with millions of different words, in 8 groups, ended nodes of 1 GB, which
ended again as they replayed them. `catching_up_on_big_documents_ends_node.py`: so did a node that caught up on one such document in each of 24 groups.

**The cause.** Every group did its own work with no regard for the others, and none of it was counted.

- Lucene takes over ten times the size of such a text. One flush could buffer 1 GB, and any number ran at once.
- Each group kept the parts of the entry that it was halfway through, and then made several copies of the whole.
- A writer waited for a flush only if its memtable was above the average, so ever smaller ones could pile up.
- After a start, Ratis keeps all the log that it replays ([bug 27](27-ordinary-writes-end-nodes.md)).

**The fix.** A committed write cannot be refused, so it waits. `Turns` has a lane for small jobs and one for large ones, so that a small write does
not queue behind wide ones. A job that is wider than its lane runs alone, and the rest is charged to the pool as `wide_documents`, where caches give way.
There are three kinds of turn, always taken in this order:

1. to apply an entry. Until then the entry stays in the log: `Applier` keeps only where its parts are. The metadata takes no turn;
2. to rewrite wide documents, since a tiny update can do that;
3. to flush. Lucene's buffer is now twice a memtable's usual size, so a memtable of very many words becomes several segments.

A merge takes a buffer as large as the widest document of each of its segments. It now reads only as many segments as fit in 64 MB, and takes a turn of a fourth kind.
That was found by reading, and not staged.

Once memtables hold a quarter more than their limit, every writer waits for its flush. Nothing on disk changed, and a replay takes the same turns.

**The tests.** `FlushMemoryTest` and `GroupCopyTest.aWideEntryStaysInTheLogWhileAnotherGroupAppliesOne`. Each case failed with its part of the fix turned off.
Both scripts say `ok`. We also let the old build end a node in this way, and end it again at its next start. The new build started on that folder, with every acknowledged document.

**The cost.** A node applies and flushes wide documents one at a time. One of 15 MB with 2.5 million words takes about 4 s of CPU to flush. In one run on an overloaded
machine, 15 of the first script's 16 writes waited past their 20 s and got 503, which says that they may yet be applied. In the next, all got 201. An entry of over 256 KB is
read from the log a second time, and an update reads its old document twice. What that costs ordinary writes was not measured. No format or protocol changed.

**What is left.** The lanes are bounded, but lie in the heap's slack and not in the pool. The leader admits wide writes by their bytes, not by how long its queue for turns is, so they get 503 where 429 would be kinder.

**Attacked.** Someone who had not written the fix wrote wide texts, rewrites and deletes to 48 groups on three nodes of 512 MB, through seven kills and pauses, two of all nodes at once. All 9,785 acknowledged
writes held, and no node ended by itself. But ordinary work does wait. While three clients sent texts of 15 MB without a stop, another index that took bulks of text
had its flushes queue behind theirs. Its single writes and `GET`s waited up to 9 s, and up to 4% got 429. Queries were not delayed. Such flushes now [have a queue of their own](27-ordinary-writes-end-nodes.md#waiting-behind-wide-texts).
