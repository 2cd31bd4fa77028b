# A pattern passed over an index that was being restored

Found by a model's independent test of the operator's tools.

**How it showed.** While `logs-2` came back from a snapshot, `logs-*` counted 100 of 20,100 documents, a `_delete_by_query` left 2,000 matches, and a snapshot of their alias succeeded without it (`pattern_passes_over_a_restoring_index.py`).

**The cause.** Patterns left out every index that had yet to open, as one that "has taken no write". A restored one has its snapshot's.

**The fix.** `IndexInfo.mayHoldDocuments` decides for searches, counts, named cuts and snapshots. They get 503 at once, which names the index.

**The test.** `SnapshotTest.noPatternPassesOverAnIndexThatIsBeingRestored`. It also showed that a count then waited 20 s for the index's leaders.

**The cost.** A snapshot or search of `*` fails during any restore, and after a failed one until that index is deleted. `*,-NAME` leaves it out.
