# Taking in OpenSearch's indices

**The problem.** An ordinary index from OpenSearch was refused: the mapping that it makes by default, `"5"` in a number, any array, and the external
versions that a connector sends with each write. Each choice below was made by reasoning. None of the other options was built or measured.

**Coercion belongs to the field.** The plain way was to make the parser more lenient. But the log holds writes that were refused, and a replica replays
them. A newer build would have applied what the client was told was not applied, and numbered every later write differently. So `COERCE` is an option that
new fields get, and a field from an older data folder goes on refusing what it did.

**A column carries its field.** [A value depends only on the source and the column](late-fields.md). With formats, sub-fields and `ignore_above`, a name and a
SQL type no longer say enough, so a scan's column names its field with all its options. That is also why options cannot be changed. A test checks, on 20,000
random sources, that a field read alone has the value that it has among others.

**Dynamic fields are mapped before the write is sent.** The node that takes the request finds the new fields and offers them to the metadata, which keeps the
first offer for each name. The write then travels with a mapping that has the field, as every write does, so no other group has to be reached. The loser of a race is
checked against the winner's type by its shard. A shard refuses a document with a field that should be mapped and is not, so there is one place for that rule.

| option | why not |
| --- | --- |
| Let each group map what it sees | Two groups would give one name two types. |
| Let the shard refuse, then map and resend | It saves one parse of each document, but a later write of the same bulk to the same id would overtake the resent one. |
| Write first and map afterwards | A crash between the two leaves an acknowledged document without its column. |

**An external version is the document's version number,** which rows, tombstones, commits and snapshots held already. What was new is a tombstone for a
document that never came, since a delete can overtake its write. How long tombstones last travels in the log with the mapping, and the time through which they
have expired never falls. Otherwise, raising `gc_deletes` would bring a tombstone back on one replica and not on another that had merged it away.

**Arrays are read from the source,** like a field that was mapped late. That leaves rows, segments, cached columns and projections as they were for single
values, and costs a parse for each row at each query. A stored or cached form would be the next step. `x = ANY (array)` between two inputs becomes a hash join
on the array's distinct elements.

**An alias is part of its index's metadata,** so it is deleted with it and needs no second list. A cached plan notes which aliases it went through.

## The import

**It pages by sequence number, shard by shard.** A scroll or a point in time expires, so it cannot be resumed after a long crash. A place among a shard's sequence
numbers can. The pages are then not of one instant, which a copy beside live writers never is anyway.

**It cannot tell whether writers send versions.** Always writing with the source's version would be wrong if they do not: a live write has version 1 here and 8
there, and a page that was read at 7 would replace it. So by default it only creates, and `--external-versions` is the user's word.

**It reads everything twice,** first for arrays. A sample would miss the one document in a million that has a list, and a column's type cannot change.

**It asks the cluster what can be mapped,** with `dry_run`, field by field and then option by option, instead of keeping a second list.
