# A field that the metadata forgot read as garbage when it was added again

Found by the outside check of f5f98ea.

**How it showed.** After `accept-metadata-loss` had forgotten a field, it was added again in another order or with another type. SQL gave NULL, or
4.94e-322, for 100 (`repro/fixed/forgotten_field_gives_wrong_rows.py`).

**Cause.** A group's log has its own copy of the mapping, which the loss does not touch. A longer mapping from a sender replaced it, and one of the
same length was ignored. Rows in memory hold their values by position, and stored values are read by name, whatever their type was.

**Fix.** A leader never replaces its group's mapping. It appends the sender's fields that are new and clash with none (`Mapping.including`), so order no longer
matters. Once a loss of metadata has been accepted, a new field goes to the groups before the metadata, and is refused with 400 if any group has
that name with another type. A cached plan is dropped if its index's mapping differs at all, and not only if that is longer.

**Tests.** `GroupCopyTest.aSendersMappingAddsFields…` and `AcceptedLossTest.aFieldThatTheMetadataForgot…` failed without the fix. The script now allows the other
type to be refused, if the old one is then taken. It demands the same rows as before.

**Cost.** One more call to the metadata's leader for each change of a mapping. After an accepted loss of metadata, such a change also needs every group's leader before
it takes effect, through a call that an older build does not serve.

**Fields that an older build gave two types.** A column's value [follows from the source](../late-fields.md), and what a shard has stored is only a faster way to it. So a shard now notes as what type it parsed each field, and reads the sources when it is asked
for another, or when an older build's log replaces its mapping. An older build's commit names no types, and nothing in it tells whether the metadata once forgot a field, which two old disks can make it do with no accepted loss.
So a shard that opens such a commit parses every source, and compares each stored value with it (`StoredValues`). It believes a field only from after the last row that differs, and commits that at once.
`RetypedFieldTest` has these cases. Its `noValueThatAnOlderBuild…` had been an expected failure, which asserted the wrong rows. We also ran the script on f5f98ea, which gave its wrong rows, and then started this build on those folders twice, which gave the right ones.

That costs time once, at a replica's first start on this build. One node with a million documents of six fields, on three busy cores, was green after 20 s, against 9 to 10 s before and at its next start. Queries then read stored values as before.
Only rows up to one that was really wrong are read from their sources, as for a field that was mapped late. A commit's history has one more word for each field. An older build skips it, and f5f98ea opened that node's folder again.

**A field that no mapping showed (K66)** still refused documents that did not fit it, as did a forgotten `"dynamic": "strict"`. After an accepted loss, the node that leads the metadata now asks every group for its mapping, and puts back what the metadata lacks (`ForgottenMappings`).
That takes wire level 8, a leader in each of the index's groups, and one call to each group whenever another node comes to lead. To drop the field from the groups would have undone an acknowledged change, and moved the others' positions.
The test is `AcceptedLossTest.aForgottenFieldThatRefusesDocumentsIsShownAgain`.

**What is left.** If a forgotten field is missing from the mapping at that first start, and is added again later, the older rows are read from their sources.

**Attacked.** Old disks make the metadata forget a field with no accepted loss, and it could then be added with another type. Every change of a mapping now asks the groups first
(`RecoveryTest.aFieldThatOldDisks…`). So it needs a leader of this build in each of the index's groups, and without one changes nothing.

A further attack added a field to an index with three copies during each of five pauses, kills and restarts of one node. The slowest took 3.2 s.

The check of stored values replaced a first fix, which distrusted an older build's commits only after an accepted loss. Someone else then read the check, found no wrong answer, and tried other changes of type. Two stopped the shard for good, at its next flush: an older build's log that
turns a number into a string, since Lucene allows a field one kind of value, and one that replaces the mapping while earlier rows are still in memory. A flush now stores a value only where the shard's history would believe it,
and a field that Lucene already has as another kind stays in the sources, where it is slower to read. `RetypedFieldTest.aLogThatTurns…` and `rowsFromBothSides…` failed before.
