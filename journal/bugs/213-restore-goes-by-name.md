# `restore` went by its index's name

**Found by** a model's independent test of the operator's tools (`repro/fixed/restore_outlives_its_index.py`).

**How it showed.** An index was deleted while it was being filled. The next bulk made it anew from a template, and its alias counted 140,000 of 150,000.
And a restore that started again deleted 100 writes that its index had confirmed to a feed, and exited with 0.

**Cause.** To the nodes, the restore was a writer like any other.

**Fix.** The creation of an unfinished index answers with its uuid, as `restore_key`. A write, a change of the mapping or a deletion with that key is refused for any other index, and creates none.
A write without it gets 503 until the index is whole, so a new start deletes nobody's write. Below wire level 8 an older node may take such a write, so there the restore stops and does not start again.

**Not chosen.** To compare counts before the deletion leaves a race, and misses a document that was overwritten.

**Tests.** `WholeCopiesTest.aRestoreWritesToNoLaterIndexOfItsName` and `aRestoreThatStartsAgainHasConfirmedNobodysWrite`. Both failed without the fix.

**Cost.** Feeds wait until their index is restored.

**In one step.** For a mapping or a deletion, the node checked the key and then acted on the name. Now the metadata's entry names that uuid (`AdminTest.aMappingThatIsMeantForOneIndex…`). The gap was inside one request, so it was not staged on real nodes.

**Left.** A node of an earlier build knows no key.
