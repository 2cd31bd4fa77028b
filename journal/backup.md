# Backup, and loading files

**The problem.** A backup must hold several indices at one cut, and the index tier has no snapshot of its own. Only a query
can read at a cut, and SQL could not see unmapped fields.

**What we chose.** A hidden `_source` column, and a client that reads it. Failover, rights and TLS then come with the query, and
the server gained a dozen lines. Copying Lucene's files would be faster and could be incremental, but a shard's files are not as of any
cut, and would tie a backup to the disk format. We did not build it.

**One statement, not one transaction.** The first plan was a `REPEATABLE READ` transaction with a query for each index. Its cut
lapses after ten minutes, so a large backup would fail at its second index. A running statement keeps its cut, so the backup is one
`UNION ALL` with no timeout.

**Sources and a mapping are not enough.** A field that is mapped later is no column of older documents. Restored under the final
mapping, they would gain values, or be refused for a value of the wrong type. Fields are only ever appended, so the backup files each document
by its *width*, the position of its last column that is not NULL, and the restore grows the mapping from file to file. The restore then
reads everything back, and compares a sum of hashes of width, id and source. (Since [late fields](late-fields.md) became columns of older
documents, the width is the number of leading fields that a document fits.)

**Retries.** A 5xx means that a write may yet be applied. Sent again as `index`, its late twin could overwrite somebody's newer write. So
`load` and `restore` send `create` with an id that never changes, and a conflict means that the row is there. The price is that `load` cannot update.

## What was run

Each test was seen to fail. With one statement for each index, the backup under writes was torn. With the mapping made first, the restore failed.
With a new id at each attempt, the load behind a proxy that loses answers failed.

Once, by hand, over TLS, on a shared and overloaded machine, so the times are rough. A million CSV rows of four columns:

| | time | |
| --- | ---: | --- |
| load into three nodes, one killed midway | 20 s | every row once |
| backup | 11 s | 14 MB |
| restore into one node, with the read back | 15 s | equal counts and sums |

**What failed.** On 2 GB heaps, 300 documents of 1 MB were backed up, but 1,800 failed on `cutline.query_memory`. The likely cause is that
a scan's batches are bounded in rows and not in bytes. It is not fixed.

One node and one client thread carry the whole backup. At the rate above, 4 billion orders would take half a day. Nothing near that size was tried.

## Tombstones

A restore kept versions and dropped tombstones, so a feed that replayed an old write brought a deleted document back. Tombstones are in no cut: they are no rows, and expire by the log's clock.
Making them a table would have cost every scan a case. So the leaders list them in pages, by sequence number. The backup lists them before its cut, goes on from there at its first row, and the restore
drops those beyond the cut and those whose id is a document again. One is missed only if it is made after the first listing, and is then overwritten and flushed before the second. Its id is then a document again in the source.

The first version wrote the file and never read it. Its test failed, which was also its proof.
