# Two stores made one

ba9da66c and 2b570f3 each changed the `shard` module from f5f98ea. The first's `Turns`, `WideShare` and `WritePace` stay. The second's `Workspace`, `FlushedMemtables` and
turns for flushes did the same jobs, and are only in that commit with their five tests, as is `MovableDirectory`, which served splits. What sub-fields copy is charged to a turn. Four things merged without a conflict and were wrong.

**A group's mapping** grew only by fields, and would have dropped `dynamic`, `gc_deletes` and a late sub-field. It takes those from the later revision.

**A stored value** was trusted by its name and SQL type. After a loss of metadata a field can come back with other options, so the digest has those too, where there are any.
A date's digest keeps the word `TIMESTAMP`, or every stored date would be parsed from its source for ever.

**A memtable** kept the newest mapping by `isNewerThan`, which also counts revisions. `ShardPropertyTest` lets a revision fall while a field is added, and three rows lost a value.
No group's log does that, but a memtable needs only the fields, and goes by their number.

**A long build of a projection** fell behind `ChangeBacklog`, which bounds the writes that wait on a whole node. It ran to its end and was then useless. Only giving up at once
would have left a busy node with no projection at all, and exempting builds would have left a starved one without a bound. So a build gathers its own shards' writes once a second, under its own
budget, and gives up as soon as it finds the chain broken. This was tested on a small shard, and not timed at full size.

## Two assumptions about Lucene

**An unknown codec or format was taken for damage,** and damage makes a node delete its replica. A newer Lucene would have found every replica damaged. The commit's
checksum is read first. If it holds, the replica stays closed and untouched, and says why.

**Its hash was seeded through `tests.seed`,** a hook for Lucene's own tests, so that nobody could work out [values that lie side by side](bugs/20-colliding-values.md) in its tables. `Crowding` looks for those
instead, in a model of the table that holds its sample of one value in 64. That needs no secret of Lucene's. 40,000 such values made one segment before, and are split among several.
