# One large document stalled its group

`one_large_document_stalls_its_group.py`. While eight clients sent texts of 15 MB to one index, a document of 1.1 MB stopped the writes of another for 20 s.
When its leader then died, cuts stopped for 14 s. Found by a check that attacked [the share for wide documents](27-ordinary-writes-end-nodes.md), which had caused it.

Every entry with a source of over 1 MB stood in one queue for the whole node, in the order of arrival, and each text ahead of it waited for a flush.

`WideShare` now decides who goes:

- Shards that hold few wide documents, up to a quarter of the share each, have a reserve of half the share. An entry that fits there does not wait, and its writer does not flush. With a heap of 1 GB that is a source of up to about 4 MB.
- The others go one at a time, as before. The index whose last turn is longest ago goes first, then the shard, then the smaller entry. So a newcomer waits for about one flush.
- A shard that is full of wide documents is passed over until it has been flushed. It used to take its turn and flush within it, and a document of 8 MB waited 9.5 s behind that.

The slowest small write took 0.9 and 1.8 s in two runs, and 2.0 and 1.6 s with `kill`. It took 1.6 s with `mapped`, 2.8 s with `wider`, and 1.1 s with `wider one-shard`.
With no reserve and one queue in the order of arrival, two cases of `WideShareTest` failed, and so did `aModestDocument…` in `FlushMemoryTest` and in `GroupCopyTest`.

The cost: wide documents may take 3% more of the pool, for which caches give way. No format or protocol changed.

**Attacked.** In four runs, on one or three nodes with heaps of 400 or 512 MB, up to 24 clients sent documents, bulks and updates of 1.1 to 6 MB while indices were deleted, and in three of them a node was killed.
No node ended, none of 533 acknowledged documents was lost, and afterwards no thread waited for room and a text of 15 MB was taken. The locking was read for deadlock. Disk faults were not tried.

**Left.** Wide documents are still flushed one at a time. So an entry that does not fit the reserve can wait for one flush for each other index that has such an entry waiting. With `wider many-indices` that was 10.8 s, in one run on busy cores.
An update that turns out to be wide, or a text that alone is twice a memtable (15 MB with a heap of 512 MB), is still flushed within its entry's turn, and other large entries wait for that. That has not been staged.
