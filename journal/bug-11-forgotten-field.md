# A field that the metadata forgot read as garbage when it was added again

**How it showed.** After `accept-metadata-loss` had forgotten a field, it was added again in another order or with another type. SQL gave NULL, or
4.94e-322, for 100 (`repro/forgotten_field_gives_wrong_rows.py`).

**Cause.** A group's log has its own copy of the mapping, which the loss does not touch. A longer mapping from a sender replaced it, and one of the
same length was ignored. Rows in memory hold their values by position, and stored values are read by name, whatever their type was.

**Fix.** A leader never replaces its group's mapping. It appends the sender's fields that are new and clash with none (`Mapping.including`), so order no longer
matters. Once a loss of metadata has been accepted, a new field goes to the groups before the metadata, and is refused with 400 if any group has
that name with another type. A cached plan is dropped if its index's mapping differs at all, and not only if that is longer.

**Tests.** `GroupCopyTest.aSendersMappingAddsFields…` and `AcceptedLossTest.aFieldThatTheMetadataForgot…` failed without the fix. The script now allows the other
type to be refused, if the old one is then taken. It demands the same rows as before.

**Cost.** One more call to the metadata's leader for each change of a mapping. After an accepted loss of metadata, such a change also needs every group's leader before
it takes effect, through a call that an older build does not serve.

**What is left.** An index that an older build has already given two types for one field is not mended. A forgotten field still refuses documents that do not fit it,
though the mapping does not show it.

**Attacked.** Old disks make the metadata forget a field with no accepted loss, and it could then be added with another type. Every change of a mapping now asks the groups first
(`RecoveryTest.aFieldThatOldDisks…`). So it needs a leader of this build in each of the index's groups, and without one changes nothing.

A further attack added a field to an index with three copies during each of five pauses, kills and restarts of one node. The slowest took 3.2 s.
