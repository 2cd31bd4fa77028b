# A new log file under an old name was not synced into its folder

Found by the outside check of f5f98ea.

**How it showed.** Only by reading. No loss was staged.

**The cause.** The log's folder was synced whenever its list of names had changed. A follower that truncates a whole file away makes the next under the same
name, so the list stays the same, and a power cut could take a file whose entries had been acknowledged. The same held for a file that was deleted between two runs of Ratis.

**The fix.** The folder is also synced when the log's synced index has fallen since the last sync, which is what a truncation does, and at the first sync of each run.

**Test.** `DamageTest.aFileThatReplacesATruncatedOneOfTheSameNameIsSyncedIntoItsFolder` counts the folder's syncs with the flight recorder. It calls
`LogFolder` as Ratis would, and cuts no power.

**Cost.** One more sync after a truncation.

**Attacked.** Someone else read it, and ran the power cuts of [bug 1](01-full-disks.md), which were not aimed at a truncation. Nothing came of either.
