# An unreadable `raft-meta` was not taken for damage

**Found by** a model's independent test of the operator's tools, after the fix of bug 132.

**How it showed.** The replica was never rebuilt, and both overrides were refused (`repro/fixed/unreadable_raft_meta_is_never_mended.py`).

**Cause.** That one file was not read through `FileBytes`.

**Fix.** It is, at no cost.

**Test.** `SalvageTest`, with `UNREADABLE_VOTE_AND_MISSING_MARK`.
