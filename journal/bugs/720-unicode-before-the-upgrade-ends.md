# Before `finish-upgrade`, a request for Unicode's letters was answered by ASCII's (720)

**Found by** a model's independent test of the operator's tools (`unicode_is_ignored_before_the_upgrade_ends.py`).

**How it showed.** At wire level 8, `COLLATE pg_c_utf8` and `~* 'müller'` found one of `Müller` and `MÜLLER`. 09c368c4 refuses both.

**The cause.** The collation was taken for the default one, which is ASCII's below level 9. The refusal of such a pattern had been removed for both levels.

**The fix.** Both need level 9. The pattern is tested where it is compiled, so one from a column or a parameter, and the flag `i` of the `regexp_` functions, are covered. `COLLATE "C"` makes no exception, since a worker of 09c368c4 would refuse it all the same.

**Test.** `UnfinishedUpgradeTest.unicodesLettersAreNotTakenForThoseOfAscii`.

**Cost.** None after the upgrade.
