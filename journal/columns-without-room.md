# Columns without room

**The problem.** A look-up by `buyer_id` needs that column's codes and postings in every segment, and it built `created_at`, `status` and `domain` whole to read some forty rows of each. All counted as equally in use. When they did not fit, something was built again for each query, or every 15 s ([733](bugs/733-shortage-of-columns.md)).

## What goes first

| order | what | without it | comes back |
| --- | --- | --- | --- |
| 1 | idle columns, and those of which scans read few rows | `FileCodes`, or keywords one by one | into spare room, once nothing below lacks any. Or when a second's reads have cost a build |
| 2 | postings of large segments | a scan of the codes | into spare room, 15 s after codes were last lost |
| 3 | codes that scans read whole | a build | at once, in a queue that the door sees |

A range counts as the first kind only beside a list, and only while the scan goes along postings. If it skips blocks it is needed. An evicted column keeps its bounds, so it still rules its segment out, and a sort ranks the segment without building it.

## Pins

A scan pins a large segment's columns while it reads that segment. To pin all that a task has read would have let one scan of a large index hold more than the cache. A sort holds several segments at once, so while the cache is short it finishes one before it opens the next.

The design had pins replace both weak references. That to the codes stays: a paged scan has no pin between its pages, and would build a column for each page. Codes beyond the allowance are charged to the cache and not to the query, so that scans share them.

## The door

Only a column that was lost for lack of room waits in `CpuScheduler.queueFor`. To count every wait for a build would refuse queries in a cold start, where one build ends the wait of all.

## Measured

The model of `repro/lib/scale_model.py` with a fifth less of both kinds of memory, at 100 joins and 2,000 writes a second. One run each, on eight shared cores of a machine whose load was 400 to 700, and the new build was untrained. So these show that the mix is carried, and no more.

| | answered | p99 of each 10 s in the first minute, ms | CPU-ms for a `buyer` |
| --- | --- | --- | ---: |
| a92e6ab4 | all | 1,253, 1,263, 1,019, 566, 164, 675 | 105 |
| this | all | 406, 148, 66, 393, 218, 181 | 81 |

With only the native memory cut, both carried the mix, and the new build was no faster. A profile of it had no builds, and 30% scanned `buyer_id` for lack of postings. That scan has since been given a loop for a single key, which these runs lacked.
