# Under a role's cut key, a moved alias or a new index failed the members' queries (801)

**Found by** a model's independent test (`role_key_fails_queries_after_an_alias_moves.py`).

**How it showed.** For up to a window and 10 s, each query of the alias or the index got 40001, and each try kept the window open.

**The cause.** A role's key yielded only to three settings. The statement's other needs were tested after the key's cut had been taken.

**The fix.** That of [721](721-cut-keys-ignored-or-backwards.md): the key yields wherever its cut will not do.

**Test.** `OperatingTest.aRolesCutKeyNeverTakesAConnectionBackAndHidesNoNewIndex`.

**Cost.** Those statements read cuts of their own until the window closes, so they may disagree with one another. Each answer names its cut.
