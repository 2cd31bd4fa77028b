# The half-filled index of a failed restore answered queries

The developers had staged it, and a model's review of the known issues listed it.

**Cause.** To the cluster, `restore` is an ordinary writer, and nothing said that its index was not whole.

**Fix.** It creates the index with a reserved `_meta`, and replaces that once a cut has every document. Until then, nodes refuse to read the index, and health names it.

| option | why not |
| --- | --- |
| The tool deletes the index when it fails | It cannot when it is killed or cut off, and it would delete another client's writes |
| A new field and command in the metadata | It needs a wire level. `_meta` is set with the index, and changes with the mapping's last step |

**Test.** `WholeCopiesTest.theIndexOfARestoreThatHasStoppedAnswersNothing`.

**Cost.** A search whose pattern matches such an index gets 503. An empty `_meta` is no longer shown.

**Tombstones** first came after that step, since their restore read the index to leave out ids that had been written again. `SavedTombstones` learns those from the backup's own documents, for four bytes of memory a tombstone.
`WholeCopiesTest.aRestoreThatStopsAtItsTombstonesLeavesNothingToRead` failed without it.

**Left.** A node of an earlier build ignores the mark.
