# The fault check's client for snapshots was stuck (523)

79faffc7 added `?purge` to its deletions of snapshots, and so to those of its restored indices too, which get 400 for it. It repeated that request for three minutes.
So a short run checked one snapshot and passed, and a longer one said `BROKEN`. Seed 7201 showed it. `FaultCheckTest` has that client, and would have failed whenever it ran slowly enough.

**The fix.** Only a snapshot is purged.
