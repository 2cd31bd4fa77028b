# Before `finish-upgrade`, unreadable views were stored, and a role's `cpu_share` hung (771)

**Found by** a model's independent test of the operator's tools (`views_outrun_the_upgrade.py`, `unfinished_upgrade_hangs_a_change_of_a_role.py`).

**How it showed.** At wire level 8, a view with `WITH TIES` or `unaccent` replaced a working one, and then failed on the old nodes or on all. `ALTER ROLE … SET cpu_share` waited for 20 s, and got 503.

**The cause.** The encoder was the only gate. A view is stored as text, into which it cannot see. And its refusal of a command came inside an attempt, which is made again after any failure.

**The fix.**

- While a view is defined, `ViewLevel` looks at each term's operations and types, and asks for the level that their `@Since` gives. So new ones are covered unasked. Syntax, functions and catalogs that have no operation of their own ask by name. That includes what [719](719-new-sql-unlike-postgresql.md) has made work, which needs level 10 in a view.
- `Submitter` encodes a command once before its first attempt, and passes a refusal on.

**Tests.** `UnfinishedUpgradeTest.aViewWaitsForTheLevelOfWhatItUses` and `LateChangesTest.aChangeThatNeedsALaterWireLevelIsRefusedAtOnce`.

**Cost.** One more encoding of each command. Below level 10, any view with `random()` beside groups or windows is refused, though 5ab525a0 binds some.

**What stays.** The list of names was made by comparing the two builds. It cannot see `cutline.keys`, which older catalogs now read too, nor ISO weeks in a template that is no literal. At level 8 a view with one of those is still stored, and fails on nodes of 09c368c4 until they are upgraded.
