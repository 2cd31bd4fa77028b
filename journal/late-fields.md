# Fields that are mapped late

**The problem.** A document's values were parsed once, by the mapping of the moment. A field that was mapped afterwards was NULL in
every earlier document, though `_source` had it, and no error said so. An outside check found it. Our own model of a shard had the same
rule written into it, so the property tests agreed with the code.

**What we chose.** A column's value depends on the document's source and the column, and on nothing else: not on when the field was
mapped, on what a copy has applied, or on the cut. It is the value that a write of that source would store, or NULL if that field would
refuse the write. What a segment holds for a field is only a faster way to the same value.

- A scan already names each column and its SQL type. It now also says whether the field is `text`, since a string of over 32,766 bytes fits
  `text` and not `keyword`. So a copy that has never heard of the field answers like any other.
- Each shard notes the sequence number from which it parsed each field ([`MappingHistory`](../shard/src/main/java/io/cutline/shard/part/MappingHistory.java)),
  and commits that with its segments, [by digests of the names](bugs/fields-of-many-shards.md). Rows lie in sequence order, so the rows that lack a field are the first of a tail or segment, whatever
  has been merged. A history that is missing, as in an older commit, makes all rows be read from their sources, which is slow and right.
- [`Part`](../shard/src/main/java/io/cutline/shard/part/Part.java) parses those rows' sources when a column is built or text is read. The column
  cache, projections and change scans all read through it. A cached column or answer never needs to be dropped, because no value ever changes.

**What we did not choose.** None of these was built.

| option | why not |
| --- | --- |
| Write the earlier documents again, through the log | It changes sequence numbers and versions, competes with writes, and gives NULL at every cut until it ends. |
| Rewrite segments before the mapping is acknowledged | A copy that is down or behind would still lack the field, so it needs reading from sources as well. |
| Let a copy decline until the mapping is in its log | The metadata has the field before any group does, so queries would fail while a group has no leader. |
| Parse the source wherever a stored value is missing | It needs no history, but every NULL of every sparse field would cost a parse. |

**Updates.** An update parses the merged source. An old value that does not fit would have failed every later update of that document,
as it does in OpenSearch. Now only what the update sends must fit. The rest stays in the source, and NULL in its column.

**Backups.** A restore grows the mapping from file to file, by each document's width. That was the position of its last column that is not
NULL, which no longer works: a document may fit a later field and not an earlier one. It is now the number of leading fields that it fits.
The restore's comparison leaves widths out of what it reads back, so it does not depend on how a backup counted them.

**What it costs.** Mapping a field costs nothing. Building its column parses each earlier source, again after an eviction, a merge or a
restart. `text` has no cached column, so reading or matching it parses the earlier sources at every query.

**What was run** at first. The model now gives every mapped column to every document. The random writes hold values of the wrong kind, scans ask for
fields that the log has yet to map, and change scans are compared with the model too. All 24 seeds of the two property tests failed before
the change, and so did the three tests of `LateFieldsTest` on real nodes.

## Values that do not fit (N3)

**The problem.** The NULL above was documented, and still a wrong answer. Two documents had 19.99 and 5. Once the field was a `long` they summed to 5, and a deletion of those without the field took one of them.

**What we chose.** The read fails, and names the document. [`MisfitCheck`](../exec/src/main/java/io/cutline/exec/task/MisfitCheck.java) asks each reader of a request, before any scan, whether a document that it sees has a value that one of the fragment's fields would lose.
Columns, projections, join indices and numberings go on holding NULL, so none of them changed, and no log replays otherwise. It covers fields that earlier builds mapped, too.

- A part remembers which of its rows do not fit a field, and so parses each once.
- That alone would parse every merged segment again. But once writes are checked, only an update of a misfit makes another. So the first reader that sees none settles it for all later ones, and [`FittingFields`](../shard/src/main/java/io/cutline/shard/part/FittingFields.java) commits that number. A field that the shard began with, or that a dynamic mapping made from its first value, needs no look at all.
- `[]`, `{}`, or a number where the object around the field should be, would be refused in a write but hides no value. It stays NULL.
- The error is 42804 and not of class 22, since an error in a value makes a statement with subqueries run again row by row.

| option | why not |
| --- | --- |
| Refuse the mapping | It needs a scan before each new field, and misses writes that race it, older cuts, and fields that exist. |
| Throw where a column is built from sources | A column is shared by all cuts and holds superseded rows, so a mended document would go on failing. Background builds would fail too. |
| Fail only if the row passes the other conditions | Kinder, but each of ten ways to join would need its own check. |
| Only for fields that are mapped from now on | It needs no look at old shards, and leaves their sums wrong. |

**The ways out** are to mend the document, a session's `cutline.ignore_malformed`, and the field's `ignore_malformed`. We found the need for the setting by reading `backup`, which tells a document's width by its NULLs and would have failed.
An option that is added later has a value of its own, so that a shard's digests can leave it out. As a plain change it would have counted as a replaced mapping, and every field of every earlier row would have been read from its source for good. `PutMapping` says whether it may add it, so an old entry that was refused is refused again.
Below wire level 9 the option cannot be added.

**What it costs.** The first query of a late field on a replica parses its sources once more. That was not measured. Other queries pay a look-up for each shard and field, once for each set of shared readers.

**What was run.** `MisfitPropertyTest` compares readers of all ages with a model, through updates, merges and restarts. `MisfitsTest` tries joins, searches, deletions, nested tables and a named cut.
`repro/fixed/late_field_hides_a_value.py` adds a join index, restarts and a snapshot, and with `earlier` a folder of 09c368c4. With the check turned off, four of the five cases of `MisfitsTest` failed; the fifth reads with the setting.

**Below level 9** the check was off at first, so an upgraded node went on summing 19.99 and 5 to 5 until `finish-upgrade`. Its field in a fragment is one that older nodes skip, so it is now sent at any level.
A worker of 09c368c4 still gives NULL, as that release does. A coordinator could find the documents on such a worker by a plain scan of the sources, but it cannot tell which fields are late, so every sparse field would be parsed under load.
`StoredFormatsTest` tests it at level 8.
