# `adopt` vouched for an old side once its index's deletion was forgotten (J3)

**Found by** the developers, by reading, and staged with `adopt_vouches_for_a_forgotten_side.py`.

**How it showed.** An index went on without a replica, took a write and was deleted. After 500 more deletions, and once `deleted/` had expired, `adopt` made an index of the replica in `forgotten/` with no doubt.

**The cause.** That doubt rested on the metadata's list of the last 500 deletions.

**The fix.** It is raised whenever the index is not listed and may have been deleted: if that list is full, or the name is among the deleted ones, which are never forgotten. `--from` still asks for the side.
To doubt every source in `forgotten/` would have changed the way back from a `rejoin`, where the index is still there or was never known.

**Tests.** `LateChangesTest.aDeletionThatIsNoLongerRecorded…`, and the script.

**The cost.** A cluster that has deleted 500 indices always needs `--from` for a side whose index it does not list.
