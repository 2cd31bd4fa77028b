# Fitting 250 million orders into 32 GB

## The problem

On [an eighth of Harborline](an-eighth-with-replicas.md) the defaults collapsed at 50 joins a second, half the replicas had no join index, and a restart cost minutes. b6c57f5b has that code.

Unless they say "the eighth", figures are from one node on five busy cores, with 67 million orders and all 80 million suppliers and buyers. Each is one run, and none was timed side by side on a quiet machine.

## Reading from disk

A missing page of a mapped file read as much as the disk's read-ahead. Four look-ups in a cold file of 16 MB read all of it. With `MADV_RANDOM` they read under 256 kB (`ColdReadsTest`).
Long reads could each have announced themselves, but there are dozens of them, some inside Lucene. Every read passes through `CheckedInput`, so that notices a reader which has moved forwards for 32 kB, and asks as far ahead as it has come, up to 2 MB.
A cold scan of `_source` took 3.3 µs a row, against 3.2 before. A cold `GET` took 1.4 ms against 1.0, since earlier look-ups do not bring in the whole file.

| the saved index | verdict |
| --- | --- |
| map it, so that it is held once | No. It would compete with segments for the page cache, so scans would wait for the disk, and [nothing would check](join-index-files.md) a page that came back |
| copy it, and evict its files from the page cache | Chosen. That holds it once too |

It had never been saved because a save left a tenth of the disk's *size* free, and those disks were large and nearly full. It leaves 2 GB. On the eighth it took 7 GB and left 3.1.

## Memory

The heap is 13.4 GB in place of 16.8, and native memory at most 10. On the eighth a node then had 4.7 GB of `columns`, of which 2.7 were the keys, 6.3 of join index, and 3.1 of columns outside the heap.
The keys stay on the heap, since native memory is the fuller.

`_id` stays in the index, since an export needs it for every row. Ten digits take one field of 41 bits, where they took about 51 in three places.
A look-up by `buyer_id` stays on the segments' postings: a second projection would take about 4 GB. It reads its few `domain`s from the segment, whose whole column took over a second for each to load.

Three things failed on the way, and only at the real size.

1. **The cache evicted everything, for ever.** Keys and numbers alone exceeded its allowance, so no eviction was enough, and it dropped even columns that lay outside the heap. 77% of the CPU went into building them again.
   Beside a large join index, large segments' columns leave the heap at once, and the last eighth of the budget is never evicted.
2. **Two nodes ran out of heap.** A join that goes by its keys fills a dictionary of over 1 GB, which is then replaced for room. A column remembered the dictionary that had refused it, and so kept it, uncharged.
   Here 6.7 GB were live against 5.3 charged, and after the fix 5.5 against 5.2. Bloom filters held uncharged memory too. The deaths themselves were not reproduced.
3. **With a heap of 256 MB and ten pairs of keys,** 19 of 388 joins were refused, since the cap on small join indices left out their keys. With those counted, 1,640 of 1,640 were answered.

## The first build

| change | gain |
| --- | --- |
| no large projection for joins that are waiting for their index, or have lost it for a moment | They took a third of the CPU, and held up the numbering |
| first numberings on all cores but one, with a segment's keys decoded in their own order | They had taken 4 s each, one after another. Not timed afterwards |
| joins wait for an index of 48 million rows or more | From the first query to a ready index in 56 s, against 101 |
| a further column is added where the rows lie | 12 s, against 24 for a build. On the eighth 21 to 32 s against 60, where it had been 130 to 190 |
| the first build takes every narrow column that scans have asked for | Saves those 12 s, if all kinds of query have come by then |
| keys are learnt on four threads | Little that we could show: 31 s against 40, beside different queries |

**Decoding keys in their own order gave wrong answers.** It handed out one buffer again and again, and a numbering's tail kept it. Replicas that first followed new keys after a flush gave them all the last one.
The digests of two replicas differed on the eighth, which is how it was found.

A replica tells its twins every two seconds which join indices, epochs and columns its own queries use. What a node was told it does not pass on, or two would keep each other's for ever.

## Restarts

The aim was 15 s, and **it is missed.** Here the index served after 30 to 60 s, and on the eighth, with all nodes restarted, after 60 to 90. Here that is 100 to 130 CPU-s: about half for the columns of segments and numberings, and a quarter for the index.
A node turns scans away meanwhile, if another replica can take them. What is left is to save postings, bit planes and stored homes, for which the disks have no room.

A new replica does not copy its twin's index. It would receive 7 GB, which takes 40 s at the 173 MB/s that one stream reached, and then read it as a restart does. That is about as long as learning and building take.
