# K60: a bulk within the stated size was refused

Found by a model's reading of the code.

**How it showed.** `repro/fixed/bulk_within_100_mb_is_refused.py`: a bulk of 90 MB got 413 with a heap of 1 GB. So did a far smaller one of very short documents.

**Cause.** A request may hold 18% of the pool. A bulk held its whole body, 256 bytes for each item, and an uncharged copy of every document.

**Fix.** Beyond a quarter of that share, a bulk's body goes to a temporary file with checksums (`Spool`). It is read once to check its action lines and to charge for
its largest slice, so that a refusal of the whole still applies nothing. Then it is applied slice after slice, and the results wait, compressed, in a second spool.
Each name is resolved once. After an item has failed with 429 or 5xx, later slices' items for that shard fail too, or the client's second try would undo them.
A bulk that fits drops its body once the items have their copies.

**Ruled out.** A larger share: 100 MB, its copy and its items do not fit a heap of 512 MB at any share.

**Tests.** `LargeBulkTest`. Every case of `BulkParserTest` also goes through slices. `repro/fixed/largest_bulks.py` sends three shapes to a node of 512 MB.

**Cost.** Such a bulk is parsed twice, and needs the disk. With a heap of 1 GB that begins at 25 MB, or about 45,000 items. One whose client goes stops between two slices. Speed was not measured.

## Statements

Other bodies were charged 16 bytes a byte, so a statement of over about 6 MB got 413 with a heap of 1 GB (`repro/open/statement_within_100_mb_is_refused.py`).
`/_sql` charges for what it makes of its body anyway. So it now pays only for the tree and for the buffers of its longest string. `TreeSizeTest.longStrings…` compares that with what is allocated, and failed before.

**Left.** With 1 GB, one string may have about 12 MB and a body of many about 30. A statement is held whole, so more gets 413, which names `cutline.memory`.
Searches and `_mget` still pay 16 bytes a byte, for the filters that they compile. Their own limits, 4 million characters and 10,000 ids, fit within that.
A document of 16 MB once got 503 on two shared cores, which was not staged again.
