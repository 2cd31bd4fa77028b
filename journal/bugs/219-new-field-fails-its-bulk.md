# 219: beside a lost shard, one new field failed a whole bulk

Found by a model's independent check of clients' records.

**How it showed.** In `new_field_beside_a_lost_shard_fails_the_bulk.py`, one document of a bulk brings a new field while a group has no leader. All 19 plain writes to sound shards got 503 after 20 s, and a write to another index was not sent until then (promise 8).

**Cause.** A bulk mapped each index's new fields before it sent any of its writes, one index after another. Mapping asks every group, and its failure was given to every write.

**Fix.** The indices' fields are mapped side by side. If that fails, or takes over 1 s, `PendingWrites` sends the writes that bring no new field. Those that do, and later ones to their documents, follow or fail with the mapping.
We did not always divide a bulk, since its writes to one shard would then be numbered out of order in plain use.

**Tests.** `PendingWritesTest`, and the script.

**Cost.** Beside a slow mapping, a bulk's writes to different documents may be applied in another order than they were sent.

## Bulks that go in slices

There the later slices waited for the failure, and their writes to that document's shard failed with it.

**Fix.** Such writes are put off, with the later ones to their documents, and leave a null among the results. Once all else is applied, the body is read a third time for them alone.
A Bloom filter of fixed size holds their ids, since a set could outgrow the request's memory after part of it was applied. A document that it has by mistake only shares their fate:
one in a million, up to about 400,000 ids with a heap of 1 GB, and more beyond.

**Tests.** Two cases of `LargeBulkTest`, which timed out before.

**Left.** The new field itself still needs every group. A slice with a write to the lost shard itself still keeps the next one waiting, once for each such shard.
